package ledger

import (
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// countJudgedProposals has client propose one change until it reaches the attempt limit, and has all validators reject it.
func (h *harness) countJudgedProposals(client string) (judgedCount uint32) {
	h.t.Helper()
	for judgedCount < 20 && h.decideWithItems(client, []*pb.Item{newNote("note", "hold")}, newCitingRejection(0, 1)).GetOutcome() == refused {
		judgedCount++
	}
	requireEqual(h.t, "reason", h.entries[len(h.entries)-1].Entry.GetDecision().GetEscalationReason(), pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT)
	return judgedCount
}

func TestAnotherClientGetsNoFurtherDraws(t *testing.T) {
	h := newHarness(t, addSecondProposer)
	requireEqual(t, "draws of the first client", h.countJudgedProposals(genesistest.ClientName), h.Log.Parameters.GetMaxAttemptsPerChange())
	requireEqual(t, "draws of another client", h.countJudgedProposals(secondProposer), 0)
}
