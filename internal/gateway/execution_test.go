package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

func (f *fixture) withdrawEntry(index uint64) {
	f.submitAction(func(state governance.State) (*pb.SignedAction, error) {
		return state.DraftWithdrawal("mistake", require.Value(f.admin.WaitByIndex(f.t.Context(), index)))
	})
}

func TestWriteNeedsAnIdempotencyKey(t *testing.T) {
	f := newFixture(t)
	gateway := f.startInstance()
	requireText(t, gateway.requireStatus(statusInvalid, approvedCall, "Idempotency-Key").body, "needs the header Idempotency-Key")
	gateway.requireStatus(statusForwarded, "GET /files/a", "Idempotency-Key")
	f.requireCounts(0, 1)
}

func TestEqualMCPCallWithoutAKeyIsARetry(t *testing.T) {
	f := newMCPFixture(t, "")
	f.requireToolStatus(statusForwarded, "write", "approved", nil)
	requireText(t, f.requireToolStatus(statusCompleted, "write", "approved", nil), "give it an idempotency key")
	f.requireToolStatus(statusForwarded, "write", "approved", mcp.Meta{metaIdempotencyKey: "1"})
	f.requireCounts(2, 2)
}

// L10.
func TestEqualCallIsARetryAtAnyAge(t *testing.T) {
	t.Parallel()
	const resultTimeMs = 1000 // The local clock is decades ahead.
	result := &verify.Decision{Entry: &pb.Entry{LedgerTimeMs: resultTimeMs, Claim: &pb.ClaimRecord{Claim: &pb.Claim{Kind: pb.ClaimKind_CLAIM_KIND_APPLIED}}}}
	for _, age := range []time.Duration{0, 6 * time.Minute, 365 * 24 * time.Hour} {
		e := &exchange{origin: origin{arrivedAt: time.Now()}, call: &call{}, ledgerTimeMs: resultTimeMs + age.Milliseconds()}
		requireEqual(t, e.getAge(result), age)
		requireEqual(t, e.isRetryOf(result), true)
		e.call.idempotencyKey = "1"
		requireEqual(t, e.isRetryOf(result), true)
	}
}

func TestMCPClientRepeatsACallWithTheKeyArgument(t *testing.T) {
	f := newMCPFixture(t, "")
	for _, tool := range require.Value(f.session.ListTools(t.Context(), nil)).Tools {
		requireEqual(t, strings.Contains(fmt.Sprint(tool.InputSchema), "declog_idempotency_key"), tool.Name == "write")
	}
	f.requireToolStatus(statusForwarded, "write", "approved", nil)
	for _, step := range []struct {
		key      any
		expected status
	}{{nil, statusCompleted}, {"", statusCompleted}, {1, statusInvalid}, {"1", statusForwarded}, {"1", statusCompleted}} {
		result := require.Value(f.session.CallTool(t.Context(), &mcp.CallToolParams{Name: "write", Arguments: map[string]any{"name": "approved", "declog_idempotency_key": step.key}}))
		requireEqual(t, result.Meta[metaStatus], any(string(step.expected)))
	}
	f.requireCounts(2, 2)
	requireEqual(t, f.listForwarded()[1], f.listForwarded()[0])
}

func TestPausedInstanceDoesNotExecuteTheCallAgain(t *testing.T) {
	f := newFixture(t)
	other, executed := f.startInstance(), sync.Once{}
	paused := f.startFaultyInstance(&faultyCluster{injectFault: func(kind pb.ClaimKind, isAfter bool) error {
		if kind == pb.ClaimKind_CLAIM_KIND_ACQUIRE && !isAfter {
			executed.Do(func() { f.withdrawEntry(other.requireStatus(statusForwarded, approvedCall).entry) })
		}
		return nil
	}}, nil)
	paused.requireStatus(statusCompleted, approvedCall)
	f.requireCounts(1, 1)
}

func TestEvictedCallIsExecutedOnceWhateverItsEvidence(t *testing.T) {
	f := newFixture(t)
	f.startInstance().requireStatus(statusForwarded, approvedCall)
	f.startFaultyInstance(&faultyCluster{keySuffix: ":approved"}, nil).requireStatus(statusCompleted, approvedCall)
	f.stopAttestor()
	f.startInstance().requireStatus(statusCompleted, approvedCall)
	f.startAttestor("other")
	f.startFaultyInstance(&faultyCluster{keySuffix: ":refused"}, nil).requireStatus(statusCompleted, approvedCall)
	f.requireCounts(3, 1)
}

