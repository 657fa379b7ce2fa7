package ledger

import (
	"errors"
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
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

func TestRepeatedEpochChangesLeaveAProposalItsLastAttempt(t *testing.T) {
	h := newHarness(t, editParameters(func(parameters *pb.Parameters) { parameters.MaxAttemptsPerChange = 3 }))
	for number := range int64(2) {
		decideEarlier := h.orderParameters(&pb.Parameters{CooldownMs: dayMs - number})
		h.startVoting("pending", "a")
		h.enterNextEpoch(decideEarlier())
	}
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
