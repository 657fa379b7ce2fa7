package ledger

import (
	"maps"
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestNoDrawIsPredictedBesideAnActionThatChangesAdmission(t *testing.T) {
	for name, test := range map[string]struct {
		draftAction   func(*harness) *pb.SignedAction
		expectedCount int
	}{
		"membership change": {(*harness).draftReplacement, 0},
		"suspension":        {func(h *harness) *pb.SignedAction { return h.draftSuspension("firewall") }, 0},
		"unsigned change":   {func(h *harness) *pb.SignedAction { return &pb.SignedAction{Action: h.draftReplacement().GetAction()} }, 1},
		"replayed suspension": {func(h *harness) *pb.SignedAction {
			signed := h.draftSuspension("access")
			h.applyAction(signed)
			return signed
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.executeBlock(1_000)
			h.queueAction(1, test.draftAction(h))
			h.queueAttempt(0, h.newAttempt(newProposal("a", "a"), 60_000))
			_, payload := h.buildBlock(0)
			batch := DecodeBatch(payload)
			batch.VerifySignatures(h.ledger.log)
			requireEqual(t, "predicted draw count", len(maps.Collect(h.ledger.PredictDraws(batch, 0))), test.expectedCount)
		})
	}
}

func TestNoDrawIsPredictedWhileADrainIsPostponed(t *testing.T) {
	h := newHarnessWithAWaitingDeletion(t)
	countPredictedDraws := func(name string) int {
		h.queueAttempt(0, h.newAttempt(newProposal(name, name), 60_000))
		_, payload := h.buildBlock(0)
		batch := DecodeBatch(payload)
		batch.VerifySignatures(h.ledger.log)
		return len(maps.Collect(h.ledger.PredictDraws(batch, 0)))
	}
	requireEqual(t, "predicted draw count without a drain", countPredictedDraws("first"), 1)
	h = newHarnessWithAWaitingDeletion(t)
	h.orderReplacement()
	requireEqual(t, "IsDraining", h.ledger.IsDraining(), false)
	requireEqual(t, "predicted draw count", countPredictedDraws("second"), 0)
}

func TestInterruptedProposalUsesAnAttemptFromVersion4(t *testing.T) {
	for name, interrupt := range map[string]func(*harness){
		"end of the epoch": func(h *harness) {
			h.admitProposal("key", "network")
			h.orderReplacement()
			h.enterNextEpoch(h.runFor(h.Log.Parameters.GetLeaderTimeoutMs()))
		},
		"configuration change": func(h *harness) {
			h.admitProposal("key", "network")
			h.applyAction(h.draftChange(newScope("network")))
		},
		"revoked scope": func(h *harness) {
			h.startVoting("other key", "network")
			h.requireDecision(h.applyAction(h.draftChange(newScope("edge"))), escalated, pb.EscalationReason_ESCALATION_REASON_REVOKED)
			h.applyAction(h.draftChange(newScope("network")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, version := range []uint32{version3, version6} {
				h := newHarness(t, allowOneAttempt)
				h.blockVersion = version
				interrupt(h)
				retry := h.admitAttempt(1, h.newAttempt(newProposal("key", "network"), 60_000))
				requireEqual(t, "NeedsVotes of the retry", h.requirePending(retry).NeedsVotes(), version == version3)
			}
		})
	}
}

// The ledger cannot tell a validator that is down from one whose rejection a leader has read and withheld.
func TestWithheldVotesUseAnAttemptFromVersion4(t *testing.T) {
	for _, version := range []uint32{version3, version6} {
		h := newHarness(t, allowOneAttempt)
		h.blockVersion = version
		id := h.startVoting("first", "network")
		// The ballots of validators 0 to 9 are withheld, and the five liars after them send no vote.
		h.online = newSpan(10, validatorCount)
		h.queueVote(newSpan(15, 16), id, newAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_VERSION_MISMATCH))
		h.queueVote(newSpan(16, validatorCount), id, newEndorsement(""))
		result := h.executeBlock(0)
		for endMs := h.nowMs + 2*h.Log.Parameters.GetDecisionDeadlineMs(); len(result.Entries) == 0 && h.nowMs < endMs; {
			result = h.executeBlock(maxClockStepMs)
		}
		h.requireDecision(result, escalated, pb.EscalationReason_ESCALATION_REASON_DEADLINE)
		h.online = everyone
		h.executeBlock(0)
		requireEqual(t, "NeedsVotes of the second proposal", h.requirePending(h.admitProposal("second", "network")).NeedsVotes(), version == version3)
	}
}
