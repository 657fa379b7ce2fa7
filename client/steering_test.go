package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// startSteeredCluster returns a client that knows the validator of each endpoint.
func startSteeredCluster(t *testing.T, behaviors ...behavior) (*Client, []*mockValidator) {
	c, validators := startCluster(t, newMockLog(), behaviors...)
	assignValidatorIndexes(c)
	return c, validators
}

// newSteeredInProcessCluster is startSteeredCluster without connections.
func newSteeredInProcessCluster(behaviors ...behavior) (*Client, []*mockValidator) {
	c, validators := newInProcessCluster(newMockLog(), behaviors...)
	assignValidatorIndexes(c)
	return c, validators
}

func assignValidatorIndexes(c *Client) {
	for index, target := range c.pool.listEndpoints() {
		c.pool.current.Load().byValidator[uint32(index)] = target
	}
}

// countIngresses returns by endpoint how many submissions of a burst begin there.
func countIngresses(c *Client, burstSize int) []int {
	counts := make([]int, len(c.pool.listEndpoints()))
	for range burstSize {
		ingress := c.pool.current.Load().selectIngress(time.Now())
		ingress.unstoredCount++
		defer func() { ingress.unstoredCount-- }()
		counts[slices.Index(c.pool.listEndpoints(), ingress)]++
	}
	return counts
}

func newHint(preferred ...uint32) *pb.IngressHint {
	return &pb.IngressHint{Epoch: 1, Preferred: preferred}
}

// answerLookups answers each lookup with the result of getResponse, unless that is nil.
func answerLookups(getResponse func() *pb.GetDecisionResponse) behavior {
	return func(_ context.Context, request any, honest func() (any, error)) (any, error) {
		if _, isLookup := request.(*pb.GetDecisionRequest); isLookup {
			if response := getResponse(); response != nil {
				return response, nil
			}
		}
		return honest()
	}
}

func TestNewClientUploadsToANearValidator(t *testing.T) {
	getFixture()
	for nearIndex, expected := range map[int]struct{ elapsedMs, dialCount int64 }{0: {1, 1}, 9: {11, raceSize}} {
		synctest.Test(t, func(t *testing.T) {
			var dialCount atomic.Int64
			c, validators := newSteeredInProcessCluster(slices.Repeat([]behavior{answerHonestly}, 24)...)
			dial, startedAt := c.pool.dialer.dial, time.Now()
			c.pool.dialer.dial = func(ctx context.Context, network, address string) (net.Conn, error) {
				roundTrip := 80 * time.Millisecond
				if dialCount.Add(1); address == c.pool.listEndpoints()[nearIndex].address {
					roundTrip = time.Millisecond
				}
				if !clock.Sleep(ctx, roundTrip) {
					return nil, ctx.Err()
				}
				return dial(ctx, network, address)
			}
			requireDecision(t, c, "a")
			if validators[nearIndex].submitCount.Load() != 1 || time.Since(startedAt).Milliseconds() != expected.elapsedMs || dialCount.Load() != expected.dialCount {
				t.Errorf("validator %d has %d uploads after %v and %d dials, expected 1 and %+v", nearIndex, validators[nearIndex].submitCount.Load(), time.Since(startedAt), dialCount.Load(), expected)
			}
		})
	}
}

func TestNewClientLeavesTwoSilentValidators(t *testing.T) {
	getFixture()
	synctest.Test(t, func(t *testing.T) {
		c, _ := newSteeredInProcessCluster(staySilent, staySilent, answerHonestly, answerHonestly, answerHonestly)
		require.NoError(t, getError(c.Submit(newContext(t, 210*time.Millisecond), newRequest("a"))))
		time.Sleep(baseHedgeDelay) // The discovery outlives the call.
	})
}

func TestNewClientUploadsOnItsFirstConnectionAndThenFollowsTheHint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hint := &pb.IngressHint{Epoch: 1, Preferred: []uint32{1, 2, 3}, Spare: []uint32{0}}
		giveHint := func(ctx context.Context, request any, honest func() (any, error)) (any, error) {
			if _, isLookup := request.(*pb.GetDecisionRequest); isLookup {
				time.Sleep(time.Millisecond)
				return &pb.GetDecisionResponse{IngressHint: hint}, nil
			}
			return alterResponse(func(response *pb.SubmitResponse) { response.IngressHint = hint })(ctx, request, honest)
		}
		c, validators := newSteeredInProcessCluster(giveHint, giveHint, giveHint, giveHint)
		requireDecision(t, c, "a")
		time.Sleep(2 * time.Millisecond)
		requireDecision(t, c, "b")
		for index, expected := range []int64{2, 1, 0, 0} {
			if count := validators[index].requestCount.Load(); count != expected {
				t.Errorf("validator %d received %d requests, expected %d", index, count, expected)
			}
		}
	})
}

