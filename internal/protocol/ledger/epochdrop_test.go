package ledger

import (
	"errors"
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// orderParameters orders a change that waits for an earlier proposal, and returns a function that decides that proposal.
func (h *harness) orderParameters(changes *pb.Parameters) (decideEarlier func() *Result) {
	earlier := h.startVoting(fmt.Sprint("earlier", h.height), "earlier")
	require.ErrorIs(h.t, h.rejectAction(h.draftChange(&pb.Operation{Body: &pb.Operation_SetParameters{SetParameters: changes}})), ErrEpochEnding)
	return func() *Result {
		h.queueVote(everyone, earlier, newEndorsement(""))
		return h.executeBlock(0)
	}
}

func TestDroppedProposalsDoNotCountTowardTheVariantLimit(t *testing.T) {
	require.SkipIfShort(t)
	h := newHarness(t, func(source *pb.Genesis) {
		for _, edited := range source.GetConfiguration().GetPolicies() {
			for _, obligation := range edited.GetObligations() {
				obligation.Predicate, obligation.BoundToResource = "value.ok", false
			}
		}
	})
	decideEarlier := h.orderParameters(&pb.Parameters{CooldownMs: dayMs})
	for number := range maxVariantDraws {
		h.startVoting(fmt.Sprint("key", number), fmt.Sprint("resource", number))
	}
	h.enterNextEpoch(decideEarlier())

	h.queueVote(everyone, h.startVoting("key0", "resource0"), newEndorsement(""))
	h.requireDecision(h.executeBlock(0), committed, 0)
}

func TestEpochRefusesAProposalWhoseRetryWouldExceedTheNewAttemptLimit(t *testing.T) {
	h := newHarness(t, editParameters(func(parameters *pb.Parameters) { parameters.MaxAttemptsPerChange = 3 }))
	decideEarlier := h.orderParameters(&pb.Parameters{MaxAttemptsPerChange: 1})
	refusal := h.checkAdmission(h.newAttempt(newProposal("pending", "a"), 60_000))
	requireEqual(t, "refusal of the later proposal", errors.Is(refusal, ErrEpochEnding), true)
	requireEqual(t, "outcome", decideEarlier().Entries[0].Entry.GetDecision().GetOutcome(), committed)
	requireEqual(t, "next epoch", h.ledger.GetNextMembership().GetEpoch(), 2)
}

// dropProposal ends the epoch while the proposal awaits its votes, and returns the ID of its change.
func (h *harness) dropProposal(key, resource string) signing.Digest {
	decideEarlier := h.orderParameters(&pb.Parameters{CooldownMs: dayMs - int64(h.height)})
	changeID := h.requirePending(h.startVoting(key, resource)).GetDraw().ChangeID
	h.enterNextEpoch(decideEarlier())
	return changeID
}

func TestProposalThatAnEpochDropsKeepsItsAttempts(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		vote          *pb.Vote
		outcome       pb.Outcome
		expectedCount uint32
	}{
		{newEndorsement(""), committed, 0},
		{newAbstention(pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN), escalated, 1},
	} {
		h := newHarness(t)
		var changeID signing.Digest
		for range h.Log.Parameters.GetMaxAttemptsPerChange() + 1 {
			changeID = h.dropProposal("pending", "a")
			requireEqual(t, "count of the undecided proposal", h.ledger.cooldown.getCount(changeID), 1)
		}
		retry := h.startVoting("pending", "a")
		proposalID := h.requirePending(retry).ProposalID
		requireEqual(t, "MayResumeDraw of the retry", h.ledger.MayResumeDraw(proposalID), true)
		h.queueVote(everyone, retry, test.vote)
		requireEqual(t, "outcome", h.executeBlock(0).Entries[0].Entry.GetDecision().GetOutcome(), test.outcome)
		requireEqual(t, "count after the decision", h.ledger.cooldown.getCount(changeID), test.expectedCount)
		requireEqual(t, "MayResumeDraw after the decision", h.ledger.MayResumeDraw(proposalID), false)
	}
}

