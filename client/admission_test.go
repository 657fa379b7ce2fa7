package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// overloadedCluster refuses every submission until isOpen is set.
type overloadedCluster struct {
	isOpen atomic.Bool
	// namedCount counts the requests that hold a proposal or its ID.
	requestCount, namedCount atomic.Int64
}

// startOverloadedCluster returns a client that has been refused.
func startOverloadedCluster(t *testing.T) (*Client, *overloadedCluster) {
	cluster := &overloadedCluster{}
	answer := func(ctx context.Context, request any, honest func() (any, error)) (any, error) {
		lookup, isLookup := request.(*pb.GetDecisionRequest)
		if cluster.requestCount.Add(1); !isLookup || signing.Digest(lookup.GetProposalId()) != (signing.Digest{}) {
			cluster.namedCount.Add(1)
		}
		switch {
		case cluster.isOpen.Load():
			return honest()
		case isLookup:
			return &pb.GetDecisionResponse{RetryAfterMs: 250}, nil
		default:
			return refuseSubmissions(ctx, request, honest)
		}
	}
	c, _ := newInProcessCluster(newMockLog(), slices.Repeat([]behavior{answer}, minWorkingSetSize)...)
	require.ErrorIs(t, getError(c.Submit(newContext(t, 5*time.Second), newRequest("first"))), context.DeadlineExceeded)
	cluster.requestCount.Store(0)
	cluster.namedCount.Store(0)
	return c, cluster
}

func TestFloodIsRefusedAtOnceWithFewRequestsAndNoUpload(t *testing.T) {
	t.Parallel()
	const callCount, interval = 1000, 2 * time.Millisecond
	getFixture()
	synctest.Test(t, func(t *testing.T) {
		c, cluster := startOverloadedCluster(t)
		var calls sync.WaitGroup
		var refusedCount atomic.Int64
		for index := range callCount {
			recordRefusal := sync.OnceFunc(func() { refusedCount.Add(1) })
			ctx := rpc.ObserveRefusals(newContext(t, time.Minute), recordRefusal)
			calls.Go(func() {
				if _, err := c.Submit(ctx, newRequest(fmt.Sprint("resource-", index))); err != nil {
					t.Errorf("call %d failed with %v, expected its decision after the overload", index, err)
				}
			})
			time.Sleep(interval)
		}
		if refusedCount.Load() != callCount || cluster.requestCount.Load() > callCount/10 ||
			cluster.namedCount.Load() > 0 {
			t.Errorf("%d of %d calls were refused with %d requests, of which %d named a proposal",
				refusedCount.Load(), callCount, cluster.requestCount.Load(), cluster.namedCount.Load())
		}
		cluster.isOpen.Store(true)
		calls.Wait()
	})
}

func TestSecretIsReportedAndNotSentDuringAnOverload(t *testing.T) {
	t.Parallel()
	getFixture()
	for _, endsEarly := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, cluster := startOverloadedCluster(t)
			request, startedAt := newRequest("resource"), time.Now()
			item := bundle.Item{Name: "own.txt", Kind: "note", Content: []byte(examplePassword)}
			request.Bundle = require.Value(bundle.New([]bundle.Item{item}))
			cluster.isOpen.Store(endsEarly)
			_, err := c.Submit(newContext(t, time.Minute), request)
			if !errors.Is(err, ErrSecret) || time.Since(startedAt) > maxAdmissionWait+loggedEntryTimeout {
				t.Errorf("endsEarly=%t: the error is %v after %v, expected %v",
					endsEarly, err, time.Since(startedAt), ErrSecret)
			}
			if c.pool.unstoredCount != 0 {
				t.Errorf("endsEarly=%t: unstoredCount is %d, expected 0", endsEarly, c.pool.unstoredCount)
			}
		})
	}
}
