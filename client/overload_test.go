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

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/signing"
)

// silentService counts the lookups that it receives, and answers none.
type silentService struct {
	declogv1connect.DecisionServiceClient
	lookupCount atomic.Int64
}

func (s *silentService) GetDecision(ctx context.Context, _ *pb.GetDecisionRequest) (*pb.GetDecisionResponse, error) {
	s.lookupCount.Add(1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestLookupsOfABacklogWaitForEarlierAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, service := new(pool).newEndpoint("127.0.0.1:1", nil), &silentService{}
		target.getService = func() declogv1connect.DecisionServiceClient { return service }
		for range 1000 {
			go func() { _, _ = lookUpProposal(t.Context(), target, signing.Digest{}, nil) }()
		}
		if synctest.Wait(); service.lookupCount.Load() != maxConcurrentLookups {
			t.Errorf("%d lookups are in flight, expected %d", service.lookupCount.Load(), maxConcurrentLookups)
		}
	})
}

func TestRepeatedSearchesAndRetriesUseFewEndpoints(t *testing.T) {
	t.Parallel()
	c, _ := startCluster(t, newMockLog(), slices.Repeat([]behavior{answerHonestly}, 16)...)
	used := map[*endpoint]bool{}
	requestAnswer := func(ctx context.Context, target *endpoint) (bool, error) {
		return true, getError(target.getService().GetConfiguration(ctx, &pb.GetConfigurationRequest{}))
	}
	for range 50 {
		answers := &answerSet[bool]{}
		require.NoError(t, collectAnswers(t.Context(), c.pool, answers, func() int { return 2 }, time.Minute, requestAnswer))
		for _, source := range answers.sources {
			used[source] = true
		}
		used[c.pool.selectEndpoint(func(target *endpoint) int { return c.pool.rankIngress(target) })] = true
	}
	if len(used) > standbyCount+minWorkingSetSize {
		t.Errorf("%d endpoints were used, expected at most %d", len(used), standbyCount+minWorkingSetSize)
	}
}

func TestLongOverloadUsesFewEndpoints(t *testing.T) {
	c, _ := startCluster(t, newMockLog(), slices.Repeat([]behavior{answerHonestly}, 16)...)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		used := map[*endpoint]bool{}
		_, err := execute(ctx, c.pool, operation[bool]{hedgeDelay: time.Minute, rankEndpoint: c.pool.rankIngress, send: func(_ context.Context, target *endpoint, _ []*sentRequest) (bool, error) {
			used[target] = true
			return false, newMockError(connect.CodeResourceExhausted)
		}})
		if synctest.Wait(); err == nil || len(used) < standbyCount || len(used) > standbyCount+minWorkingSetSize {
			t.Errorf("%d endpoints were used and the error is %v, expected the standbys and at most %d more", len(used), err, minWorkingSetSize)
		}
	})
}

func TestKeyConflictIsConfirmedDespiteOverloadErrors(t *testing.T) {
	c, _ := startCluster(t, newMockLog(), slices.Repeat([]behavior{answerHonestly}, 8)...)
	synctest.Test(t, func(t *testing.T) {
		requestCount, empty := 0, &retryBudget{refilledAt: time.Now()}
		_, err := execute(t.Context(), c.pool, operation[bool]{hedgeDelay: time.Minute, budget: empty, send: func(ctx context.Context, target *endpoint, _ []*sentRequest) (bool, error) {
			getResponder(ctx).key.Store(new(serverKey(getFixture().ValidatorKeys[slices.Index(c.pool.listEndpoints(), target)].GetPublicKey())))
			if requestCount++; requestCount%3 == 1 {
				return false, newMockError(connect.CodeAlreadyExists)
			}
			return false, newMockError(connect.CodeResourceExhausted)
		}})
		if !errors.Is(err, ErrKeyConflict) {
			t.Errorf("error is %v, expected %v", err, ErrKeyConflict)
		}
	})
}

func TestBackoffIsLongOnlyIfManyValidatorsAreOverloaded(t *testing.T) {
	for _, testCase := range []struct {
		code                connect.Code
		agreementCount      int
		expectsLongBackoffs bool
	}{{connect.CodeResourceExhausted, 1, true}, {connect.CodeResourceExhausted, 5, false}, {connect.CodeUnavailable, 1, false}} {
		synctest.Test(t, func(t *testing.T) {
			c, _ := newInProcessCluster(newMockLog(), slices.Repeat([]behavior{answerHonestly}, 4)...)
			c.pool.current.Load().agreementCount = testCase.agreementCount
			const duration = 5 * time.Minute
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			requestCount := 0
			_, err := execute(ctx, c.pool, operation[bool]{hedgeDelay: time.Minute, send: func(context.Context, *endpoint, []*sentRequest) (bool, error) {
				requestCount++
				return false, newMockError(testCase.code)
			}})
			if synctest.Wait(); err == nil || (requestCount < int(duration/maxBackoff)) != testCase.expectsLongBackoffs {
				t.Errorf("%+v: %d requests in %v ended with %v", testCase, requestCount, duration, err)
			}
		})
	}
}

func TestRefusedCallsAtMostDoubleTheRequestsAndResumeAfterTheOverload(t *testing.T) {
	const callCount, interval = 100, 80 * time.Millisecond
	getFixture()
	synctest.Test(t, func(t *testing.T) {
		var refusalCount, uploadCount atomic.Int64
		overloadEnd := time.Now().Add(callCount * interval)
		c, _ := newInProcessCluster(newMockLog(), slices.Repeat([]behavior{func(ctx context.Context, request any, honest func() (any, error)) (any, error) {
			if !time.Now().Before(overloadEnd) {
				return honest()
			}
			refusalCount.Add(1)
			if _, isLookup := request.(*pb.GetDecisionRequest); isLookup {
				return &pb.GetDecisionResponse{RetryAfterMs: 100}, nil
			}
			uploadCount.Add(1)
			return refuseSubmissions(ctx, request, honest)
		}}, 16)...)
		var calls sync.WaitGroup
		for index := range callCount {
			calls.Go(func() { requireDecision(t, c, fmt.Sprint("resource-", index)) })
			time.Sleep(interval)
		}
		if calls.Wait(); refusalCount.Load() > 2*callCount || uploadCount.Load() > minWorkingSetSize || time.Since(overloadEnd) > 5*time.Second {
			t.Errorf("%d calls had %d refusals, %d of them with a body, and ended %v after the overload", callCount, refusalCount.Load(), uploadCount.Load(), time.Since(overloadEnd))
		}
	})
}

func TestEmptyBudgetServesTheNewestWaiterFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, granted := &retryBudget{refilledAt: time.Now()}, make(chan int, 3)
		for index, timeout := range []time.Duration{time.Minute, time.Minute, time.Millisecond} {
			go func() {
				budget.waitForRetry(newContext(t, timeout))
				granted <- index
			}()
			synctest.Wait()
		}
		canceled := <-granted
		budget.recordStorage()
		if synctest.Wait(); len(granted) != 1 || canceled != 2 || <-granted != 1 || <-granted != 0 {
			t.Error("the waiters did not return one by one, newest first")
		}
	})
}
