package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"iter"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// collectResources returns the concatenated resources of the decisions before the first error.
func collectResources(decisions iter.Seq2[*verify.Decision, error]) (string, error) {
	var resources strings.Builder
	for decision, err := range decisions {
		if err != nil {
			return resources.String(), err
		}
		resources.WriteString(decision.GetProposal().GetChange().GetResource())
	}
	return resources.String(), nil
}

// switchAfterFirstRequest answers one request honestly, and the others with later.
func switchAfterFirstRequest(later behavior) behavior {
	var hasAnswered atomic.Bool
	return func(ctx context.Context, request any, honest func() (any, error)) (any, error) {
		if hasAnswered.Swap(true) {
			return later(ctx, request, honest)
		}
		return honest()
	}
}

func TestGetBindsTheCertificateToTheRequest(t *testing.T) {
	t.Parallel()
	ctx, shared := newContext(t, testTimeout), newMockLog("a", "b")
	answerWithFirst := alterResponse(func(r *pb.GetDecisionResponse) { r.Certificate = shared.buildReceipt(0) })
	misledClient, _ := startCluster(t, shared, answerWithFirst)
	c, _ := startCluster(t, shared, answerWithFirst, failWith(connect.CodeNotFound), failWith(connect.CodeNotFound), answerHonestly)

	decision, err := c.GetByIndex(ctx, 1)
	if err != nil || decision.Index != 1 {
		t.Fatalf("GetByIndex(1) returned %v, %v", decision, err)
	}
	if _, err := misledClient.GetByIndex(ctx, 1); !errors.Is(err, ErrVerification) {
		t.Errorf("GetByIndex: error is %v, expected ErrVerification", err)
	}
	if _, err := misledClient.GetByID(ctx, decision.ProposalID); !errors.Is(err, ErrVerification) {
		t.Errorf("GetByID: error is %v, expected ErrVerification", err)
	}
	if _, err := misledClient.GetFullCertificate(ctx, require.Value(misledClient.GetByIndex(ctx, 0))); !errors.Is(err, ErrVerification) {
		t.Errorf("GetFullCertificate accepted a receipt: error is %v", err)
	}
}

func TestGetFindsASubmittedDecisionDespiteStaleValidators(t *testing.T) {
	t.Parallel()
	ctx, staleLog := newContext(t, testTimeout), newMockLog()
	answerFromStaleLog := func(ctx context.Context, request any, _ func() (any, error)) (any, error) {
		if read, isRead := request.(*pb.GetDecisionRequest); isRead {
			return staleLog.GetDecision(ctx, read)
		}
		return nil, newMockError(connect.CodeUnavailable)
	}
	c, _ := startCluster(t, newMockLog(), answerFromStaleLog, answerFromStaleLog, answerFromStaleLog, answerHonestly)
	decision := require.Value(c.Submit(ctx, newRequest("a")))
	_, err := c.GetByIndex(ctx, decision.Index)
	require.NoError(t, err)
	_, err = c.GetByID(ctx, decision.ProposalID)
	require.NoError(t, err)
}

func TestGetDistinguishesPendingFromUnknown(t *testing.T) {
	t.Parallel()
	ctx, shared := newContext(t, testTimeout), newMockLog()
	c, _ := startCluster(t, shared, answerHonestly, answerHonestly, answerHonestly)
	proposalID := require.Value(c.SubmitDetached(ctx, newRequest("a")))
	if _, err := c.GetByID(ctx, proposalID); !errors.Is(err, ErrPending) {
		t.Errorf("error is %v, expected ErrPending", err)
	}
	if _, err := c.GetByID(ctx, signing.Digest{1}); !errors.Is(err, ErrNotFound) {
		t.Errorf("error is %v, expected ErrNotFound", err)
	}

	decideAfterAnswer := alterResponse(func(*pb.GetDecisionResponse) { shared.appendResource("a") })
	waiter, _ := startCluster(t, shared, decideAfterAnswer)
	if decision, err := waiter.WaitByID(ctx, proposalID); err != nil || decision.ProposalID != proposalID {
		t.Errorf("WaitByID returned %v, %v", decision, err)
	}
}

func TestReadLogReachesTheEndDespiteStaleValidators(t *testing.T) {
	t.Parallel()
	stale, current := newMockLog("a", "b", "c"), newMockLog("a", "b", "c", "d", "e", "f", "g")
	for name, logs := range map[string][]*mockLog{
		"stale first":   {stale, stale, current},
		"current first": {current, stale, stale},
	} {
		var validators []*mockValidator
		for _, log := range logs {
			validators = append(validators, &mockValidator{log: log, behavior: proveFrom(current)}) // A validator catches up before it denies a size.
		}
		if resources, err := collectResources(startValidators(t, validators...).ReadLog(newContext(t, testTimeout), 1)); resources != "bcdefg" || err != nil {
			t.Errorf("%s: read %q with error %v, expected bcdefg", name, resources, err)
		}
	}
}