func TestNegativeAnswerNeedsTheStateOfTheCall(t *testing.T) {
	f := newFixture(t)
	gateway := f.startFaultyInstance(&faultyCluster{injectFault: func(kind pb.ClaimKind, _ bool) error {
		if kind == pb.ClaimKind_CLAIM_KIND_QUERY {
			return context.DeadlineExceeded
		}
		return nil
	}}, nil)
	gateway.requireStatus(statusUnavailable, refusedCall)
	gateway.requireStatus(statusUnavailable, escalatedCall)
	gateway.requireStatus(statusForwarded, approvedCall)
}

func TestNeitherOtherFactsNorAnEvictionEndAWithdrawal(t *testing.T) {
	f := newFixture(t)
	f.startFaultyInstance(&faultyCluster{dropsClaims: true}, nil).requireStatus(statusUnavailable, approvedCall)
	f.withdrawEntry(f.requireCounts(1, 0)[0].Index)
	gateway := f.startInstance()
	for _, pattern := range []string{"other", "approved*"} {
		f.stopAttestor()
		f.startAttestor(pattern)
		requireText(t, gateway.requireStatus(statusRefused, approvedCall).body, "withdrawn by an operator")
	}
	requireText(t, f.startFaultyInstance(&faultyCluster{keySuffix: ":later"}, nil).requireStatus(statusRefused, approvedCall).body, "withdrawn by an operator")
	f.requireCounts(1, 0)
}

// V5-241. The instance starts before the withdrawal, and its periodic search comes after the retry.
func TestRunningInstanceFindsTheWithdrawalOfAnEvictedCall(t *testing.T) {
	f := newFixture(t)
	gateway := f.startFaultyInstance(&faultyCluster{keySuffix: ":later"}, nil)
	f.startFaultyInstance(&faultyCluster{dropsClaims: true}, nil).requireStatus(statusUnavailable, approvedCall)
	withdrawn := f.requireCounts(1, 0)[0].Index
	f.withdrawEntry(withdrawn)
	for range 2 {
		refusal := gateway.requireStatus(statusRefused, approvedCall)
		requireText(t, refusal.body, "withdrawn by an operator")
		requireEqual(t, refusal.entry, withdrawn)
	}
	f.requireCounts(2, 0)
	gateway.requireStatus(statusForwarded, approvedCall, "Idempotency-Key: new")
}

func TestNothingIsForwardedWhileWithdrawalsCannotBeSearched(t *testing.T) {
	f := newFixture(t)
	cluster := &faultyCluster{}
	cluster.failsSearches.Store(true)
	gateway := f.startFaultyInstance(cluster, nil)
	requireText(t, gateway.requireStatus(statusUnavailable, approvedCall).body, "search for a withdrawal")
	cluster.failsSearches.Store(false)
	gateway.requireStatus(statusForwarded, approvedCall)
	f.requireCounts(1, 1)
}

// V5-405.
func TestNewInstanceDoesNotNeedTheArchiveBeforeTheRetryWindow(t *testing.T) {
	f := newFixture(t)
	f.startFaultyInstance(&faultyCluster{firstHotTimeMs: time.Now().Add(-retryWindow - time.Hour).UnixMilli()}, nil).requireStatus(statusForwarded, approvedCall)
}

func TestNewInstanceDoesNotNeedTheArchiveWithinTheExecutionWindow(t *testing.T) {
	f := newFixture(t)
	gateway := f.startFaultyInstance(&faultyCluster{firstHotTimeMs: time.Now().Add(-time.Minute).UnixMilli()}, nil)
	var err error
	if response := require.Value(gateway.sendRequest(t.Context(), approvedCall)); response.status != statusForwarded {
		err = fmt.Errorf("a new call has the status %s: %s", response.status, response.body)
	}
	knownbug.ExpectFailure(t, "V5-405", err, "search for a withdrawal")
}

