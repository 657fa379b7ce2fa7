package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const testTimeout = 15 * time.Second

func requireDecision(t *testing.T, c *Client, resource string) {
	t.Helper()
	decision, err := c.Submit(newContext(t, testTimeout), newRequest(resource))
	if err != nil {
		t.Fatalf("Submit(%s): %v", resource, err)
	}
	if actual := decision.GetProposal().GetChange().GetResource(); actual != resource {
		t.Fatalf("decision is about %q, expected %q", actual, resource)
	}
}

func TestQuietClientUsesOneIngress(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, validators := newInProcessCluster(newMockLog(), answerHonestly, answerHonestly, answerHonestly)
		// The first submission would set a mean of about 1 ms, against which scheduling delays make the ingress count as slow.
		c.pool.meanLatency = float64(time.Hour)
		for index := range 9 {
			requireDecision(t, c, fmt.Sprint("resource-", index))
		}
		if count := validators[0].requestCount.Load(); count != 9 {
			t.Errorf("the first validator received %d requests, expected 9", count)
		}
	})
}

// replaceCertificate passes replace a copy of each certificate that a submitter receives.
func replaceCertificate(replace func(*pb.Certificate) *pb.Certificate) behavior {
	return func(ctx context.Context, request any, honest func() (any, error)) (any, error) {
		if _, isSubmit := request.(*pb.SubmitRequest); isSubmit {
			return alterResponse(func(r *pb.SubmitResponse) { r.Certificate = replace(proto.CloneOf(r.Certificate)) })(ctx, request, honest)
		}
		return alterResponse(func(r *pb.GetDecisionResponse) { r.Certificate = replace(proto.CloneOf(r.Certificate)) })(ctx, request, honest)
	}
}

func TestSubmitSurvivesTwoFaultyValidators(t *testing.T) {
	t.Parallel()
	shared := newMockLog("other")
	for name, testCase := range map[string]struct {
		behavior behavior
		expected Counters
	}{
		"unavailable":      {failWith(connect.CodeUnavailable), Counters{Retries: 2}},
		"overloaded":       {failWith(connect.CodeResourceExhausted), Counters{Retries: 2, OverloadErrors: 2}},
		"claims invalid":   {failWith(connect.CodeInvalidArgument), Counters{}},
		"claims conflict":  {failWith(connect.CodeAlreadyExists), Counters{}},
		"claims forbidden": {failWith(connect.CodePermissionDenied), Counters{}},
		"no certificate":   {replaceCertificate(func(*pb.Certificate) *pb.Certificate { return nil }), Counters{VerificationFailures: 2}},
		"another proposal": {replaceCertificate(func(*pb.Certificate) *pb.Certificate { return shared.buildReceipt(0) }), Counters{VerificationFailures: 2}},
		"forged outcome": {replaceCertificate(func(c *pb.Certificate) *pb.Certificate {
			c.Entry.Decision.Outcome = pb.Outcome_OUTCOME_COMMITTED
			return c
		}), Counters{VerificationFailures: 2}},
		"another log": {replaceCertificate(func(c *pb.Certificate) *pb.Certificate {
			c.LogId = make([]byte, 32)
			return c
		}), Counters{VerificationFailures: 2}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c, _ := newInProcessCluster(shared, testCase.behavior, testCase.behavior, answerHonestly)
				requireDecision(t, c, name)
				if counters := c.GetCounters(); counters != testCase.expected {
					t.Errorf("counters are %+v, expected %+v", counters, testCase.expected)
				}
			})
		})
	}
}

func TestSubmitTrustsMoreThanFValidators(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		conflict := failWith(connect.CodeAlreadyExists)
		c, validators := newInProcessCluster(newMockLog(), conflict, failWith(connect.CodeInvalidArgument), conflict, conflict, answerHonestly)
		_, err := c.Submit(newContext(t, testTimeout), newRequest("a"))
		if !errors.Is(err, ErrKeyConflict) || countSubmits(validators) != 4 {
			t.Fatalf("error is %v after %d requests, expected ErrKeyConflict after 4", err, countSubmits(validators))
		}
	})
}

func TestServerKeysArePinned(t *testing.T) {
	t.Parallel()
	impersonator := &mockValidator{log: newMockLog(), behavior: answerHonestly, key: signing.GenerateKey()}
	_, err := startValidators(t, impersonator).Submit(newContext(t, testTimeout), newRequest("a"))
	if !errors.Is(err, ErrVerification) || impersonator.requestCount.Load() != 0 {
		t.Fatalf("error is %v and the impersonator received %d requests, expected ErrVerification and 0", err, impersonator.requestCount.Load())
	}
}

