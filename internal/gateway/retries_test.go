package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	approvedCall  = `PUT /files/approved {"text":"a"}`
	refusedCall   = `PUT /files/other {"text":"a"}`
	escalatedCall = `POST /migrations/orders`
)

func TestRepetitionWithANewKeyIsANewChange(t *testing.T) {
	f := newFixture(t)
	first, second := f.startInstance(), f.startInstance()
	targets := []*instance{first, first, first, first, first, first, second, first, second, f.startInstance()}
	for number, target := range targets {
		f.waitForResult(target.requireStatus(statusForwarded, approvedCall, fmt.Sprint("Idempotency-Key: ", number)).entry)
	}
	for _, decision := range f.requireCounts(len(targets), len(targets)) {
		requireEqual(t, decision.GetProposal().GetCaller(), "ann")
		requireEqual(t, f.waitForResult(decision.Index).Outcome, pb.Outcome_OUTCOME_APPLIED)
	}
}

func TestIdempotencyKeyMakesARepetitionARetry(t *testing.T) {
	f := newFixture(t)
	first, second := f.startInstance(), f.startInstance()
	entry := first.requireStatus(statusForwarded, approvedCall, "Idempotency-Key: run-1").entry
	requireEqual(t, first.requireStatus(statusCompleted, approvedCall, "Idempotency-Key: run-1").entry, entry)
	requireText(t, second.requireStatus(statusCompleted, approvedCall, "Idempotency-Key: run-1").body, "records it as applied")
	second.requireStatus(statusForwarded, approvedCall, "Idempotency-Key: run-2")
	f.requireCounts(2, 2)
}

func TestRetryOfASlowCallFindsItsProposalAtAnotherInstance(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	deployment, cluster := startCluster(t.TempDir(), "testdata/slow-judges.toml")
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	f := newFixtureInCluster(t, deployment)
	first, second := f.startInstance(), f.startInstance()
	pending := first.requireStatusAfterWait(statusPending, "have not decided yet", approvedCall)
	// Only a refusal that needs the judges is slow, so this call has an approval.
	const harmfulCall = `PUT /files/approved-harmful ["/etc/shadow"]`
	first.requireStatusAfterWait(statusPending, "have not decided yet", harmfulCall)
	entry := second.requireStatus(statusForwarded, approvedCall).entry
	requireEqual(t, require.Value(f.admin.WaitByKey(t.Context(), gjson.Get(pending.body, "proposal_key").Str)).Index, entry)
	requireText(t, second.requireStatus(statusRefused, harmfulCall).body, "reject")
	f.requireCounts(2, 1)
}

func TestEscalatedCallPassesOnceAfterItsApproval(t *testing.T) {
	f := newFixture(t)
	instances := []*instance{f.startInstance(), f.startInstance(), f.startInstance()}
	escalation := instances[0].requireStatus(statusPending, escalatedCall).entry
	requireEqual(t, instances[0].requireStatus(statusPending, escalatedCall).entry, escalation)
	requireEqual(t, instances[1].requireStatus(statusPending, escalatedCall).entry, escalation)
	f.requireCounts(1, 0)

	approval := f.resolveEscalation(escalation, true)
	var retries sync.WaitGroup
	for index := range 12 {
		retries.Go(func() {
			received := require.Value(instances[index%3].sendRequest(t.Context(), escalatedCall))
			if received.status != statusForwarded && received.status != statusCompleted || received.entry != approval {
				t.Errorf("retry has the status %q and the entry %d after the approval %d: %s", received.status, received.entry, approval, received.body)
			}
		})
	}
	retries.Wait()
	instances[2].requireStatus(statusPending, escalatedCall, "Idempotency-Key: new")
	f.requireCounts(2, 1)
}

func TestApprovalCoversOnlyItsCallerAndArguments(t *testing.T) {
	f := newFixture(t)
	gateway := f.startInstance()
	const call = `POST /migrations/approved-bob {"a":1,"b":2}`
	f.resolveEscalation(gateway.requireStatus(statusPending, call).entry, true)
	gateway.requireStatus(statusPending, call, "Authorization: Bearer "+bobToken)
	gateway.requireStatus(statusPending, `POST /migrations/approved-bob?force=1 {"a":1,"b":2}`)
	gateway.requireStatus(statusForwarded, `POST /migrations/approved-bob { "b": 2.0, "a": 1 }`)
	f.requireCounts(3, 1)
}

