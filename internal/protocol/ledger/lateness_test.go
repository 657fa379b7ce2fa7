package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/signing"
)

func TestLateStagesWidenWithinTheBudgetOfTheirIngress(t *testing.T) {
	const burstCount = maxWideningUsage / wideningCost
	h := newPanelHarness(t)
	var ids []signing.Digest
	for index, ingress := range append(make([]int, 2*burstCount), 1) {
		ids = append(ids, h.queueAttempt(ingress, h.newAttempt(newProposal(fmt.Sprint("key-", index), fmt.Sprint("network-", index)), 60_000)))
	}
	h.executeBlock(0)
	for _, id := range ids {
		h.queueEvidence(id)
	}
	h.executeBlock(0)
	for _, id := range ids {
		h.queueVote(h.selectMembers(0, 16), id, newEndorsement(""))
	}
	h.executeBlock(0)
	result := h.executeBlock(panelGraceMs)
	requireEqual(t, "widened count", len(result.Widened), burstCount+1)
	requireEqual(t, "widening for the other ingress", slices.Contains(result.Widened, ids[len(ids)-1]), true)

	for range 4000 / wideningCost {
		h.executeBlock(wideningCost)
	}
	requireEqual(t, "stage of the oldest deferred proposal is wider", h.requirePending(ids[burstCount]).proposal.stageIndex > 0, true)
}

func TestFirstAttemptNamesTheFirstStage(t *testing.T) {
	for stageIndex, expected := range map[uint32]int{1: 1, 1 << 31: 4} {
		h := startHarness(t, newPanelFixture(validatorCount))
		attempt := h.newAttempt(newProposal("key", "network"), 60_000)
		attempt.StageIndex = stageIndex
		pending := h.requirePending(h.admitAttempt(0, attempt))
		h.admitAttempt(1, h.newAttempt(newProposal("key", "network"), 60_000))
		for validator := range everyone.All() {
			requireEqual(t, "NeedsJudgmentOf", pending.NeedsJudgmentOf(validator), pending.GetPanel().Stages[expected].Members.Contains(validator))
		}
	}
}
