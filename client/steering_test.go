package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/net/rpc"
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
		ingress, _ := c.pool.acquireIngress(0)
		defer c.pool.releaseIngress(ingress)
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

func TestNewClientRacesTwoValidatorsAndFollowsTheHint(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		giveHint := answerLookups(func() *pb.GetDecisionResponse { return &pb.GetDecisionResponse{IngressHint: newHint(4, 3, 2)} })
		c, validators := newSteeredInProcessCluster(staySilent, giveHint, giveHint, giveHint, giveHint)
		requireDecision(t, c, "a")
		if count := validators[2].submitCount.Load(); count != 1 || validators[0].submitCount.Load() != 0 {
			t.Errorf("the first preferred ingress received %d of %d bundles, expected the only one", count, countSubmits(validators))
		}
	})
}

func TestNewClientAsksAThirdValidatorAfter400Milliseconds(t *testing.T) {
	getFixture()
	synctest.Test(t, func(t *testing.T) {
		startedAt, requestDelays := time.Now(), make(chan time.Duration, 100)
		recordRequest := func(ctx context.Context, request any, honest func() (any, error)) (any, error) {
			requestDelays <- time.Since(startedAt)
			return staySilent(ctx, request, honest)
		}
		c, _ := newSteeredInProcessCluster(slices.Repeat([]behavior{recordRequest}, 8)...)
		c.pool.refreshReference(t.Context(), signing.Digest{})
		synctest.Wait()
		var actual []time.Duration
		for len(requestDelays) > 0 {
			actual = append(actual, <-requestDelays)
		}
		// The third request follows the second by 400 ms.
		if expected := []time.Duration{0, 20 * time.Millisecond, 420 * time.Millisecond}; !slices.Equal(actual, expected) {
			t.Errorf("validators were asked after %v, expected %v", actual, expected)
		}
	})
}

func TestNewClientUploadsOnItsFirstConnectionAndThenFollowsTheHint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hint := &pb.IngressHint{Epoch: 1, Preferred: []uint32{1, 2, 3}, Spare: []uint32{0}}
		giveHint := func(ctx context.Context, request any, honest func() (any, error)) (any, error) {
			if _, isLookup := request.(*pb.GetDecisionRequest); isLookup {
				return &pb.GetDecisionResponse{IngressHint: hint}, nil
			}
			return alterResponse(func(response *pb.SubmitResponse) { response.IngressHint = hint })(ctx, request, honest)
		}
		c, validators := newSteeredInProcessCluster(giveHint, giveHint, giveHint, giveHint)
		requireDecision(t, c, "a")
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
	c.pool.recordHint(&pb.IngressHint{Epoch: 1, Preferred: []uint32{3, 2, 1}, Spare: []uint32{5}}, true)
	for size, expected := range map[int][]int{16: {0, 16, 0, 0, 0, 0}, 50: {0, 16, 16, 16, 0, 2}, 112: {0, 32, 32, 32, 0, 16}} {
		if counts := countIngresses(c, size); !slices.Equal(counts, expected) {
			t.Errorf("a burst of %d is spread as %d, expected %d", size, counts, expected)
		}
	}
	c.pool.window.size = 1000
	if counts, expected := countIngresses(c, 96), []int{0, 32, 32, 32, 0, 0}; !slices.Equal(counts, expected) {
		t.Errorf("under congestion a burst is spread as %d, expected %d", counts, expected)
	}
}

func TestIngressCannotAttractAllLoad(t *testing.T) {
	t.Parallel()
	c, _ := startSteeredCluster(t, slices.Repeat([]behavior{answerHonestly}, 6)...)
	c.pool.recordHint(newHint(3, 4, 5), true)
	for _, step := range []struct {
		hint     *pb.IngressHint
		expected []int
	}{
		{newHint(0, 0, 0, 900), []int{0, 0, 0, 16, 16, 16}},
		{newHint(0, 1, 5), []int{16, 16, 0, 0, 0, 16}},
		{newHint(0, 1, 2), []int{16, 16, 0, 0, 0, 16}},
		{newHint(4), []int{16, 16, 0, 0, 16, 0}},
	} {
		c.pool.recordHint(step.hint, false)
		if counts := countIngresses(c, 3*batchSize); !slices.Equal(counts, step.expected) {
			t.Errorf("after the hint {%v} a burst is spread as %d, expected %d", step.hint, counts, step.expected)
		}
	}
}

func TestHedgeFollowsTheStorageDelay(t *testing.T) {
	t.Parallel()
	c, _ := startSteeredCluster(t, answerHonestly, answerHonestly, answerHonestly)
	for delayMs, expectedMs := range map[uint32]int64{0: 1000, 1: 61, 50: 76, 1 << 31: 1000} {
		c.pool.recordHint(&pb.IngressHint{Epoch: 1, StorageDelayMs: delayMs}, true)
		ingress, delay := c.pool.acquireIngress(0)
		if c.pool.releaseIngress(ingress); delay.Milliseconds() != expectedMs {
			t.Errorf("the hedge delay for a storage delay of %d ms is %v, expected %d ms", delayMs, delay, expectedMs)
		}
	}
	for delayMs, expected := range map[uint32]bool{50: true, 1500: false} {
		lookup := &pb.GetDecisionResponse{IngressHint: &pb.IngressHint{StorageDelayMs: delayMs}}
		if isApproved := (&submission{client: c}).approveHedge(lookup, time.Second, nil, nil); isApproved != expected {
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
	c, _ := startCluster(t, newMockLog(), answerHonestly, answerHonestly, answerHonestly, claimStored, claimStored, claimStored)
	c.pool.current.Load().steering.latest.preferred = c.pool.listEndpoints()[3:]
	if requireDecision(t, c, "a"); lookupCount.Load() != 1 || !c.pool.current.Load().steering.isContradicted {
		t.Errorf("the liars answered %d lookups, expected 1 and then a new reference", lookupCount.Load())
	}
}

func TestWaitingDomainDelaysNoOtherSubmission(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const waitingCount = 3 * minWindowSize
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
		if requireDecision(t, c, "other"); c.pool.window.isLimited() || countSubmits(validators) != waitingCount+1 {
			t.Errorf("the window is limited: %t, after %d uploads; expected no limit and %d", c.pool.window.isLimited(), countSubmits(validators), waitingCount+1)
		}
	})
}