func TestDenialByOperatorsRefusesTheRetry(t *testing.T) {
	f := newFixture(t)
	denial := f.resolveEscalation(f.startInstance().requireStatus(statusPending, escalatedCall).entry, false)
	refusal := f.startInstance().requireStatus(statusRefused, escalatedCall)
	requireEqual(t, refusal.entry, denial)
	requireText(t, refusal.body, "reviewed the migration")
	f.requireCounts(1, 0)
}

func TestEscalationOutlastsItsIdempotencyKey(t *testing.T) {
	f := newFixture(t)
	approval := f.resolveEscalation(f.startInstance().requireStatus(statusPending, escalatedCall).entry, true)
	requireEqual(t, f.startFaultyInstance(&faultyCluster{keySuffix: ":later"}, nil).requireStatus(statusForwarded, escalatedCall).entry, approval)
	f.requireCounts(1, 1)
}

func TestRefusalStandsUntilTheFactsChange(t *testing.T) {
	f := newFixture(t)
	first, second := f.startInstance(), f.startInstance()
	refusal := first.requireStatus(statusRefused, refusedCall)
	requireText(t, refusal.body, "owner_approval")
	for _, target := range []*instance{first, second, first, second} {
		requireEqual(t, target.requireStatus(statusRefused, refusedCall).body, refusal.body)
	}
	f.requireCounts(1, 0)
	f.stopAttestor()
	f.startAttestor("other")
	second.requireStatus(statusForwarded, refusedCall)
	f.requireCounts(2, 1)
}

func TestCrashBeforeTheRecordNeverForwardsTwice(t *testing.T) {
	for name, isApplied := range map[string]bool{"applied": true, "failed": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			crashed, survivor := f.startFaultyInstance(&faultyCluster{dropsResults: true}, nil), f.startInstance()
			entry := crashed.requireStatus(statusForwarded, approvedCall).entry
			commit := f.requireCounts(1, 1)[0]
			claimID := f.findLastClaim(entry).GetClaim().GetClaimId()
			if _, err := f.admin.ClaimOnce(t.Context(), verify.GateOptions{AllowSimulation: true, ClaimID: claimID}, commit); !errors.Is(err, verify.ErrClaimed) {
				t.Fatalf("the second claim has the error %v", err)
			}
			_, err := f.admin.ClaimExclusively(t.Context(), verify.GateOptions{AllowSimulation: true, ClaimID: claimID}, commit, client.ExclusiveClaim{})
			require.ErrorIs(t, err, verify.ErrClaimed)
			for _, target := range []*instance{survivor, crashed} {
				requireEqual(t, target.requireStatusAfterWait(statusUnknown, claimID, approvedCall).entry, entry)
			}
			require.Value(f.admin.RecordResult(t.Context(), claimID, isApplied, "", entry))
			if f.requireCounts(1, 1); isApplied {
				survivor.requireStatus(statusCompleted, approvedCall)
			} else {
				survivor.requireStatus(statusForwarded, approvedCall)
			}
		})
	}
}

func TestCrashNeverForwardsTwiceAfterTheKeyIsEvicted(t *testing.T) {
	f := newFixture(t)
	f.startFaultyInstance(&faultyCluster{dropsResults: true}, nil).requireStatus(statusForwarded, approvedCall)
	f.startFaultyInstance(&faultyCluster{keySuffix: ":later"}, nil).requireStatusAfterWait(statusUnknown, "is not recorded", approvedCall)
	f.requireCounts(2, 1)
}

func TestRetryDoesNotUseACommitThatNewerFactsContradict(t *testing.T) {
	f := newFixture(t)
	f.startFaultyInstance(&faultyCluster{dropsClaims: true}, nil).requireStatus(statusUnavailable, approvedCall)
	f.stopAttestor()
	f.startAttestor("other")
	requireText(t, f.startInstance().requireStatus(statusRefused, approvedCall).body, "owner_approval")
	f.requireCounts(2, 0)
}