func TestSubmitHedgesAndAvoidsSilentValidator(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, validators := newInProcessCluster(newMockLog(), staySilent, answerHonestly, answerHonestly)
		for index := range 4 {
			requireDecision(t, c, fmt.Sprint("resource-", index))
		}
		if hedges, count := c.GetCounters().Hedges, validators[0].requestCount.Load(); hedges != 1 || count != 1 {
			t.Fatalf("%d hedges and %d requests to the silent validator, expected 1 and 1", hedges, count)
		}
	})
}

func TestSubmitHedgesWhenIngressDropsEvidence(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		shared := newMockLog()
		dropEvidence := func(ctx context.Context, request any, honest func() (any, error)) (any, error) {
			shared.setPending(request.(*pb.SubmitRequest), pb.ProposalState_PROPOSAL_STATE_ORDERED)
			return staySilent(ctx, request, honest)
		}
		c, validators := newInProcessCluster(shared, dropEvidence, answerHonestly)
		requireDecision(t, c, "a")
		if count := countSubmits(validators); count != 2 {
			t.Fatalf("the bundle was sent %d times, expected 2", count)
		}
	})
}

func TestSlowJudgesCauseNoSecondBundle(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		shared, probed := newMockLog(), make(chan struct{}, 16)
		judgeSlowly := func(_ context.Context, request any, honest func() (any, error)) (any, error) {
			shared.setPending(request.(*pb.SubmitRequest), pb.ProposalState_PROPOSAL_STATE_STORED)
			<-probed
			<-probed
			return honest()
		}
		reportProbe := alterResponse(func(*pb.GetDecisionResponse) { probed <- struct{}{} })
		c, validators := newInProcessCluster(shared, judgeSlowly, reportProbe, reportProbe)
		requireDecision(t, c, "a")
		if count := countSubmits(validators); count != 1 {
			t.Fatalf("the bundle was sent %d times, expected 1", count)
		}
	})
}

func TestFalseStoredClaimOnlyDelaysTheHedge(t *testing.T) {
	t.Parallel()
	claimStored := func(context.Context, any, func() (any, error)) (any, error) {
		return &pb.GetDecisionResponse{State: pb.ProposalState_PROPOSAL_STATE_STORED}, nil
	}
	c, _ := startCluster(t, newMockLog(), staySilent, claimStored, answerHonestly)
	requireDecision(t, c, "a")
}

func TestHedgesAreLimitedByTheBudget(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	c, validators := startCluster(t, newMockLog(), staySilent, answerHonestly)
	c.pool.budget = &retryBudget{tokenCount: -initialTokens, refilledAt: time.Now()}
	_, err := c.Submit(newContext(t, 2*baseHedgeDelay), newRequest("a"))
	if !errors.Is(err, context.DeadlineExceeded) || validators[1].submitCount.Load() != 0 {
		t.Fatalf("error is %v after %d hedges, expected a timeout after 0", err, validators[1].submitCount.Load())
	}
}

func TestSubmitSignsAgainAfterExpiry(t *testing.T) {
	t.Parallel()
	var firstExpiryMs atomic.Int64
	refuseFirstExpiry := func(_ context.Context, request any, honest func() (any, error)) (any, error) {
		upload, isUpload := request.(*pb.SubmitRequest)
		if !isUpload {
			return honest()
		}
		expiryMs := upload.GetSignedProposal().GetExpiresAtMs()
		if firstExpiryMs.CompareAndSwap(0, expiryMs); expiryMs == firstExpiryMs.Load() {
			return nil, newMockError(connect.CodeFailedPrecondition)
		}
		return honest()
	}
	c, _ := startCluster(t, newMockLog(), refuseFirstExpiry)
	requireDecision(t, c, "a")
}

func TestTimeoutNamesTheLastFailure(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, validators := newInProcessCluster(newMockLog(), failWith(connect.CodeResourceExhausted))
		_, err := c.Submit(newContext(t, time.Second), newRequest("a"))
		if !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "mock says resource_exhausted") {
			t.Errorf("error is %v, expected a timeout that quotes the validator", err)
		}
		if count := validators[0].requestCount.Load(); count > 5 {
			t.Errorf("%d requests in one second, expected the backoff to allow at most 5", count)
		}
	})
}

