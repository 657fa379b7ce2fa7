package ledger

import (
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// refusalAllowance is that of the legacy ledger.
const refusalAllowance = 64

// refuseBurst admits proposals in one block, and has the first refusedCount of them refused before any other is decided.
func (h *harness) refuseBurst(proposalCount, refusedCount int) {
	var ids []signing.Digest
	for index := range proposalCount {
		name := fmt.Sprint(h.height, "-", index)
		ids = append(ids, h.queueAttempt(index%validatorCount, h.newAttempt(newProposal(name, name), 60_000)))
	}
	requireEqual(h.t, "admitted count", len(h.executeBlock(0).Admitted), proposalCount)
	for _, id := range ids[:refusedCount] {
		h.queueEvidence(id)
		h.queueVote(everyone, id, newRejection("/0"))
	}
	requireEqual(h.t, "refused count", len(h.executeBlock(0).Entries), refusedCount)
}

func TestRefusalsThrottleNoValidChange(t *testing.T) {
	h := newHarness(t)
	for range 4 {
		h.refuseBurst(300, 300)
	}
	h.queueVote(everyone, h.startVoting("valid", "edge"), newEndorsement(""))
	h.requireDecision(h.executeBlock(0), pb.Outcome_OUTCOME_COMMITTED, 0)
}

func TestEscalationsAtTheAttemptLimitThrottleOnlyDisputedChanges(t *testing.T) {
	h := newHarness(t)
	for range h.Log.Parameters.GetMaxAttemptsPerChange() {
		h.decideWithItems(genesistest.ClientName, nil, newRejection(""))
	}
	var ids []signing.Digest
	for index := range unjudgedAllowance {
		ids = append(ids, h.queueAttempt(index%validatorCount, h.newAttempt(newProposal(fmt.Sprint("repeated-", index), "edge"), 60_000)))
	}
	h.executeBlock(0)
	for _, id := range ids {
		h.queueEvidence(id)
	}
	requireEqual(t, "escalated count", len(h.executeBlock(0).Entries), unjudgedAllowance)
	h.requireIgnored(0, h.newAttempt(newProposal("repeated", "edge"), 60_000), ErrThrottled)
	h.admitProposal("valid", "other")
}

func TestEscalationsThatTookVotesCountIfNoVoteCouldCommitThem(t *testing.T) {
	h := newWindowHarness(t, signing.ProtocolVersion, 1)
	requireCount := func(expected uint64) {
		t.Helper()
		requireEqual(t, "escalations toward the throttle", h.ledger.throttle.unjudgedCounts[proposerName], expected)
	}
	h.commitDependent("orders")
	h.useUpAttempts("orders")
	h.requireVotes("orders", true)
	requireCount(1)
	h.decideWithEvidence(refused, newItemRejection(1), "orders", h.attestItem("orders"))
	requireCount(1)
}

func TestProbingClientIsThrottledInVersion3UntilItsCountsDecay(t *testing.T) {
	require.SkipIfShort(t)
	h := newHarness(t)
	h.blockVersion = 3
	h.refuseBurst(2*refusalAllowance-2, 2*refusalAllowance-2)
	h.refuseBurst(2, 2)
	attempt := h.newAttempt(newProposal("next", "edge"), 60_000)
	h.requireIgnored(0, attempt, ErrThrottled)
	h.runFor(activityHalfLifeMs)
	h.admitProposal("next", "edge")
}

func TestBusyClientAndCanaryAreNotThrottled(t *testing.T) {
	for h, refusedCount := range map[*harness]int{newHarness(t): 200, newHarness(t, addCanaryRole): 500} {
		h.blockVersion = 3
		h.refuseBurst(500, refusedCount)
		h.admitProposal("next", "edge")
	}
}

func TestEscalationsWithoutVotesAreThrottled(t *testing.T) {
	require.SkipIfShort(t)
	h := newHarness(t)
	newUncalibrated := func(index int) *pb.Attempt {
		proposal := newProposal(fmt.Sprint(index), fmt.Sprint(index))
		proposal.Change.Action = "dns.update"
		return h.newAttempt(proposal, 60_000)
	}
	var ids []signing.Digest
	for index := range unjudgedAllowance {
		ids = append(ids, h.queueAttempt(index%validatorCount, newUncalibrated(index)))
	}
	h.executeBlock(0)
	for _, id := range ids {
		h.queueEvidence(id)
	}
	requireEqual(t, "escalated count", len(h.executeBlock(0).Entries), unjudgedAllowance)
	h.requireIgnored(0, newUncalibrated(-1), ErrThrottled)
	h.admitProposal("calibrated", "edge")
	h.runFor(activityHalfLifeMs)
	require.NoError(t, h.ledger.CheckAdmission(newUncalibrated(-2).GetSignedProposal(), signing.Digest{}))
}