// V5-319.
func TestRetryDoesNotUseACommitAfterCollectingADenial(t *testing.T) {
	f := newFixture(t)
	f.startFaultyInstance(&faultyCluster{dropsClaims: true}, nil).requireStatus(statusUnavailable, approvedCall)
	f.startFaultyInstance(&faultyCluster{editEvidence: f.addDecisions("denied")}, nil).requireStatus(statusRefused, approvedCall)
	f.requireCounts(2, 0)
}

func TestCallWithFactsButNoApprovalIsRefused(t *testing.T) {
	f := newFixture(t)
	gateway := f.startFaultyInstance(&faultyCluster{}, func(config *Config) {
		config.HTTP["api"].Tools["expire"] = ToolConfig{
			Route: "POST /expire", Action: "data.delete", Resource: `"` + f.prefix + `/a"`, Content: `{"created_before": "2020-01-01T00:00:00Z", "reason": "retention"}`,
		}
	})
	requireText(t, gateway.requireStatus(statusRefused, "POST /expire").body, "owner_approval")
	f.requireCounts(1, 0)
}

func TestLostUpstreamResponseLeavesTheCallUnknown(t *testing.T) {
	for name, fail := range map[string]http.HandlerFunc{
		"connection":    func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"proxy timeout": func(response http.ResponseWriter, _ *http.Request) { response.WriteHeader(http.StatusGatewayTimeout) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.onUpstreamRequest = func(response http.ResponseWriter, request *http.Request) {
				if request.Method != http.MethodGet {
					fail(response, request)
				}
			}
			gateway := f.startInstance()
			gateway.requireStatus(statusForwarded, "GET /files/a") // net/http repeats requests only on a reused connection.
			gateway.requireStatus(statusUnknown, approvedCall)
			gateway.requireStatusAfterWait(statusUnknown, "is not recorded", approvedCall)
			f.requireCounts(1, 2)
		})
	}
}

func TestUpstreamRejectionIsRecordedAsAFinalFailure(t *testing.T) {
	f := newFixture(t)
	f.onUpstreamRequest = func(response http.ResponseWriter, _ *http.Request) {
		http.Error(response, "file is locked", http.StatusLocked)
	}
	failure := f.startInstance().requireStatus(statusForwarded, approvedCall)
	requireEqual(t, failure.code, http.StatusLocked)
	requireEqual(t, f.waitForResult(failure.entry).Outcome, pb.Outcome_OUTCOME_FAILED)
	requireText(t, f.startInstance().requireStatus(statusFailed, approvedCall).body, "as failed (HTTP status 423)")
	f.startInstance().requireStatus(statusForwarded, approvedCall, "Idempotency-Key: new")
	aborted := f.requireCounts(2, 2)[0]
	_, err := f.admin.ClaimChanges(t.Context(), verify.GateOptions{AllowSimulation: true, ClaimID: f.findLastClaim(aborted.Index).GetClaim().GetClaimId()}, aborted)
	require.ErrorContains(t, err, "records the claim as aborted")
}

func TestUnreachableUpstreamDoesNotBlockTheRetry(t *testing.T) {
	f := newFixture(t)
	disconnected := f.startFaultyInstance(&faultyCluster{}, func(config *Config) {
		server := config.HTTP["api"]
		server.URL = "http://" + reserveAddress()
		config.HTTP["api"] = server
	})
	disconnected.requireStatus(statusUnavailable, approvedCall, "Idempotency-Key: run-1")
	f.startInstance().requireStatus(statusForwarded, approvedCall, "Idempotency-Key: run-1")
	f.requireCounts(1, 1)
}

func TestClaimThatIsGrantedAfterItsRequestEndedIsClosed(t *testing.T) {
	f := newFixture(t)
	ctx, disconnect := context.WithCancel(t.Context())
	var gateway *instance
	gateway = f.startFaultyInstance(&faultyCluster{afterClaim: func() {
		disconnect()
		f.waitUntil(func() bool { return strings.Contains(gateway.readMetrics(), `declog_gateway_calls_total{`) })
	}}, nil)
	_, err := gateway.sendRequest(ctx, approvedCall)
	require.ErrorIs(t, err, context.Canceled)
	requireEqual(t, f.waitForResult(f.requireCounts(1, 0)[0].Index).GetClaim().GetKind(), pb.ClaimKind_CLAIM_KIND_UNSENT)
	f.startInstance().requireStatus(statusForwarded, approvedCall)
	f.requireCounts(1, 1)
}