func TestUnsentCallKeepsItsApproval(t *testing.T) {
	f := newFixture(t)
	gateway := f.startInstance()
	approval := f.resolveEscalation(gateway.requireStatus(statusPending, escalatedCall).entry, true)
	f.startFaultyInstance(&faultyCluster{}, func(config *Config) {
		server := config.HTTP["api"]
		server.URL = "http://" + reserveAddress()
		config.HTTP["api"] = server
	}).requireStatus(statusUnavailable, escalatedCall)
	requireEqual(t, gateway.requireStatus(statusForwarded, escalatedCall).entry, approval)
	gateway.requireStatus(statusCompleted, escalatedCall)
	f.requireCounts(1, 1)
}

func TestResultNeedsAStatusThatProvesIt(t *testing.T) {
	f := newFixture(t)
	f.onUpstreamRequest = func(response http.ResponseWriter, request *http.Request) {
		response.WriteHeader(require.Value(strconv.Atoi(path.Base(request.URL.Path))))
	}
	codes := map[pb.Outcome][]int{
		pb.Outcome_OUTCOME_APPLIED: {200, 201, 204, 303}, pb.Outcome_OUTCOME_UNCONFIRMED: {202, 207},
		pb.Outcome_OUTCOME_FAILED: {400, 404, 429}, pb.Outcome_OUTCOME_CLAIMED: {302, 307, 408, 499, 500, 503},
	}
	gateway, entries := f.startInstance(), map[int]uint64{}
	for _, group := range codes {
		for _, code := range group {
			received := gateway.requireStatus(statusForwarded, fmt.Sprint("PUT /files/approved/", code))
			requireEqual(t, received.code, code)
			entries[code] = received.entry
		}
	}
	gateway.stop()
	for expected, group := range codes {
		for _, code := range group {
			if outcome := f.findLastClaim(entries[code]).Outcome; outcome != expected {
				t.Errorf("the status %d gives %v, expected %v", code, outcome, expected)
			}
		}
	}

	gateway = f.startInstance()
	const acceptedCall, failedCall = "PUT /files/approved/202", "PUT /files/approved/503"
	claimID := gjson.Get(gateway.requireStatus(statusCompleted, acceptedCall).body, "claim_id").Str
	dependent := require.Value(gateway.sendRequest(t.Context(), acceptedCall, "Idempotency-Key: new", "Prefer: wait=1"))
	requireEqual(t, dependent.status == statusPending || dependent.status == statusUnavailable, true)
	require.Value(f.admin.RecordExclusiveResult(t.Context(), claimID, true, ""))
	gateway.requireStatus(statusForwarded, acceptedCall, "Idempotency-Key: new")

	claimID = gjson.Get(gateway.requireStatusAfterWait(statusUnknown, "is not recorded", failedCall).body, "claim_id").Str
	require.Value(f.admin.RecordExclusiveResult(t.Context(), claimID, false, ""))
	gateway.requireStatus(statusForwarded, failedCall)
}

func TestToolErrorIsNoProofOfAFailure(t *testing.T) {
	t.Parallel()
	for expected, response := range map[pb.ClaimKind]toolResponse{
		pb.ClaimKind_CLAIM_KIND_APPLIED:     {result: &mcp.CallToolResult{}},
		pb.ClaimKind_CLAIM_KIND_ENDED:       {result: &mcp.CallToolResult{IsError: true}},
		pb.ClaimKind_CLAIM_KIND_UNSPECIFIED: {protocolError: &jsonrpc.Error{Code: jsonrpc.CodeInternalError}},
	} {
		requireEqual(t, classifyToolResponse(response).kind, expected)
	}
	for _, code := range []int64{jsonrpc.CodeParseError, jsonrpc.CodeInvalidRequest, jsonrpc.CodeMethodNotFound, jsonrpc.CodeInvalidParams} { // V5-480.
		requireEqual(t, classifyToolResponse(toolResponse{protocolError: &jsonrpc.Error{Code: code}}).kind, pb.ClaimKind_CLAIM_KIND_UNSPECIFIED)
	}
}

func TestResultIsRecordedAfterAnOutage(t *testing.T) {
	f := newFixture(t)
	var tryCount atomic.Int64
	gateway := f.startFaultyInstance(&faultyCluster{injectFault: func(kind pb.ClaimKind, _ bool) error {
		if kind == pb.ClaimKind_CLAIM_KIND_APPLIED && tryCount.Add(1) < 4 {
			return errors.New("the log is unavailable")
		}
		return nil
	}}, nil)
	requireEqual(t, f.waitForResult(gateway.requireStatus(statusForwarded, approvedCall).entry).Outcome, pb.Outcome_OUTCOME_APPLIED)
}

