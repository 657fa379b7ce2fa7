package gateway

import (
	"sync"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

func TestCallsPassOnlyWhileOperatorsObserveTheDomain(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	deployment, cluster := startCluster(t.TempDir(), "../../cmd/declog/testdata/error-free-judges.toml")
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	f := newFixtureInCluster(t, deployment)
	gateway := f.startInstance()
	applyOperation := func(operation *pb.Operation) {
		f.submitAction(func(state governance.State) (*pb.SignedAction, error) { return state.DraftChange("", operation) })
	}
	start := &pb.Operation{Body: &pb.Operation_StartObservation{StartObservation: domains.ToolCall}}
	const unapprovedCall = "PUT /files/unapproved {}"
	gateway.requireStatus(statusRefused, "PUT /files/earlier {}")

	applyOperation(start)
	gateway.requireStatus(statusForwarded, unapprovedCall) // This instance has cached the previous configuration.
	gateway = f.startInstance()
	gateway.requireStatus(statusForwarded, unapprovedCall, "Idempotency-Key: second")
	restriction := f.submitAction(func(state governance.State) (*pb.SignedAction, error) {
		return state.DraftRestriction("legal hold", "", f.prefix+"/*", nil, time.Now())
	})
	requireEqual(t, gateway.requireStatus(statusRefused, unapprovedCall, "Idempotency-Key: 1").entry, restriction.Index)
	f.startInstance().requireStatus(statusCompleted, unapprovedCall)
	f.submitAction(func(state governance.State) (*pb.SignedAction, error) {
		return state.DraftRestrictionRelease("end of the hold", "", restriction.Index)
	})
	gateway.requireStatus(statusForwarded, unapprovedCall, "Idempotency-Key: 1")
	f.startInstance().requireStatus(statusCompleted, unapprovedCall, "Idempotency-Key: 1")
	for _, decision := range f.requireCounts(4, 3)[1:] {
		requireEqual(t, decision.Outcome, pb.Outcome_OUTCOME_OBSERVED)
	}

	f.startFaultyInstance(&faultyCluster{keySuffix: ":later"}, nil).requireStatus(statusCompleted, unapprovedCall, "Idempotency-Key: 1")

	statuses, instances := make(chan status), []*instance{gateway, f.startInstance()}
	const requestCount = 8
	for index := range requestCount {
		go func() {
			received, _ := instances[index%2].sendRequest(t.Context(), unapprovedCall, "Idempotency-Key: concurrent")
			statuses <- received.status
		}()
	}
	counts := map[status]int{}
	for range requestCount {
		counts[<-statuses]++
	}
	requireEqual(t, counts[statusForwarded], 1)
	requireEqual(t, counts[statusCompleted], requestCount-1)

	suspension := f.submitAction(func(state governance.State) (*pb.SignedAction, error) {
		return state.DraftSuspension("", domains.ToolCall)
	})
	requireText(t, gateway.requireStatus(statusPending, unapprovedCall, "Idempotency-Key: suspended").body, "suspended")
	applyOperation(&pb.Operation{Body: &pb.Operation_Resume{Resume: &pb.SuspensionRecord{Domain: domains.ToolCall, EntryIndex: suspension.Index}}})
	gateway.requireStatus(statusForwarded, unapprovedCall, "Idempotency-Key: suspended")

	applyOperation(&pb.Operation{Body: &pb.Operation_EndObservation{EndObservation: domains.ToolCall}})
	requireText(t, gateway.requireStatus(statusPending, "PUT /files/other {}").body, "uncalibrated")
	applyOperation(start)
	applyOperation(&pb.Operation{Body: &pb.Operation_InstallProfile{InstallProfile: deployment.Log.FindDomain(domains.ToolCall).Rule.Profile}})
	gateway.requireStatus(statusRefused, unapprovedCall, "Idempotency-Key: enforced")
	gateway.requireStatus(statusCompleted, unapprovedCall, "Idempotency-Key: 1")
	requireEqual(t, len(f.listForwarded()), 5)
}

func TestRetryOfAForwardedCallIsNotPendingWhileItsObservationIs(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	deployment, cluster := startCluster(t.TempDir(), "testdata/slow-judges.toml")
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	f := newFixtureInCluster(t, deployment)
	f.submitAction(func(state governance.State) (*pb.SignedAction, error) {
		return state.DraftChange("", &pb.Operation{Body: &pb.Operation_StartObservation{StartObservation: domains.ToolCall}})
	})
	first, second := f.startInstance(), f.startInstance()
	first.requireStatus(statusForwarded, approvedCall, "Idempotency-Key: 1")
	for _, gateway := range []*instance{first, second} {
		gateway.requireStatus(statusCompleted, approvedCall, "Idempotency-Key: 1", "Prefer: wait=2")
	}
	requireEqual(t, len(f.listForwarded()), 1)
}

func TestRestrictionOfAnObservedDomainAffectsOnlyUnexecutedCalls(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	deployment, cluster := startCluster(t.TempDir(), "../../cmd/declog/testdata/error-free-judges.toml")
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	f := newFixtureInCluster(t, deployment)
	f.startFaultyInstance(&faultyCluster{dropsClaims: true, omitsExecutionID: true}, nil).requireStatus(statusUnavailable, approvedCall)
	commit := f.requireCounts(1, 0)[0]
	version4ClaimID := commit.GetProposal().GetIdempotencyKey()
	require.Value(f.admin.ClaimOnce(t.Context(), verify.GateOptions{AllowSimulation: true, ClaimID: version4ClaimID}, commit))
	require.Value(f.admin.CloseClaim(t.Context(), version4ClaimID, commit.Index, true, ""))
	f.submitAction(func(state governance.State) (*pb.SignedAction, error) {
		return state.DraftChange("", &pb.Operation{Body: &pb.Operation_StartObservation{StartObservation: domains.ToolCall}})
	})

	for pattern, expected := range map[string]status{"/other": statusForwarded, "/approved*": statusRefused} {
		var placed sync.Once
		f.startFaultyInstance(&faultyCluster{injectFault: func(kind pb.ClaimKind, _ bool) error {
			if kind == pb.ClaimKind_CLAIM_KIND_ACQUIRE {
				placed.Do(func() {
					f.submitAction(func(state governance.State) (*pb.SignedAction, error) {
						return state.DraftRestriction("freeze", "", f.prefix+pattern, nil, time.Now())
					})
				})
			}
			return nil
		}}, nil).requireStatus(expected, "PUT /files/"+map[status]string{statusForwarded: "free", statusRefused: "approved-late"}[expected])
	}
	f.startInstance().requireStatus(statusCompleted, approvedCall)
	requireEqual(t, len(f.listForwarded()), 1)
}
