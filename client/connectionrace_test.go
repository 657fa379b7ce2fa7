package client

import (
	"context"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/verify"
)

func newRacingPool() *pool {
	p := require.Value(newPool(verify.New(getFixture().Log), getFixture().ClientKey, []string{"a:1", "b:1", "c:1", "d:1", "e:1", "f:1"}))
	p.racesConnections = true
	return p
}

func TestFirstConnectionCancelsTheRequestsToSilentValidators(t *testing.T) {
	require.SkipIfShort(t)
	const silentCount = maxParallelRequests + 1
	var requestCount atomic.Int32
	var silentRequests sync.WaitGroup
	silentRequests.Add(silentCount)
	// send dials nothing.
	send := func(ctx context.Context, _ *endpoint, _ []*sentRequest) (struct{}, error) {
		if requestCount.Add(1) <= silentCount {
			defer silentRequests.Done()
			<-ctx.Done()
			return struct{}{}, ctx.Err()
		}
		getResponder(ctx).connection.Store(&rpc.CoalescingConnection{})
		httptrace.ContextClientTrace(ctx).GotConn(httptrace.GotConnInfo{})
		silentRequests.Wait()
		time.Sleep(2 * raceInterval)
		return struct{}{}, nil
	}
	_, err := execute(newContext(t, time.Minute), newRacingPool(), operation[struct{}]{send: send, hedgeDelay: time.Hour})
	if err != nil || requestCount.Load() != silentCount+1 {
		t.Errorf("error is %v after %d requests, expected none after %d", err, requestCount.Load(), silentCount+1)
	}
}

func TestSubmissionPassesMoreSilentValidatorsThanMaxParallelRequests(t *testing.T) {
	require.SkipIfShort(t)
	var requestCount atomic.Int32
	send := func(ctx context.Context, _ *endpoint, _ []*sentRequest) (struct{}, error) {
		if requestCount.Add(1) <= maxParallelRequests {
			<-ctx.Done()
		}
		return struct{}{}, ctx.Err()
	}
	getDeadline := func(sent *sentRequest) time.Time { return sent.startedAt.Add(time.Second / 2) }
	_, err := execute(newContext(t, 30*time.Second), newRacingPool(), operation[struct{}]{send: send, hedgeDelay: 8 * time.Second, getDeadline: getDeadline})
	require.NoError(t, err)
}

// V4-31.
func TestEachSilentValidatorCostsOneHedgeDelay(t *testing.T) {
	getFixture()
	for _, connection := range []*rpc.CoalescingConnection{nil, {}} {
		synctest.Test(t, func(t *testing.T) {
			const silentCount = maxParallelRequests + 2
			var requestCount atomic.Int32
			send := func(ctx context.Context, _ *endpoint, _ []*sentRequest) (struct{}, error) {
				if getResponder(ctx).connection.Store(connection); requestCount.Add(1) <= silentCount {
					<-ctx.Done()
				}
				return struct{}{}, ctx.Err()
			}
			p, startedAt := newRacingPool(), time.Now()
			p.racesConnections = false
			require.Value(execute(t.Context(), p, operation[struct{}]{send: send, hedgeDelay: time.Second}))
			if elapsed := time.Since(startedAt); elapsed != silentCount*time.Second {
				t.Errorf("the call took %v, expected %d s", elapsed, silentCount)
			}
		})
	}
}