func TestBurstSpreadsOverSpareIngressesUnlessTheClusterIsCongested(t *testing.T) {
	t.Parallel()
	c, _ := startSteeredCluster(t, slices.Repeat([]behavior{answerHonestly}, 6)...)
	c.pool.recordHint(nil, &pb.IngressHint{Epoch: 1, Preferred: []uint32{3, 2, 1}, Spare: []uint32{5}})
	for size, expected := range map[int][]int{6: {0, 6, 0, 0, 0, 0}, 20: {0, 6, 6, 6, 0, 2}, 42: {0, 12, 12, 12, 0, 6}} {
		if counts := countIngresses(c, size); !slices.Equal(counts, expected) {
			t.Errorf("a burst of %d is spread as %d, expected %d", size, counts, expected)
		}
	}
	for _, target := range c.pool.listEndpoints()[1:4] {
		c.pool.recordRefusal(target)
	}
	if counts, expected := countIngresses(c, 96), []int{0, 96, 0, 0, 0, 0}; !slices.Equal(counts, expected) {
		t.Errorf("under congestion a burst is spread as %d, expected %d", counts, expected)
	}
}

func TestIngressCannotAttractAllLoad(t *testing.T) {
	t.Parallel()
	c, _ := startSteeredCluster(t, slices.Repeat([]behavior{answerHonestly}, 6)...)
	c.pool.recordHint(nil, newHint(3, 4, 5))
	for _, step := range []struct {
		source   int
		hint     *pb.IngressHint
		expected []int
	}{
		{0, newHint(0, 1, 2), []int{0, 0, 0, 6, 6, 6}},
		{5, newHint(0, 1, 5), []int{6, 6, 0, 0, 0, 6}},
		{0, newHint(0, 0, 0, 900), []int{6, 6, 6, 0, 0, 0}},
		{0, newHint(4), []int{6, 6, 0, 0, 6, 0}},
	} {
		c.pool.recordHint(c.pool.listEndpoints()[step.source], step.hint)
		if counts := countIngresses(c, 3*batchSize); !slices.Equal(counts, step.expected) {
			t.Errorf("after the hint {%v} a burst is spread as %d, expected %d", step.hint, counts, step.expected)
		}
	}
}

func TestHedgeFollowsTheStorageDelay(t *testing.T) {
	t.Parallel()
	c, _ := startSteeredCluster(t, answerHonestly, answerHonestly, answerHonestly)
	upload, receivedAt := &sentRequest{target: c.pool.listEndpoints()[0], responder: &responder{}}, time.Now().Add(-time.Second)
	upload.responder.phase.Store(&phase{progress: rpc.ProgressReceived, startedAt: receivedAt})
	for delayMs, expectedMs := range map[uint32]int64{0: 600, 1: 60, 50: 100, 1 << 31: 1000} {
		c.pool.recordHint(nil, &pb.IngressHint{Epoch: 1, StorageDelayMs: delayMs})
		if timeout := c.pool.getPhaseDeadline(upload).Sub(receivedAt); timeout.Milliseconds() != expectedMs {
			t.Errorf("the timeout for a storage delay of %d ms is %v, expected %d ms", delayMs, timeout, expectedMs)
		}
	}
	for delayMs, expected := range map[uint32]bool{50: true, 15_000: false} {
		lookup := &pb.GetDecisionResponse{IngressHint: &pb.IngressHint{StorageDelayMs: delayMs}}
		if isApproved := (&submission{client: c}).approveHedge(lookup, 0, []*sentRequest{upload}, nil); isApproved != expected {
			t.Errorf("a hedge after 1 s at a storage delay of %d ms is approved: %t, expected %t", delayMs, isApproved, expected)
		}
	}
}

func TestRepeatedSubmitUploadsOnce(t *testing.T) {
	t.Parallel()
	c, validators := startCluster(t, newMockLog(), answerHonestly)
	request := newRequest("a")
	for range 2 {
		var calls sync.WaitGroup
		for range 8 {
			calls.Go(func() {
				if _, err := c.Submit(newContext(t, testTimeout), request); err != nil {
					t.Error(err)
				}
			})
		}
		calls.Wait()
	}
	if count := countSubmits(validators); count != 1 {
		t.Errorf("the bundle was sent %d times, expected 1", count)
	}
}

