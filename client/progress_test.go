package client

import (
	"context"
	"net"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestDownloadEndsOnASlowLinkAndDespiteSlowValidators(t *testing.T) {
	const partCount, partBytes, partTime = 3000, 1000, 10 * time.Millisecond
	for name, slowValidatorCount := range map[string]int{"slow link": 0, "slow link and two slow validators": 2} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, _ := newInProcessCluster(newMockLog(), slices.Repeat([]behavior{answerHonestly}, 8)...)
				link := make(chan struct{}, 1)
				download := func(ctx context.Context, target *endpoint, _ []*endpoint) (bool, error) {
					for slices.Index(c.pool.listEndpoints(), target) < slowValidatorCount && clock.Sleep(ctx, partTime) {
						getResponder(ctx).receivedBytes.Add(1)
					}
					for count := 0; count < partCount && ctx.Err() == nil; count++ {
						link <- struct{}{}
						clock.Sleep(ctx, partTime)
						<-link
						getResponder(ctx).receivedBytes.Add(partBytes)
					}
					return true, ctx.Err()
				}
				require.NoError(t, getError(execute(newContext(t, 2*partCount*partTime), c.pool, operation[bool]{send: download, hedgeDelay: baseHedgeDelay})))
			})
		})
	}
}

// readSlowly is a validator that answers an upload after 10 s. If isActive is set, its connection has traffic meanwhile.
func readSlowly(isActive bool) behavior {
	return func(ctx context.Context, request any, honest func() (any, error)) (any, error) {
		if _, isUpload := request.(*pb.SubmitRequest); isUpload {
			connection := rpc.NewCoalescingConnection(readableConnection{})
			getResponder(ctx).connection.Store(connection)
			for range 100 {
				if isActive {
					require.Value(connection.Read(make([]byte, 1)))
				}
				if !clock.Sleep(ctx, 100*time.Millisecond) {
					return nil, ctx.Err()
				}
			}
		}
		return honest()
	}
}

type readableConnection struct{ net.Conn }

func (readableConnection) Read(buffer []byte) (int, error) { return len(buffer), nil }

func TestUploadIsRepeatedOnlyIfItMakesNoProgress(t *testing.T) {
	for _, isActive := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			c, _ := newInProcessCluster(newMockLog(), slices.Repeat([]behavior{readSlowly(isActive)}, 3)...)
			request := newRequest("a")
			request.Bundle = require.Value(bundle.New([]bundle.Item{{Name: "large", Kind: "note", Content: make([]byte, 1<<20)}}))
			if _, err := c.Submit(newContext(t, time.Minute), request); err != nil || (c.GetCounters().Hedges == 0) != isActive {
				t.Errorf("with isActive %t, the error is %v after %d hedges", isActive, err, c.GetCounters().Hedges)
			}
		})
	}
}

func TestReadLogYieldsEachPageAndLeavesASlowValidator(t *testing.T) {
	const entryCount, pageTime = 100, 300 * time.Millisecond
	shared := newMockLog()
	for index := range entryCount {
		shared.appendResource(strconv.Itoa(index))
	}
	answerSlowly := alterResponse(func(*pb.ReadLogResponse) { time.Sleep(pageTime) })
	synctest.Test(t, func(t *testing.T) {
		c, _ := newInProcessCluster(shared, answerSlowly, answerHonestly, answerHonestly)
		startedAt, yieldedAt := time.Now(), time.Now()
		for decision, err := range c.ReadLog(newContext(t, time.Minute), 0) {
			if index := require.Value(decision, err).Index; time.Since(yieldedAt) > pageTime {
				t.Errorf("entry %d followed its predecessor after %v, expected at most %v", index, time.Since(yieldedAt), pageTime)
			}
			yieldedAt = time.Now()
		}
		if elapsed := time.Since(startedAt); elapsed > 3*time.Second {
			t.Errorf("the read took %v, expected at most 3s", elapsed)
		}
	})
}