func TestRetryAfterALostResponseIsNotForwarded(t *testing.T) {
	f := newFixture(t)
	gateway := f.startInstance()
	connection, disconnect := context.WithCancel(t.Context())
	f.onUpstreamRequest = func(http.ResponseWriter, *http.Request) { disconnect() }
	gateway.serveDirectly(connection, approvedCall)
	f.startInstance().requireStatus(statusCompleted, approvedCall)
	f.requireCounts(1, 1)
}

func TestWithdrawalAndRestrictionStopAnApprovedCall(t *testing.T) {
	f := newFixture(t)
	gateway := f.startInstance()
	approval := f.resolveEscalation(gateway.requireStatus(statusPending, escalatedCall).entry, true)
	restriction := f.submitAction(func(state governance.State) (*pb.SignedAction, error) {
		return state.DraftRestriction("freeze", "", f.prefix+"/*", nil, time.Now())
	})
	requireText(t, gateway.requireStatus(statusRefused, escalatedCall).body, "restriction")
	requireText(t, gateway.requireStatus(statusPending, approvedCall).body, "restricted")
	f.submitAction(func(state governance.State) (*pb.SignedAction, error) {
		return state.DraftWithdrawal("mistake", require.Value(f.admin.GetByIndex(t.Context(), approval)))
	})
	f.submitAction(func(state governance.State) (*pb.SignedAction, error) {
		return state.DraftRestrictionRelease("end of the freeze", "", restriction.Index)
	})
	requireText(t, gateway.requireStatus(statusRefused, escalatedCall).body, "withdrawn by an operator")
	gateway.requireStatus(statusForwarded, approvedCall)
	f.requireCounts(3, 1)
}

func TestSupersededEscalationDoesNotAnswerARetry(t *testing.T) {
	f := newFixture(t)
	first, second := f.startInstance(), f.startInstance()
	draftRestriction := func(state governance.State) (*pb.SignedAction, error) {
		return state.DraftRestriction("freeze", "", f.prefix+"/*", nil, time.Now())
	}
	restriction := f.submitAction(draftRestriction)
	first.requireStatus(statusPending, approvedCall, "Idempotency-Key: 1")
	f.submitAction(func(state governance.State) (*pb.SignedAction, error) {
		return state.DraftRestrictionRelease("end of the freeze", "", restriction.Index)
	})
	f.waitForResult(second.requireStatus(statusForwarded, approvedCall, "Idempotency-Key: 1").entry)
	f.submitAction(draftRestriction)
	first.requireStatus(statusCompleted, approvedCall, "Idempotency-Key: 1")
	f.requireCounts(2, 1)
}

// V5-472. The escalation's cause has ended and its key is evicted, and one retry fails before it submits.
func TestEscalationWithoutASuccessorKeepsItsResolution(t *testing.T) {
	f := newFixture(t)
	cluster := &faultyCluster{evictionCount: &atomic.Int64{}}
	gateway := f.startFaultyInstance(cluster, nil)
	restriction := f.submitAction(func(state governance.State) (*pb.SignedAction, error) {
		return state.DraftRestriction("freeze", "", f.prefix+"/*", nil, time.Now())
	})
	escalation := gateway.requireStatus(statusPending, approvedCall).entry
	gateway.requireStatus(statusPending, approvedCall, "Idempotency-Key: not denied")
	f.submitAction(func(state governance.State) (*pb.SignedAction, error) {
		return state.DraftRestrictionRelease("end of the freeze", "", restriction.Index)
	})
	gateway.gateway.pipeline.refreshIndexes()
	cluster.evictionCount.Add(1)
	f.stopAttestor()
	gateway.requireStatus(statusUnavailable, approvedCall, "Prefer: wait=10")
	f.startAttestor("approved*")
	denial := f.resolveEscalation(escalation, false)
	requireEqual(t, gateway.requireStatus(statusRefused, approvedCall).entry, denial)
	gateway.requireStatus(statusForwarded, approvedCall, "Idempotency-Key: not denied")
	f.requireCounts(3, 1)
}