func TestWaitingCallContinuesAfterTheRunningOneFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		registry, expected := newCallRegistry(), &verify.Decision{}
		go func() {
			_, _ = registry.runExclusively(t.Context(), signing.Digest{}, func(bool) (*verify.Decision, error) {
				time.Sleep(time.Second)
				return nil, context.Canceled
			})
		}()
		synctest.Wait()
		decision, err := registry.runExclusively(t.Context(), signing.Digest{}, func(isRepeated bool) (*verify.Decision, error) {
			if !isRepeated {
				t.Error("the second call does not count as repeated")
			}
			return expected, nil
		})
		if decision != expected || err != nil {
			t.Errorf("the result is %v with the error %v, expected the second call's decision", decision, err)
		}
	})
}

func TestRetryUploadsOnlyWhenItWouldBeAdmitted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var lookupCount atomic.Int64
		refuseTwice := answerLookups(func() *pb.GetDecisionResponse {
			if lookupCount.Add(1) > 2 {
				return nil
			}
			return &pb.GetDecisionResponse{RetryAfterMs: 1}
		})
		c, validators := newInProcessCluster(newMockLog(), failWith(connect.CodeResourceExhausted), refuseTwice, refuseTwice, refuseTwice)
		requireDecision(t, c, "a")
		if count := countSubmits(validators); count != 2 || lookupCount.Load() < 3 {
			t.Errorf("the bundle was sent %d times after %d lookups, expected 2 after 3", count, lookupCount.Load())
		}
	})
}

func TestHintedLiarsDelayTheHedgeOnlyOnce(t *testing.T) {
	t.Parallel()
	var lookupCount atomic.Int64
	claimStored := func(ctx context.Context, request any, honest func() (any, error)) (any, error) {
		if _, isUpload := request.(*pb.SubmitRequest); isUpload {
			return staySilent(ctx, request, honest)
		}
		lookupCount.Add(1)
		return &pb.GetDecisionResponse{State: pb.ProposalState_PROPOSAL_STATE_STORED}, nil
	}
	synctest.Test(t, func(t *testing.T) { // In real time, a slow honest answer causes a further hedge.
		c, _ := newInProcessCluster(newMockLog(), answerHonestly, answerHonestly, answerHonestly, claimStored, claimStored, claimStored)
		c.pool.current.Load().steering.hint.ingresses = c.pool.listEndpoints()[3:]
		if requireDecision(t, c, "a"); lookupCount.Load() != 1 {
			t.Errorf("the liars answered %d lookups, expected 1", lookupCount.Load())
		}
	})
}

func TestWaitingDomainDelaysNoOtherSubmission(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const waitingCount = 12
		refusals := make(chan struct{}, 1000)
		refuseWaiting := func(_ context.Context, request any, honest func() (any, error)) (any, error) {
			upload, _ := request.(*pb.SubmitRequest)
			lookup, _ := request.(*pb.GetDecisionRequest)
			if !strings.HasPrefix(cmp.Or(upload.GetSignedProposal().GetProposal(), lookup.GetProposal()).GetChange().GetResource(), "waiting") {
				return honest()
			}
			refusals <- struct{}{}
			return nil, rpc.NewRetryableError(connect.CodeUnavailable, errors.New("a lineage is down"), time.Second)
		}
		c, validators := newInProcessCluster(newMockLog(), refuseWaiting, refuseWaiting, refuseWaiting)
		for index := range waitingCount {
			go func() { _, _ = c.Submit(t.Context(), newRequest(fmt.Sprint("waiting-", index))) }()
		}
		for range 3 * waitingCount {
			select {
			case <-refusals:
			case <-time.After(testTimeout):
				t.Fatal("the waiting submissions are not retried")
			}
		}
		if requireDecision(t, c, "other"); !c.pool.budget.spendTokens(initialTokens) || countSubmits(validators) != waitingCount+1 {
			t.Errorf("%d uploads, expected %d and an unused budget", countSubmits(validators), waitingCount+1)
		}
	})
}

func TestSubmissionLeavesFourSilentValidators(t *testing.T) {
	getFixture()
	synctest.Test(t, func(t *testing.T) {
		c, _ := newInProcessCluster(newMockLog(), staySilent, staySilent, staySilent, staySilent, answerHonestly)
		require.NoError(t, getError(c.Submit(newContext(t, 1500*time.Millisecond), newRequest("a"))))
	})
}
