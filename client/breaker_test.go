package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func refuseSubmissions(_ context.Context, request any, honest func() (any, error)) (any, error) {
	if _, isSubmit := request.(*pb.SubmitRequest); isSubmit {
		return nil, rpc.NewRetryableError(connect.CodeResourceExhausted, errOverloaded, time.Second)
	}
	return honest()
}

// countFailedCalls starts a call with a timeout of 5 s every 400 ms for 48 s, and counts the failures of those that began after countFrom.
func countFailedCalls(t *testing.T, c *Client, countFrom time.Time) int64 {
	var calls sync.WaitGroup
	var failureCount atomic.Int64
	for index := range 120 {
		calls.Go(func() {
			isCounted := time.Now().After(countFrom)
			if _, err := c.Submit(newContext(t, 5*time.Second), newRequest(fmt.Sprint("resource-", index))); err != nil && isCounted {
				failureCount.Add(1)
			}
		})
		time.Sleep(400 * time.Millisecond)
	}
	calls.Wait()
	return failureCount.Load()
}

func TestLiarsDoNotProlongAnOverload(t *testing.T) {
	getFixture()
	for liarCount := 1; liarCount <= 2; liarCount++ {
		synctest.Test(t, func(t *testing.T) {
			overloadEnd := time.Now().Add(15 * time.Second)
			behaviors := slices.Repeat([]behavior{refuseSubmissions}, 16)
			for index := liarCount; index < len(behaviors); index++ {
				behaviors[index] = func(ctx context.Context, request any, honest func() (any, error)) (any, error) {
					if time.Now().After(overloadEnd) {
						return honest()
					}
					return refuseSubmissions(ctx, request, honest)
				}
			}
			c, _ := newInProcessCluster(newMockLog(), behaviors...)
			if count := countFailedCalls(t, c, overloadEnd.Add(5*time.Second)); count > 0 {
				t.Errorf("with %d liars, %d calls failed that began over 5 s after the overload", liarCount, count)
			}
		})
	}
}

func TestRefusalsOfOneCallDoNotDelayAnother(t *testing.T) {
	getFixture()
	synctest.Test(t, func(t *testing.T) {
		refused := make(chan struct{}, 100)
		refuseFirstCall := func(ctx context.Context, request any, honest func() (any, error)) (any, error) {
			if submitted, _ := request.(*pb.SubmitRequest); submitted.GetSignedProposal().GetProposal().GetChange().GetResource() != "first" {
				return honest()
			}
			refused <- struct{}{}
			return refuseSubmissions(ctx, request, honest)
		}
		c, _ := newInProcessCluster(newMockLog(), slices.Repeat([]behavior{refuseFirstCall}, minWorkingSetSize)...)
		firstResult := make(chan error, 1)
		go func() { firstResult <- getError(c.Submit(newContext(t, 5*time.Second), newRequest("first"))) }()
		for range minWorkingSetSize {
			<-refused
		}
		synctest.Wait()
		require.NoError(t, getError(c.Submit(newContext(t, time.Millisecond), newRequest("second"))))
		require.ErrorIs(t, <-firstResult, context.DeadlineExceeded)
	})
}

func TestClientLeavesPreferredIngressesThatAlwaysRefuse(t *testing.T) {
	getFixture()
	synctest.Test(t, func(t *testing.T) {
		const liarCount = 4
		c, _ := newInProcessCluster(newMockLog(), slices.Concat(slices.Repeat([]behavior{refuseSubmissions}, liarCount), slices.Repeat([]behavior{answerHonestly}, 20))...)
		c.pool.current.Load().agreementCount = liarCount + 1
		if count := countFailedCalls(t, c, time.Now().Add(15*time.Second)); count > 0 {
			t.Errorf("%d calls failed that began after 15 s", count)
		}
	})
}

func TestClientLeavesLiarsThatAdmitAFewCalls(t *testing.T) {
	const liarCount = 3
	getFixture()
	synctest.Test(t, func(t *testing.T) {
		behaviors, hint := slices.Repeat([]behavior{answerHonestly}, 24), newHint(0, 1, 2)
		for index := range liarCount {
			admissions := rate.NewLimiter(rate.Every(2500*time.Millisecond), 1)
			behaviors[index] = func(ctx context.Context, request any, honest func() (any, error)) (any, error) {
				if _, isLookup := request.(*pb.GetDecisionRequest); isLookup {
					return &pb.GetDecisionResponse{IngressHint: hint}, nil
				} else if admissions.Allow() {
					return honest()
				}
				return refuseSubmissions(ctx, request, honest)
			}
		}
		c, _ := newSteeredInProcessCluster(behaviors...)
		c.pool.current.Load().agreementCount = liarCount + 1
		var calls sync.WaitGroup
		for index := range 300 {
			calls.Go(func() {
				if _, err := c.Submit(newContext(t, time.Second), newRequest(fmt.Sprint("resource-", index))); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(100 * time.Millisecond)
		}
		calls.Wait()
	})
}
