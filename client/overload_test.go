package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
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
		used[c.pool.selectEndpoint(func(target *endpoint) int { return c.pool.rankIngress(target, false) })] = true
		used[c.pool.selectEndpoint(func(target *endpoint) int { return c.pool.rankReference(target, false) })] = true
	}
	if len(used) > standbyCount+minPreferredCount {
		t.Errorf("%d endpoints were used, expected at most %d", len(used), standbyCount+minPreferredCount)
	}
}

func TestLongOverloadUsesFewEndpoints(t *testing.T) {
	c, _ := startCluster(t, newMockLog(), slices.Repeat([]behavior{answerHonestly}, 16)...)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		used := map[*endpoint]bool{}
		_, err := execute(ctx, c.pool, operation[bool]{hedgeDelay: time.Minute, rankEndpoint: c.pool.rankIngress, send: func(_ context.Context, target *endpoint, _ []*endpoint) (bool, error) {
			used[target] = true
			return false, newMockError(connect.CodeResourceExhausted)
		}})
		if synctest.Wait(); err == nil || len(used) < standbyCount || len(used) > standbyCount+minPreferredCount {
			t.Errorf("%d endpoints were used and the error is %v, expected the standbys and at most %d more", len(used), err, minPreferredCount)
		}
	})
}

func TestKeyConflictIsConfirmedDespiteOverloadErrors(t *testing.T) {
	c, _ := startCluster(t, newMockLog(), slices.Repeat([]behavior{answerHonestly}, 8)...)
	synctest.Test(t, func(t *testing.T) {
		requestCount, exceeded := 0, newWindow(1)
		exceeded.size, exceeded.activeCount = minWindowSize, 100
		_, err := execute(t.Context(), c.pool, operation[bool]{hedgeDelay: time.Minute, window: exceeded, send: func(ctx context.Context, target *endpoint, _ []*endpoint) (bool, error) {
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
	c, _ := startCluster(t, newMockLog(), slices.Repeat([]behavior{answerHonestly}, 4)...)
	for _, testCase := range []struct {
		code                connect.Code
		signalQuorum        int
		expectsLongBackoffs bool
	}{{connect.CodeResourceExhausted, 1, true}, {connect.CodeResourceExhausted, 5, false}, {connect.CodeUnavailable, 1, false}} {
		synctest.Test(t, func(t *testing.T) {
			const duration = 5 * time.Minute
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			requestCount := 0
			_, err := execute(ctx, c.pool, operation[bool]{hedgeDelay: time.Minute, window: newWindow(testCase.signalQuorum), send: func(context.Context, *endpoint, []*endpoint) (bool, error) {
				requestCount++
				return false, newMockError(testCase.code)
			}})
			if synctest.Wait(); err == nil || (requestCount < int(duration/maxBackoff)) != testCase.expectsLongBackoffs {
				t.Errorf("%+v: %d requests in %v ended with %v", testCase, requestCount, duration, err)
			}
		})
	}
}

// A client with few calls never fills its window, so the retries of many such clients multiply the load.
func TestRefusedCallAtMostDoublesTheRequests(t *testing.T) {
	c, _ := startCluster(t, newMockLog(), slices.Repeat([]behavior{answerHonestly}, 16)...)
	requestCount := 0
	var violation error
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		defer cancel()
		_, err := execute(ctx, c.pool, operation[bool]{hedgeDelay: time.Minute, window: c.pool.window, send: func(context.Context, *endpoint, []*endpoint) (bool, error) {
			requestCount++
			return false, newMockError(connect.CodeResourceExhausted)
		}})
		if synctest.Wait(); requestCount > 2 {
			violation = fmt.Errorf("%d requests, expected at most 2: %w", requestCount, err)
		}
	})
	knownbug.ExpectFailure(t, "P14", violation, "requests, expected at most 2: context deadline exceeded")
}