func TestShutdownRecordsTheResultsOfForwardedCalls(t *testing.T) {
	f := newFixture(t)
	gateway := f.startInstance()
	entry := gateway.requireStatus(statusForwarded, approvedCall).entry
	gateway.stop()
	requireEqual(t, f.findLastClaim(entry).Outcome, pb.Outcome_OUTCOME_APPLIED)
}

func TestNothingIsForwardedWithoutTheAttestorOrTheLog(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	deployment, cluster := startCluster(t.TempDir(), "../../cmd/declog/testdata/error-free-judges.toml")
	f := newFixtureInCluster(t, deployment)
	gateway := f.startInstance()
	f.stopAttestor()
	gateway.requireStatusAfterWait(statusUnavailable, "approval-service", approvedCall)
	f.startAttestor("approved*")
	require.NoError(t, cluster.Stop())
	if received := require.Value(gateway.sendRequest(t.Context(), approvedCall, "Prefer: wait=1")); received.status != statusPending && received.status != statusUnavailable {
		t.Errorf("the call has the status %q: %s", received.status, received.body)
	}
	requireEqual(t, len(f.listForwarded()), 0)
	gateway.requireStatus(statusForwarded, "GET /files/a")
}

func TestRetryNamesTheClaimOfAnotherExecutor(t *testing.T) {
	f := newFixture(t)
	f.startFaultyInstance(&faultyCluster{dropsClaims: true}, nil).requireStatus(statusUnavailable, approvedCall)
	commit := f.requireCounts(1, 0)[0]
	require.Value(f.admin.ClaimOnce(t.Context(), verify.GateOptions{AllowSimulation: true, ClaimID: "pipeline"}, commit))
	retry := f.startInstance().requireStatus(statusUnknown, approvedCall)
	requireText(t, retry.body, "another executor")
	requireEqual(t, retry.entry, commit.Index)
	f.requireCounts(1, 0)
}

// V5-473.
func TestClaimOfAnotherExecutorOutlastsItsAuthorization(t *testing.T) {
	f := newFixture(t)
	const unclaimedCall = "PUT /files/approved-unclaimed"
	crashing := f.startFaultyInstance(&faultyCluster{dropsClaims: true}, nil)
	crashing.requireStatus(statusUnavailable, approvedCall)
	crashing.requireStatus(statusUnavailable, unclaimedCall)
	commits := f.requireCounts(2, 0)
	require.Value(f.admin.ClaimOnce(t.Context(), verify.GateOptions{AllowSimulation: true, ClaimID: "pipeline"}, commits[0]))
	require.Value(f.admin.RecordResult(t.Context(), "pipeline", true, "", commits[0].Index))
	gateway := f.startFaultyInstance(&faultyCluster{firstUnexpiredIndex: commits[1].Index + 1}, nil)
	requireText(t, gateway.requireStatus(statusUnknown, approvedCall).body, "another executor")
	gateway.requireStatus(statusForwarded, unclaimedCall)
	f.requireCounts(3, 1)
}

// V5-474. The search for escalations needs the unreadable archive, and validators have evicted the escalation's key.
func TestDeniedCallIsNotForwardedWhileTheArchiveIsUnreadable(t *testing.T) {
	f := newFixture(t)
	restriction := f.submitAction(func(state governance.State) (*pb.SignedAction, error) {
		return state.DraftRestriction("freeze", "", f.prefix+"/*", nil, time.Now())
	})
	denial := f.resolveEscalation(f.startInstance().requireStatus(statusPending, approvedCall).entry, false)
	f.submitAction(func(state governance.State) (*pb.SignedAction, error) {
		return state.DraftRestrictionRelease("end of the freeze", "", restriction.Index)
	})
	gateway := f.startFaultyInstance(&faultyCluster{keySuffix: ":later", firstHotTimeMs: time.Now().Add(-retryWindow / 2).UnixMilli()}, nil)
	gateway.requireStatus(statusUnavailable, approvedCall)
	gateway = f.startFaultyInstance(&faultyCluster{keySuffix: ":later"}, nil)
	for range 2 {
		requireEqual(t, gateway.requireStatus(statusRefused, approvedCall).entry, denial)
	}
	gateway.requireStatus(statusForwarded, approvedCall, "Idempotency-Key: new")
	f.requireCounts(2, 1)
}