func TestClientReconnectsAfterRestart(t *testing.T) {
	t.Parallel()
	c, validators := startCluster(t, newMockLog(), answerHonestly)
	for round := range 3 {
		var group sync.WaitGroup
		for index := range 8 {
			group.Go(func() {
				if _, err := c.Submit(newContext(t, testTimeout), newRequest(fmt.Sprint(round, "-", index))); err != nil {
					t.Error(err)
				}
			})
		}
		group.Wait()
		validators[0].server.Close()
		validators[0].startServer(t, validators[0].address)
	}
}

func TestSubmitDetached(t *testing.T) {
	t.Parallel()
	claimWithoutStoring := func(context.Context, any, func() (any, error)) (any, error) { return &pb.SubmitResponse{}, nil }
	for name, testCase := range map[string]struct {
		ingress         behavior
		expectedSubmits int64
	}{
		"honest ingress": {answerHonestly, 1},
		"lying ingress":  {claimWithoutStoring, 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, shared := newContext(t, testTimeout), newMockLog()
				c, validators := newInProcessCluster(shared, testCase.ingress, answerHonestly, answerHonestly)
				proposalID, err := c.SubmitDetached(ctx, newRequest("a"))
				if err != nil || shared.pending[proposalID] != pb.ProposalState_PROPOSAL_STATE_STORED {
					t.Fatalf("error is %v and the state is %v, expected the proposal to be stored", err, shared.pending[proposalID])
				}
				if count := countSubmits(validators); count != testCase.expectedSubmits {
					t.Fatalf("the bundle was sent %d times, expected %d", count, testCase.expectedSubmits)
				}
			})
		})
	}
}

func TestLocalChecksSendNothing(t *testing.T) {
	t.Parallel()
	c, validators := startCluster(t, newMockLog(), answerHonestly)
	oversized, malformed := newRequest("a"), newRequest("a")
	oversized.Bundle = require.Value(bundle.New([]bundle.Item{{Name: "a", Kind: "a", Content: make([]byte, c.log.Parameters.GetMaxBundleBytes()+1)}}))
	malformed.Change.Content = `{"b":1,"a":2}`
	for name, testCase := range map[string]struct {
		client   *Client
		request  Request
		expected error
	}{
		"oversized bundle":      {c, oversized, bundle.ErrTooLarge},
		"non-canonical content": {c, malformed, ErrInvalid},
		"empty action":          {c, Request{Change: &pb.Change{Resource: "a", Content: "{}"}, Bundle: malformed.Bundle}, ErrInvalid},
		"empty request":         {c, Request{}, ErrInvalid},
	} {
		if _, err := testCase.client.Submit(newContext(t, testTimeout), testCase.request); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: error is %v, expected %v", name, err, testCase.expected)
		}
	}
	if count := countSubmits(validators); count != 0 {
		t.Errorf("%d requests were sent, expected 0", count)
	}
}

func TestBadAttestationIsFinalOnlyWithAClaimQuorum(t *testing.T) {
	t.Parallel()
	c, _ := startCluster(t, newMockLog(), failWith(connect.CodeInvalidArgument), failWith(connect.CodeInvalidArgument), failWith(connect.CodeInvalidArgument))
	request := newRequest("a")
	forged := bundle.Attest(c.log.ID, signing.GenerateKey(), domains.ListAttestors()[0], "note", "a", nil, 1)
	request.Bundle = require.Value(bundle.New([]bundle.Item{{Name: "a", Kind: "note", Attestation: forged}}))
	if _, err := c.Submit(newContext(t, testTimeout), request); !errors.Is(err, ErrInvalid) || !strings.Contains(err.Error(), "invalid signature") {
		t.Fatalf("error is %v, expected ErrInvalid with the cause", err)
	}
	// The attestor's key may have been valid when the proposal was decided.
	c, _ = startCluster(t, newMockLog(), failWith(connect.CodeInvalidArgument), failWith(connect.CodeInvalidArgument), answerHonestly)
	require.NoError(t, getError(c.Submit(newContext(t, testTimeout), request)))
}

func TestNewRefusesBadEndpoints(t *testing.T) {
	t.Parallel()
	for expected, endpoints := range map[string][]string{
		"is empty":     nil,
		"host:port":    {"127.0.0.1"},
		"listed twice": {"127.0.0.1:1", "127.0.0.1:1"},
	} {
		if _, err := New(getFixture().Log, genesistest.ClientName, getFixture().ClientKey, endpoints); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("New(%q): error is %v, expected %q", endpoints, err, expected)
		}
	}
}