func TestDroppedProposalWithoutARetryUsesAnAttempt(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	changeID := h.dropProposal("pending", "a")
	h.runFor(resumptionTimeoutMs + 2*resumptionCheckMs)
	requireEqual(t, "interrupted draws", len(h.ledger.cooldown.interrupted.byProposal), 0)
	h.queueVote(everyone, h.startVoting("pending", "a"), newEndorsement(""))
	h.requireDecision(h.executeBlock(0), committed, 0)
	requireEqual(t, "count after the late retry", h.ledger.cooldown.getCount(changeID), 1)
}

func TestRetryThatFailsBeforeOtherJudgesIsASecondAttempt(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	earlier := h.startVoting("earlier", "earlier")
	change := require.Value(governance.EditMembership(h.Log, nil, []string{"validator-63"}))
	signed := h.draftChange(genesistest.ListMembershipOperations(h.Log, change)...)
	require.ErrorIs(t, h.rejectAction(signed), ErrEpochEnding)
	changeID := h.requirePending(h.startVoting("pending", "a")).GetDraw().ChangeID
	h.queueVote(everyone, earlier, newEndorsement(""))
	h.enterNextEpoch(h.executeBlock(0))
	retry := h.startVoting("pending", "a")
	h.queueVote(newSpan(0, 63), retry, newAbstention(pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN))
	requireEqual(t, "outcome", h.executeBlock(0).Entries[0].Entry.GetDecision().GetOutcome(), escalated)
	requireEqual(t, "count after the decision", h.ledger.cooldown.getCount(changeID), 2)
}

func TestEpochChangeLeavesAProposalItsLastAttempt(t *testing.T) {
	t.Parallel()
	h := newHarness(t, editParameters(func(parameters *pb.Parameters) { parameters.MaxAttemptsPerChange = 3 }))
	h.dropProposal("first", "a")
	h.dropProposal("second", "a")
	decideEarlier := h.orderParameters(&pb.Parameters{CooldownMs: dayMs})
	h.requireIgnored(1, h.newAttempt(newProposal("pending", "a"), 60_000), ErrEpochEnding)
	h.enterNextEpoch(decideEarlier())
	h.queueVote(everyone, h.startVoting("pending", "a"), newEndorsement(""))
	requireEqual(t, "outcome", h.executeBlock(0).Entries[0].Entry.GetDecision().GetOutcome(), committed)
}

func TestEpochWithOpenAdmissionWaitsForAnOverdueVote(t *testing.T) {
	h := newHarness(t, useDefaultTimeouts)
	id := h.startVoting("divided", "a")
	h.queueVote(newSpan(1, 64).Subtract(firstLineageAbstainers), id, newEndorsement(""))
	h.queueVote(firstLineageAbstainers, id, newAbstention(pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN))
	h.orderReplacement()
	h.runFor(h.Log.Parameters.GetJudgeTimeoutMs() / 2)
	h.queueVote(newSpan(0, 1), h.requirePending(id).ID, newEndorsement(""))
	h.runUntilEpochEnd(maxClockStepMs)
	requireEqual(t, "outcome", h.entries[0].Entry.GetDecision().GetOutcome(), committed)
}

// A leader change can replace the deciding block by one that ends the epoch.
func TestProvisionalProposalMayBeDroppedUntilItsDecisionIsFinalized(t *testing.T) {
	h := newHarness(t)
	h.orderParameters(&pb.Parameters{CooldownMs: dayMs})
	attemptID := h.startVoting("pending", "a")
	proposalID := h.requirePending(attemptID).ProposalID
	h.queueVote(everyone, attemptID, newEndorsement(""))
	requireEqual(t, "entry count", len(h.executeBlock(0).Entries), 1)
	requireEqual(t, "MayDropProposal", h.ledger.MayDropProposal(proposalID), true)
}