// A direct call of the handler has no connection for which the server could wait, like a request whose HTTP/2 connection has closed.
func TestShutdownWaitsForARequestWithoutAConnection(t *testing.T) {
	f := newFixture(t)
	arrived := make(chan struct{})
	f.onUpstreamRequest = func(http.ResponseWriter, *http.Request) {
		close(arrived)
		time.Sleep(500 * time.Millisecond)
	}
	gateway := f.startInstance()
	var request sync.WaitGroup
	defer request.Wait()
	request.Go(func() { gateway.serveDirectly(t.Context(), approvedCall) })
	<-arrived
	gateway.stop()
	requireEqual(t, f.findLastClaim(f.requireCounts(1, 1)[0].Index).Outcome, pb.Outcome_OUTCOME_APPLIED)
}

func TestRepeatedConflictsLeaveTheCallPending(t *testing.T) {
	f := newFixture(t)
	other, number := f.startInstance(), 0
	gateway := f.startFaultyInstance(&faultyCluster{editEvidence: func(*bundle.Bundle) {
		if number++; number <= maxGenerationsPerRequest+1 {
			f.waitForResult(other.requireStatus(statusForwarded, approvedCall, fmt.Sprint("Idempotency-Key: ", number)).entry)
		}
	}}, nil)
	requireText(t, gateway.requireStatus(statusPending, approvedCall).body, "authorized nothing")
	gateway.requireStatus(statusForwarded, approvedCall)
}

// Evidence from before a result has the effect of a result that a fast clock has dated.
func TestRepeatedConflictWithOneChangeIsAwaited(t *testing.T) {
	f := newFixture(t)
	var outdated []*bundle.Bundle
	other := f.startInstance()
	gateway := f.startFaultyInstance(&faultyCluster{editEvidence: func(evidence *bundle.Bundle) {
		if outdated == nil {
			change := f.requireCounts(1, 1)[0].GetProposal().GetChange()
			for number := range maxGenerationsPerRequest {
				outdated = append(outdated, require.Value(f.admin.CollectEvidence(t.Context(), change, "ann", bundle.Item{Name: callItemName, Kind: "call", Content: fmt.Append(nil, number)})))
				time.Sleep(2 * time.Millisecond) // Each has another date.
			}
			f.waitForResult(other.requireStatus(statusForwarded, approvedCall, "Idempotency-Key: second").entry)
		}
		if len(outdated) > 0 {
			*evidence, outdated = *outdated[0], outdated[1:]
		}
	}}, nil)
	f.waitForResult(other.requireStatus(statusForwarded, approvedCall, "Idempotency-Key: first").entry)
	gateway.requireStatus(statusForwarded, approvedCall)
}

func TestAbandonedClaimWithAnEffectTimeoutIsClosed(t *testing.T) {
	for name, key := range map[string]string{"by a dependent call": "other", "by an equal call": "default"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.startFaultyInstance(&faultyCluster{dropsClaims: true}, nil).requireStatus(statusUnavailable, approvedCall)
			commit := f.requireCounts(1, 0)[0]
			admitted := &call{change: commit.GetProposal().GetChange(), idempotencyKey: "default", effectTimeout: time.Nanosecond}
			require.Value(f.admin.ClaimExclusively(t.Context(), verify.GateOptions{AllowSimulation: true, ClaimID: admitted.getClaimID()}, commit, client.ExclusiveClaim{Note: admitted.getGrantNote()}))
			gateway := f.startFaultyInstance(&faultyCluster{ledgerTimeMargin: -time.Second}, nil)
			require.Value(gateway.sendRequest(t.Context(), approvedCall, "Idempotency-Key: "+key, "Prefer: wait=20"))
			requireEqual(t, f.findLastClaim(commit.Index).Outcome, pb.Outcome_OUTCOME_UNCONFIRMED)
		})
	}
}