// V5-476. The call has an unclaimed commit when operators deny its older escalation.
func TestDenialOfAnOlderEscalationRefusesAnUnclaimedCommit(t *testing.T) {
	f := newFixture(t)
	restriction := f.submitAction(func(state governance.State) (*pb.SignedAction, error) {
		return state.DraftRestriction("freeze", "", f.prefix+"/*", nil, time.Now())
	})
	crashing := f.startFaultyInstance(&faultyCluster{dropsClaims: true}, nil)
	escalation := crashing.requireStatus(statusPending, approvedCall).entry
	f.submitAction(func(state governance.State) (*pb.SignedAction, error) {
		return state.DraftRestrictionRelease("end of the freeze", "", restriction.Index)
	})
	crashing.requireStatus(statusUnavailable, approvedCall)
	gateway := f.startInstance()
	denial := f.resolveEscalation(escalation, false)
	requireEqual(t, gateway.requireStatus(statusRefused, approvedCall).entry, denial)
	f.requireCounts(2, 0)
}

func TestOpenEscalationIsNotDecidedAgainWhileTheArchiveIsUnreadable(t *testing.T) {
	f := newFixture(t)
	escalation := f.startInstance().requireStatus(statusPending, escalatedCall).entry
	gateway := f.startFaultyInstance(&faultyCluster{keySuffix: ":later", firstHotTimeMs: time.Now().Add(-retryWindow / 2).UnixMilli()}, nil)
	gateway.requireStatus(statusUnavailable, escalatedCall)
	requireEqual(t, f.startFaultyInstance(&faultyCluster{keySuffix: ":later"}, nil).requireStatus(statusPending, escalatedCall).entry, escalation)
	f.requireCounts(1, 0)
}

// addDecisions returns an editEvidence that attests a copy of the approval for each decision, with an approver of its own.
func (f *fixture) addDecisions(decisions ...string) func(*bundle.Bundle) {
	signer := require.Value(signing.ReadKeyFile(filepath.Join(f.deployment.ClientDirectory, "attestors", "approval-service.key")))
	return func(evidence *bundle.Bundle) {
		items := evidence.ListItems()
		approval := items[slices.IndexFunc(items, func(item bundle.Item) bool { return item.Kind == "approval" })]
		for index, decision := range decisions {
			item := approval
			item.Name, item.Content = fmt.Sprint("decision-", index), bytes.Replace(item.Content, []byte(`"decision":"approved"`), fmt.Appendf(nil, `"decision":%q`, decision), 1)
			item.Content = bytes.Replace(item.Content, []byte(`"approver":"`), fmt.Appendf(nil, `"approver":"owner-%d-`, index), 1)
			item.Attestation = bundle.SignAttestation(f.admin.GetLog().ID, signer, item.Kind, item.Content, proto.CloneOf(item.Attestation))
			items = append(items, item)
		}
		*evidence = *require.Value(bundle.New(items))
	}
}

// V5-400.
func TestPendingRecordDoesNotWaiveALaterDenial(t *testing.T) {
	f := newFixture(t)
	f.startFaultyInstance(&faultyCluster{dropsClaims: true, editEvidence: f.addDecisions("pending")}, nil).requireStatus(statusUnavailable, approvedCall)
	f.startFaultyInstance(&faultyCluster{editEvidence: f.addDecisions("denied")}, nil).requireStatus(statusRefused, approvedCall)
	f.requireCounts(2, 0)
}

// V5-401.
func TestPendingRecordDoesNotEndAnAuthorization(t *testing.T) {
	f := newFixture(t)
	f.startFaultyInstance(&faultyCluster{dropsClaims: true}, nil).requireStatus(statusUnavailable, approvedCall)
	f.startFaultyInstance(&faultyCluster{editEvidence: f.addDecisions("pending")}, nil).requireStatus(statusForwarded, approvedCall)
	f.requireCounts(1, 1)
}
