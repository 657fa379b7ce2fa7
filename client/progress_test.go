package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/net/identity"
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
				download := func(ctx context.Context, target *endpoint, _ []*sentRequest) (bool, error) {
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

func TestEndlessResponseDoesNotCancelHonestHedges(t *testing.T) {
	const partCount, partBytes, partTime = 400, 1000, 10 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		c, _ := newInProcessCluster(newMockLog(), answerHonestly, answerHonestly, answerHonestly)
		liar := c.pool.listEndpoints()[0]
		download := func(ctx context.Context, target *endpoint, _ []*sentRequest) (bool, error) {
			for count := 0; (count < partCount || target == liar) && clock.Sleep(ctx, partTime); count++ {
				getResponder(ctx).receivedBytes.Add(partBytes)
			}
			return true, ctx.Err()
		}
		op := operation[bool]{send: download, hedgeDelay: baseHedgeDelay, first: liar, getMaxBytes: func() uint64 { return partCount * partBytes }}
		require.NoError(t, getError(execute(newContext(t, 3*partCount*partTime), c.pool, op)))
	})
}

func TestBurstsOfALiarCancelAtMostOneHedge(t *testing.T) {
	const partCount, partBytes, partTime = 600, 1000, 10 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		c, _ := newInProcessCluster(newMockLog(), answerHonestly, answerHonestly, answerHonestly)
		liar := c.pool.listEndpoints()[0]
		var honestCount atomic.Int64
		download := func(ctx context.Context, target *endpoint, _ []*sentRequest) (bool, error) {
			for target == liar && clock.Sleep(ctx, partTime) { // It is as fast as a hedge, but only while one runs.
				getResponder(ctx).receivedBytes.Add(1 + min(honestCount.Load(), 1)*partBytes)
			}
			honestCount.Add(1)
			defer honestCount.Add(-1)
			for count := 0; count < partCount && clock.Sleep(ctx, partTime); count++ {
				getResponder(ctx).receivedBytes.Add(partBytes)
			}
			return true, ctx.Err()
		}
		op := operation[bool]{send: download, hedgeDelay: baseHedgeDelay, first: liar, getMaxBytes: func() uint64 { return partCount * partBytes }}
		require.NoError(t, getError(execute(newContext(t, 2*partCount*partTime), c.pool, op)))
	})
}

func TestEndlessResponseFailsAtTheSizeLimit(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Content-Type", "application/proto")
		_, _ = io.CopyN(response, readableConnection{}, 2<<30) // A size ends the test, because the transfer time depends on the load.
	}))
	server.EnableHTTP2, server.TLS = true, require.Value(identity.NewServerConfig(getFixture().ValidatorKeys[0], func([]byte) error { return nil }))
	server.StartTLS()
	defer server.Close()
	c := require.Value(New(getFixture().Log, genesistest.ClientName, getFixture().ClientKey, []string{server.Listener.Addr().String()}))
	defer c.Close()
	_, err := c.pool.listEndpoints()[0].getService().ReadLog(t.Context(), &pb.ReadLogRequest{})
	if err == nil || !strings.Contains(err.Error(), "response exceeds the limit") {
		t.Errorf("error is %v, expected that of the size limit", err)
	}
}

const uploadPartCount, uploadPartBytes = 256, 32 << 10

// readOverLink is a validator that receives an upload over link, which carries one part in each partTime.
func readOverLink(link chan struct{}, partTime time.Duration) behavior {
	return func(ctx context.Context, request any, honest func() (any, error)) (any, error) {
		if _, isUpload := request.(*pb.SubmitRequest); isUpload {
			connection := rpc.NewCoalescingConnection(readableConnection{})
			getResponder(ctx).connection.Store(connection)
			for range uploadPartCount {
				link <- struct{}{}
				isSent := clock.Sleep(ctx, partTime)
				if <-link; !isSent {
					return nil, ctx.Err()
				}
				require.Value(connection.Read(make([]byte, 1)))
				getResponder(ctx).sentBytes.Add(uploadPartBytes)
			}
		}
		return honest()
	}
}

type readableConnection struct{ net.Conn }

func (readableConnection) Read(buffer []byte) (int, error) { return len(buffer), nil }

func TestUploadLeavesASlowRouteAndEndsOnASlowLink(t *testing.T) {
	newRoute := func(partTime time.Duration) behavior { return readOverLink(make(chan struct{}, 1), partTime) }
	request := newRequest("a")
	request.Bundle = require.Value(bundle.New([]bundle.Item{{Name: "large", Kind: "note", Content: make([]byte, uploadPartCount*uploadPartBytes)}}))
	// If otherPartTime is 0, all validators share the first route.
	for name, test := range map[string]struct{ firstPartTime, otherPartTime, timeout time.Duration }{
		"silent route":                 {time.Hour, 100 * time.Millisecond, 35 * time.Second},
		"slow route":                   {400 * time.Millisecond, time.Millisecond, 6 * time.Second},
		"slow route and medium routes": {400 * time.Millisecond, 30 * time.Millisecond, 14 * time.Second},
		"slow link":                    {100 * time.Millisecond, 0, 29 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				first, other := newRoute(test.firstPartTime), newRoute(test.otherPartTime)
				var uploadCount atomic.Int64
				selectRoute := func(ctx context.Context, message any, honest func() (any, error)) (any, error) {
					if _, isUpload := message.(*pb.SubmitRequest); isUpload && uploadCount.Add(1) > 1 && test.otherPartTime > 0 {
						return other(ctx, message, honest)
					}
					return first(ctx, message, honest)
				}
				c, _ := newInProcessCluster(newMockLog(), selectRoute, selectRoute, selectRoute)
				if _, err := c.Submit(newContext(t, test.timeout), request); err != nil || uploadCount.Load() > 3 {
					t.Errorf("error is %v after %d uploads, expected a decision after at most 3", err, uploadCount.Load())
				}
			})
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