// V5-242. A write of any resource in the directory outdates the evidence of the last call.
func TestSeveralAbandonedClaimsOnOneKeyAreClosed(t *testing.T) {
	f := newFixture(t)
	crashed := f.startFaultyInstance(&faultyCluster{dropsClaims: true}, nil)
	for _, name := range []string{"a", "b"} {
		crashed.requireStatus(statusUnavailable, "PUT /files/approved/"+name)
	}
	commits := f.requireCounts(2, 0)
	for _, commit := range commits {
		admitted := &call{change: commit.GetProposal().GetChange(), effectTimeout: time.Nanosecond}
		require.Value(f.admin.ClaimExclusively(t.Context(), verify.GateOptions{AllowSimulation: true, ClaimID: admitted.getClaimID()}, commit, client.ExclusiveClaim{Note: admitted.getGrantNote()}))
	}
	signer := require.Value(signing.ReadKeyFile(filepath.Join(f.deployment.ClientDirectory, "attestors", "approval-service.key")))
	gateway := f.startFaultyInstance(&faultyCluster{ledgerTimeMargin: -time.Second, editEvidence: func(evidence *bundle.Bundle) {
		items := evidence.ListItems()
		for offset, item := range items {
			if item.Attestation != nil {
				item.Attestation.DependsOn = append(item.Attestation.DependsOn, f.prefix+"/approved/*")
				items[offset].Attestation = bundle.SignAttestation(f.admin.GetLog().ID, signer, item.Kind, item.Content, item.Attestation)
			}
		}
		*evidence = *require.Value(bundle.New(items))
	}}, func(config *Config) { config.Kubernetes = map[string]KubernetesConfig{"prod": {APIServer: "ann"}} })
	gateway.requireStatus(statusForwarded, "PUT /files/approved/c", "Prefer: wait=40")
	for _, commit := range commits {
		requireEqual(t, f.findLastClaim(commit.Index).Outcome, pb.Outcome_OUTCOME_UNCONFIRMED)
	}
}

// V5-240.
func TestOpenClaimIsUnknownAfterRetentionHasDeletedItsGrant(t *testing.T) {
	f := newFixture(t)
	grant := f.findLastClaim(f.startFaultyInstance(&faultyCluster{dropsResults: true}, nil).requireStatus(statusForwarded, approvedCall).entry)
	cluster := &faultyCluster{}
	gateway := f.startFaultyInstance(cluster, nil)
	cluster.firstRetainedIndex.Store(grant.Index + 1)
	gateway.requireStatusAfterWait(statusUnknown, grant.GetClaim().GetClaimId(), approvedCall)
	result := require.Value(f.admin.RecordExclusiveResult(t.Context(), grant.GetClaim().GetClaimId(), true, ""))
	requireEqual(t, result.GetClaim().GetEntryIndexes()[0], grant.GetClaim().GetEntryIndexes()[0])
	gateway.requireStatus(statusCompleted, approvedCall)
}

func TestUsedApprovalIsRefused(t *testing.T) {
	f := newFixture(t)
	var first *bundle.Bundle
	gateway := f.startFaultyInstance(&faultyCluster{editEvidence: func(evidence *bundle.Bundle) {
		if first == nil {
			first = evidence
		}
		for offset, item := range first.Manifest.GetItems() {
			if item.GetAttestation() != nil {
				evidence.Manifest.Items[offset], evidence.Contents[offset] = item, first.Contents[offset]
			}
		}
	}}, nil)
	f.waitForResult(gateway.requireStatus(statusForwarded, approvedCall).entry)
	requireText(t, gateway.requireStatus(statusRefused, approvedCall, "Idempotency-Key: new").body, "is not renewed")
	f.requireCounts(3, 1)
}

func TestParallelEqualCallsPassAfterTheAttemptLimit(t *testing.T) {
	f := newFixture(t)
	const callCount = 6
	var collected, calls sync.WaitGroup
	var collectionCount atomic.Int64
	collected.Add(callCount)
	gateway := f.startFaultyInstance(&faultyCluster{editEvidence: func(*bundle.Bundle) {
		if collectionCount.Add(1) <= callCount {
			collected.Done()
			collected.Wait()
		}
	}}, nil)
	for number := range callCount {
		calls.Go(func() {
			require.Value(gateway.sendRequest(t.Context(), approvedCall, fmt.Sprint("Idempotency-Key: ", number)))
		})
	}
	calls.Wait()
	for number := range callCount {
		received := require.Value(gateway.sendRequest(t.Context(), approvedCall, fmt.Sprint("Idempotency-Key: ", number)))
		if received.status != statusForwarded && received.status != statusCompleted {
			t.Errorf("the retry of call %d has the status %q: %s", number, received.status, received.body)
		}
	}
	requireEqual(t, len(f.listForwarded()), callCount)
}

