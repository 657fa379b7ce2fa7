package ledger

import (
	"fmt"
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func (h *harness) queueParameters(changes *pb.Parameters) {
	h.queueAction(1, h.draftChange(&pb.Operation{Body: &pb.Operation_SetParameters{SetParameters: changes}}))
}

func TestDroppedProposalsDoNotCountTowardTheVariantLimit(t *testing.T) {
	h := newHarness(t, func(source *pb.Genesis) {
		for _, edited := range source.GetConfiguration().GetPolicies() {
			for _, obligation := range edited.GetObligations() {
				obligation.Predicate, obligation.BoundToResource = "value.ok", false
			}
		}
	})
	for number := range maxVariantDraws {
		h.startVoting(fmt.Sprint("key", number), fmt.Sprint("resource", number))
	}
	h.queueParameters(&pb.Parameters{CooldownMs: dayMs})
	h.enterNextEpoch(h.executeBlock(0))

	h.queueVote(everyone, h.startVoting("key0", "resource0"), newEndorsement(""))
	h.requireDecision(h.executeBlock(0), committed, 0)
}

func TestEpochDecidesAProposalWhoseRetryWouldExceedTheNewAttemptLimit(t *testing.T) {
	h := newHarness(t, editParameters(func(parameters *pb.Parameters) { parameters.MaxAttemptsPerChange = 3 }))
	id := h.startVoting("pending", "a")
	h.queueParameters(&pb.Parameters{MaxAttemptsPerChange: 1})
	requireEqual(t, "entry count before the votes", len(h.executeBlock(0).Entries), 0)

	h.queueVote(everyone, id, newEndorsement(""))
	requireEqual(t, "outcome", h.executeBlock(0).Entries[0].Entry.GetDecision().GetOutcome(), committed)
	requireEqual(t, "next epoch", h.ledger.GetNextMembership().GetEpoch(), 2)
}

func TestRepeatedEpochChangesLeaveAProposalItsLastAttempt(t *testing.T) {
	h := newHarness(t, editParameters(func(parameters *pb.Parameters) { parameters.MaxAttemptsPerChange = 3 }))
	for number := range int64(2) {
		h.startVoting("pending", "a")
		h.queueParameters(&pb.Parameters{CooldownMs: dayMs - number})
		h.enterNextEpoch(h.executeBlock(0))
	}
	id := h.startVoting("pending", "a")
	h.queueParameters(&pb.Parameters{CooldownMs: dayMs})
	requireEqual(t, "entry count before the votes", len(h.executeBlock(0).Entries), 0)

	h.queueVote(everyone, id, newEndorsement(""))
	requireEqual(t, "outcome", h.executeBlock(0).Entries[0].Entry.GetDecision().GetOutcome(), committed)
	requireEqual(t, "next epoch", h.ledger.GetNextMembership().GetEpoch(), 4)
}
