package ledger

import (
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis"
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

func TestEachClientHasItsOwnAttemptsUpToATotal(t *testing.T) {
	h := newHarness(t, func(source *pb.Genesis) {
		for index := range genesis.TotalAttemptsFactor + 1 {
			addProposer(source, fmt.Sprint(secondProposer, index))
		}
	})
	for index := range genesis.TotalAttemptsFactor {
		requireEqual(t, "draws of one client", h.countJudgedProposals(fmt.Sprint(secondProposer, index)), h.Log.Parameters.GetMaxAttemptsPerChange())
	}
	requireEqual(t, "draws beyond the total", h.countJudgedProposals(fmt.Sprint(secondProposer, genesis.TotalAttemptsFactor)), 0)
}

func TestUndecidedProposalsUseOnlyTheAttemptsOfTheirClient(t *testing.T) {
	h := newHarness(t, addSecondProposer)
	limit := h.Log.Parameters.GetMaxAttemptsPerChange()
	for index := range limit {
		h.admitAttempt(0, h.newAttempt(newProposal(fmt.Sprint("undecided-", index), "edge"), 60_000))
	}
	requireEqual(t, "draws of the same client", h.countJudgedProposals(genesistest.ClientName), 0)
	requireEqual(t, "draws of another client", h.countJudgedProposals(secondProposer), limit)
}

func TestDrawOfVersion3CountsAgainstEveryClient(t *testing.T) {
	for _, version := range []uint32{3, 4} {
		h := newHarness(t, addSecondProposer)
		h.blockVersion = 3
		h.refuseWithItems([]*pb.Item{newNote("note", "hold")}, newCitingRejection(0, 1))
		h.blockVersion = version
		requireEqual(t, "remaining draws", h.countJudgedProposals(secondProposer), h.Log.Parameters.GetMaxAttemptsPerChange()-1)
	}
}