func TestReadLogYieldsConcurrentChunksInOrder(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	resources := make([]string, entriesPerChunk+21)
	for index := range resources {
		resources[index] = strconv.Itoa(index) + ";"
	}
	c, _ := startCluster(t, newMockLog(resources...), answerHonestly)
	if read, err := collectResources(c.ReadLog(t.Context(), 1)); read != strings.Join(resources[1:], "") || err != nil {
		t.Errorf("read %q with error %v, expected the entries 1 to %d", read, err, len(resources)-1)
	}
}

func TestReadLogBeyondTheEndIsEmpty(t *testing.T) {
	t.Parallel()
	for _, shared := range []*mockLog{newMockLog(), newMockLog("a")} {
		c, _ := startCluster(t, shared, answerHonestly, answerHonestly, answerHonestly)
		if resources, err := collectResources(c.ReadLog(newContext(t, testTimeout), 5)); resources != "" || err != nil {
			t.Errorf("read %q with error %v, expected nothing", resources, err)
		}
	}
}

func TestReadLogRefusesForgedPages(t *testing.T) {
	t.Parallel()
	answerFrom := func(other *mockLog, edit func(*pb.ReadLogRequest)) behavior {
		return func(ctx context.Context, request any, honest func() (any, error)) (any, error) {
			if _, isRead := request.(*pb.ReadLogRequest); !isRead {
				return proveFrom(other)(ctx, request, honest)
			}
			edit(request.(*pb.ReadLogRequest))
			return other.ReadLog(ctx, request.(*pb.ReadLogRequest))
		}
	}
	shared := newMockLog("a", "b", "c", "d", "e", "f")
	for name, forge := range map[string]behavior{
		"skipped entry":    answerFrom(shared, func(r *pb.ReadLogRequest) { r.FirstIndex++ }),
		"repeated entry":   answerFrom(shared, func(r *pb.ReadLogRequest) { r.FirstIndex-- }),
		"rewritten past":   answerFrom(newMockLog("x", "b", "c", "d", "e", "f", "g"), func(*pb.ReadLogRequest) {}),
		"fork of one size": answerFrom(newMockLog("a", "b", "c", "d", "e", "x"), func(*pb.ReadLogRequest) {}),
		"rollback":         answerFrom(newMockLog("a", "b", "c"), func(r *pb.ReadLogRequest) { r.KnownLogSize = 0 }),
		"withheld entries": alterResponse(func(r *pb.ReadLogResponse) { r.Range = nil }),
		"swapped entries":  alterResponse(func(r *pb.ReadLogResponse) { slices.Reverse(r.Range.Entries) }),
		"unsigned":         alterResponse(func(r *pb.ReadLogResponse) { r.Checkpoint.Signatures[0] ^= 1 }),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx := addPinExemption(newContext(t, testTimeout)) // The pin must not hide a missing check of the pages.
			misledClient, _ := startCluster(t, shared, switchAfterFirstRequest(forge))
			if resources, err := collectResources(misledClient.ReadLog(ctx, 0)); resources != "ab" || !errors.Is(err, ErrVerification) {
				t.Errorf("read %q with error %v, expected ab and ErrVerification", resources, err)
			}
			synctest.Test(t, func(t *testing.T) { // In real time, a slow run rotates back to the forger.
				c, _ := newInProcessCluster(shared, switchAfterFirstRequest(forge), answerHonestly)
				var resources string
				for decision, err := range c.FollowLog(newContext(t, testTimeout), 0) {
					if resources += require.Value(decision, err).GetProposal().GetChange().GetResource(); len(resources) == 6 {
						break
					}
				}
				if failures := c.GetCounters().VerificationFailures; resources != "abcdef" || failures != 1 {
					t.Errorf("read %q with %d verification failures, expected abcdef and 1", resources, failures)
				}
			})
		})
	}
}

func TestFollowLogLeavesAValidatorThatStopped(t *testing.T) {
	t.Parallel()
	current := newMockLog("a")
	c := startValidators(t, &mockValidator{log: newMockLog("a"), behavior: answerHonestly}, &mockValidator{log: current, behavior: answerHonestly})
	ctx, cancel := context.WithCancel(newContext(t, testTimeout))
	defer cancel()
	var indexes []uint64
	for decision, err := range c.FollowLog(ctx, 0) {
		if err != nil {
			if !errors.Is(err, context.Canceled) {
				t.Errorf("error is %v, expected context.Canceled", err)
			}
			continue
		}
		if indexes = append(indexes, decision.Index); len(indexes) == 3 {
			cancel()
		} else {
			current.appendResource(strings.Repeat("b", len(indexes)))
		}
	}
	if !slices.Equal(indexes, []uint64{0, 1, 2}) {
		t.Errorf("read indexes %v, expected 0 to 2", indexes)
	}
}

