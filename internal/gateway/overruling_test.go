package gateway

import (
	"fmt"
	"path"
	"sync"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// escalateByRestriction returns the index of an escalation of call whose restriction is released.
func (f *fixture) escalateByRestriction(gateway *instance, call string, headers ...string) uint64 {
	restriction := f.submitAction(func(state governance.State) (*pb.SignedAction, error) {
		return state.DraftRestriction("freeze", "", f.prefix+"/*", nil, time.Now())
	})
	escalation := gateway.requireStatus(statusPending, call, headers...).entry
	f.submitAction(func(state governance.State) (*pb.SignedAction, error) {
		return state.DraftRestrictionRelease("end of the freeze", "", restriction.Index)
	})
	return escalation
}

// Each instance with its own keySuffix starts at the first generation, as after an eviction.
func TestDenialOfAnOlderEscalationRefusesALaterCommit(t *testing.T) {
	f := newFixture(t)
	gateway := f.startFaultyInstance(&faultyCluster{keySuffix: ":later"}, nil) // Its index lacks the escalation.
	denial := f.resolveEscalation(f.escalateByRestriction(f.startInstance(), approvedCall), false)
	requireEqual(t, gateway.requireStatus(statusRefused, approvedCall).entry, denial)
	f.requireCounts(2, 0)
}

func TestObservedDomainForwardsNoWithdrawnOrDeniedCall(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	deployment, cluster := startCluster(t.TempDir(), "../../cmd/declog/testdata/error-free-judges.toml")
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	f := newFixtureInCluster(t, deployment)
	gateway, crashing := f.startFaultyInstance(&faultyCluster{keySuffix: ":later"}, nil), f.startFaultyInstance(&faultyCluster{dropsClaims: true}, nil)
	crashing.requireStatus(statusUnavailable, approvedCall, "Idempotency-Key: withdrawn")
	withdrawn := f.requireCounts(1, 0)[0].Index
	f.withdrawEntry(withdrawn)
	denial := f.resolveEscalation(f.escalateByRestriction(crashing, approvedCall, "Idempotency-Key: denied"), false)
	f.submitAction(func(state governance.State) (*pb.SignedAction, error) {
		return state.DraftChange("", &pb.Operation{Body: &pb.Operation_StartObservation{StartObservation: domains.ToolCall}})
	})
	requireEqual(t, gateway.requireStatus(statusRefused, approvedCall, "Idempotency-Key: withdrawn").entry, withdrawn)
	requireEqual(t, gateway.requireStatus(statusRefused, approvedCall, "Idempotency-Key: denied").entry, denial)
	gateway.requireStatus(statusForwarded, approvedCall, "Idempotency-Key: new")
}

// The call has an approval and a later commit. Operators withdraw the approval between the gateway's search and its claim.
func TestWithdrawalBeforeTheClaimOfAnotherAuthorizationStopsTheCall(t *testing.T) {
	f := newFixture(t)
	crashing := f.startFaultyInstance(&faultyCluster{dropsClaims: true}, nil)
	escalation := f.escalateByRestriction(crashing, approvedCall)
	crashing.requireStatus(statusUnavailable, approvedCall)
	approval := f.resolveEscalation(escalation, true)
	var withdrawal sync.Once
	gateway := f.startFaultyInstance(&faultyCluster{injectFault: func(kind pb.ClaimKind, _ bool) error {
		if kind == pb.ClaimKind_CLAIM_KIND_ACQUIRE {
			withdrawal.Do(func() { f.withdrawEntry(approval) })
		}
		return nil
	}}, nil)
	requireText(t, gateway.requireStatus(statusUnavailable, approvedCall).body, "just withdrawn")
	requireEqual(t, gateway.requireStatus(statusRefused, approvedCall).entry, approval)
}

func TestDenialAfterTheApprovalStopsARepeatedAdmission(t *testing.T) {
	f := newFixture(t)
	editConfig := func(config *Config) {
		config.Kubernetes = map[string]KubernetesConfig{"prod": {APIServer: "ann", RequestTimeoutSeconds: 10}}
	}
	gateway, other := f.startFaultyInstance(&faultyCluster{}, editConfig), f.startFaultyInstance(&faultyCluster{keySuffix: ":later"}, editConfig)
	object := fmt.Sprintf(`{"metadata":{"name":%q,"uid":"1"}}`, path.Base(f.prefix))
	var escalations [2]uint64
	for position, target := range []*instance{gateway, other} {
		require.Value(fmt.Sscanf(target.sendReview("DELETE", object, "null").Get("status.message").Str, "declog: pending (entry %d)", &escalations[position]))
	}
	approval := f.resolveEscalation(escalations[0], true)
	requireEqual(t, gateway.sendReview("DELETE", object, "null").Get("auditAnnotations.entry").Uint(), approval)
	f.resolveEscalation(escalations[1], false)
	requireEqual(t, gateway.sendReview("DELETE", object, "null").Get("allowed").Bool(), false)
}
