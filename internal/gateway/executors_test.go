package gateway

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/verify"
)

func (f *fixture) claimAsOtherExecutor(commit *verify.Decision) error {
	_, err := f.admin.ClaimOnce(f.t.Context(), verify.GateOptions{AllowSimulation: true, ClaimID: "pipeline"}, commit)
	return err
}

// V5-491. The key suffix simulates the eviction of the first proposal's idempotency key.
func TestLateRetryLeavesNoCommitForAnotherExecutor(t *testing.T) {
	f := newFixture(t)
	f.startInstance().requireStatus(statusForwarded, approvedCall)
	f.startFaultyInstance(&faultyCluster{keySuffix: ":later"}, nil).requireStatus(statusCompleted, approvedCall)
	err := f.claimAsOtherExecutor(f.requireCounts(2, 1)[1])
	require.ErrorIs(t, err, verify.ErrClaimed)
	requireText(t, err.Error(), "execution ID")
}

func TestRetryOfADeniedCallLeavesNoCommitForAnotherExecutor(t *testing.T) {
	f := newFixture(t)
	gateway := f.startFaultyInstance(&faultyCluster{keySuffix: ":later"}, nil) // Its index lacks the escalation.
	f.resolveEscalation(f.escalateByRestriction(f.startInstance(), approvedCall), false)
	gateway.requireStatus(statusRefused, approvedCall)
	require.ErrorIs(t, f.claimAsOtherExecutor(f.requireCounts(2, 0)[1]), verify.ErrWithdrawn)
}

func TestLateRetryIsNotForwardedAfterTheClaimOfAnotherExecutor(t *testing.T) {
	f := newFixture(t)
	f.startFaultyInstance(&faultyCluster{dropsClaims: true}, nil).requireStatus(statusUnavailable, approvedCall)
	commit := f.requireCounts(1, 0)[0]
	require.NoError(t, f.claimAsOtherExecutor(commit))
	retry := f.startFaultyInstance(&faultyCluster{keySuffix: ":later"}, nil).requireStatus(statusUnknown, approvedCall)
	requireText(t, retry.body, "another executor")
	requireEqual(t, retry.entry, commit.Index)
	f.requireCounts(2, 0)
}

// V5-490. After a deletion by retention, validators refuse a proposal without a time.
func TestProposalWithoutAnAttestationHasATime(t *testing.T) {
	f, startedAt := newFixture(t), time.Now()
	f.startInstance().requireStatus(statusPending, escalatedCall)
	timeMs := f.requireCounts(1, 0)[0].GetProposal().GetProposedAtMs()
	requireEqual(t, startedAt.UnixMilli() <= timeMs && timeMs <= time.Now().UnixMilli(), true)
}