func TestEvidenceIsVerified(t *testing.T) {
	t.Parallel()
	shared := newMockLog("a", "b")
	for name, forge := range map[string]behavior{
		"altered content": alterResponse(func(r *pb.GetEvidenceResponse) {
			if len(r.Contents) > 0 {
				r.Contents[len(r.Contents)-1] = []byte("second of x")
			}
		}),
		"missing content": alterResponse(func(r *pb.GetEvidenceResponse) { r.Contents = nil }),
		"another bundle": func(ctx context.Context, request any, _ func() (any, error)) (any, error) {
			request.(*pb.GetEvidenceRequest).Index = 0
			return shared.GetEvidence(ctx, request.(*pb.GetEvidenceRequest))
		},
	} {
		t.Run(name, func(t *testing.T) {
			ctx := newContext(t, testTimeout)
			misledClient, _ := startCluster(t, shared, forge)
			decision := require.Value(misledClient.verifyCertificate(shared.buildReceipt(1)))
			if _, err := misledClient.GetBundle(ctx, decision); !errors.Is(err, ErrVerification) {
				t.Errorf("GetBundle: error is %v, expected ErrVerification", err)
			}
			if _, err := misledClient.GetItem(ctx, decision, "second.txt"); !errors.Is(err, ErrVerification) {
				t.Errorf("GetItem: error is %v, expected ErrVerification", err)
			}

			stale := failWith(connect.CodeNotFound)
			c, _ := startCluster(t, shared, forge, stale, stale, stale, answerHonestly)
			if evidence, err := c.GetBundle(ctx, decision); err != nil || string(evidence.Contents[0]) != "first of b" {
				t.Errorf("GetBundle returned %v, %v", evidence, err)
			}
			if content, err := c.GetItem(ctx, decision, "second.txt"); err != nil || string(content) != "second of b" {
				t.Errorf("GetItem returned %q, %v", content, err)
			}
			if _, err := c.GetItem(ctx, decision, "third.txt"); !errors.Is(err, ErrNotFound) {
				t.Errorf("GetItem: error is %v, expected ErrNotFound", err)
			}
		})
	}
}

func TestGetRationaleAsksEveryValidator(t *testing.T) {
	t.Parallel()
	answerWith := func(text string) behavior {
		return func(context.Context, any, func() (any, error)) (any, error) {
			return &pb.GetRationaleResponse{Text: []byte(text)}, nil
		}
	}
	c, _ := startCluster(t, newMockLog(), answerWith("forged"), answerHonestly, answerHonestly, answerHonestly, answerWith("text"))
	text, err := c.GetRationale(newContext(t, testTimeout), RationaleReference{Digest: sha256.Sum256([]byte("text"))})
	if err != nil || string(text) != "text" {
		t.Fatalf("GetRationale returned %q, %v", text, err)
	}
}

// Release 0.4 signed a text before its dispersal, so the check of a departure must not take it for durable.
func TestRationaleIsDurableOnlyIfMoreThanFValidatorsServeItAsSuch(t *testing.T) {
	t.Parallel()
	answerWith := func(awaitsDispersal bool) behavior {
		return func(context.Context, any, func() (any, error)) (any, error) {
			return &pb.GetRationaleResponse{Text: []byte("text"), AwaitsDispersal: awaitsDispersal}, nil
		}
	}
	for _, isQueued := range []bool{true, false} {
		c, _ := startCluster(t, newMockLog(), answerWith(false), answerWith(false), answerWith(isQueued), answerHonestly, answerHonestly)
		if isDurable, err := c.confirmDurability(newContext(t, testTimeout), RationaleReference{Digest: sha256.Sum256([]byte("text"))}); isDurable == isQueued || (err != nil) != isQueued {
			t.Errorf("confirmDurability returned %t and error %v with isQueued = %t", isDurable, err, isQueued)
		}
	}
}

func TestReadLogIncludesTheEntriesThatTheClientHasVerified(t *testing.T) {
	t.Parallel()
	var validators []*mockValidator
	for _, log := range append(slices.Repeat([]*mockLog{newMockLog("a")}, 4), newMockLog("a", "b")) {
		validators = append(validators, &mockValidator{log: log, behavior: answerHonestly})
	}
	c, entryCount := startValidators(t, validators...), 0
	require.Value(c.verifyCertificate(validators[4].log.buildReceipt(1)))
	for decision, err := range c.ReadLog(newContext(t, testTimeout), 0) {
		require.Value(decision, err)
		entryCount++
	}
	if entryCount != 2 {
		t.Errorf("read %d entries, expected 2", entryCount)
	}
}