// sendReview returns the response to the review of a widget in the cluster "prod".
func (i *instance) sendReview(operation, current, requested string) gjson.Result {
	request := httptest.NewRequest(http.MethodPost, "/kubernetes/prod", strings.NewReader(`{"apiVersion":"admission.k8s.io/v1","request":{"operation":"`+operation+`","namespace":"a",
		"kind":{"kind":"Widget"},"resource":{"group":"example.com","resource":"widgets"},"userInfo":{"username":"ann"},"oldObject":`+current+`,"object":`+requested+`}}`))
	request.Header.Set("Authorization", "Bearer "+annToken)
	recorder := httptest.NewRecorder()
	i.gateway.routes.ServeHTTP(recorder, request)
	return gjson.Get(recorder.Body.String(), "response")
}

// V5-313. The fixture's log lacks the policy deletion-step, so the step escalates.
func TestLaterStepOfADeletionNeedsADecision(t *testing.T) {
	f := newFixture(t)
	gateway := f.startFaultyInstance(&faultyCluster{}, func(config *Config) {
		config.Kubernetes = map[string]KubernetesConfig{"prod": {APIServer: "ann", RequestTimeoutSeconds: 1}}
	})
	metadata := fmt.Sprintf(`{"metadata":{"name":%q,"uid":"1","deletionTimestamp":"t"`, path.Base(f.prefix))
	removeFinalizer := func() gjson.Result {
		return gateway.sendReview("UPDATE", metadata+`,"finalizers":["a"]}}`, metadata+"}}")
	}
	pending := removeFinalizer()
	requireEqual(t, pending.Get("allowed").Bool(), false)
	var escalation uint64
	require.Value(fmt.Sscanf(pending.Get("status.message").Str, "declog: pending (entry %d)", &escalation))
	requireEqual(t, require.Value(f.admin.WaitByIndex(t.Context(), escalation)).GetProposal().GetChange().GetAction(), "kubernetes.finalize")
	approval := f.resolveEscalation(escalation, true)
	requireEqual(t, removeFinalizer().Get("auditAnnotations.entry").Uint(), approval)
}

func TestAdmissionKeepsItsClaimOpenForTheRequestTimeout(t *testing.T) {
	f := newFixture(t)
	const requestTimeout = 5 * time.Second
	gateway := f.startFaultyInstance(&faultyCluster{}, func(config *Config) {
		config.Kubernetes = map[string]KubernetesConfig{"prod": {APIServer: "ann", RequestTimeoutSeconds: requestTimeout.Seconds()}}
	})
	sendReview := func() gjson.Result {
		object := fmt.Sprintf(`{"metadata":{"name":%q,"uid":"1"}}`, path.Base(f.prefix))
		return gateway.sendReview("DELETE", object, "null")
	}
	var escalation uint64
	require.Value(fmt.Sscanf(sendReview().Get("status.message").Str, "declog: pending (entry %d)", &escalation))
	approval, startedAt := f.resolveEscalation(escalation, true), time.Now()
	requireEqual(t, sendReview().Get("auditAnnotations.entry").Uint(), approval)
	repeatedAt := time.Now()
	if repeated := sendReview(); time.Since(startedAt) < requestTimeout/2 { // The API server repeats a review after a conflict.
		requireEqual(t, repeated.Get("auditAnnotations.entry").Uint(), approval)
		startedAt = repeatedAt
	}
	requireEqual(t, f.waitForResult(approval).Outcome, pb.Outcome_OUTCOME_UNCONFIRMED)
	requireEqual(t, time.Since(startedAt) >= requestTimeout, true)
	requireText(t, sendReview().Get("status.message").Str, "declog: pending")
}

func TestRecordedFailureDoesNotEndAWithdrawal(t *testing.T) {
	f := newFixture(t)
	entry := f.startFaultyInstance(&faultyCluster{dropsResults: true}, nil).requireStatus(statusForwarded, approvedCall).entry
	f.withdrawEntry(entry)
	require.Value(f.admin.RecordExclusiveResult(t.Context(), f.findLastClaim(entry).GetClaim().GetClaimId(), false, ""))
	requireText(t, f.startInstance().requireStatus(statusRefused, approvedCall).body, "withdrawn by an operator")
	f.requireCounts(1, 1)
}
