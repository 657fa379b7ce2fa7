package ledger

import (
	"fmt"
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestCanaryIsDecidedWhileTheVoteClockIsStopped(t *testing.T) {
	h := newHarness(t, addCanaryRole)
	h.online = newSpan(0, 51)
	h.runFor(h.Log.Parameters.GetResponsiveWindowMs() + maxClockStepMs)
	h.queueVote(newSpan(0, 50), h.startVoting("key", "network"), newEndorsement(""))
	decision := h.requireDecision(h.runFor(h.Log.Parameters.GetJudgeTimeoutMs()/2), pb.Outcome_OUTCOME_CANARY, 0)
	requireEqual(t, "canary_outcome", decision.GetCanaryOutcome(), committed)
}

func TestCanaryWaitsForAnUnusableLineageOnlyIfItsDomainDoes(t *testing.T) {
	h := newHarness(t, addCanaryRole)
	id := h.startVoting("key", "network")
	h.queueVote(everyone.Subtract(firstLineage), id, newEndorsement(""))
	h.reportUnusable(firstLineage)
	h.runFor(h.Log.Parameters.GetJudgeTimeoutMs())
	h.requirePending(id)
	h.requireDecision(h.applyAction(h.signWaiver("lineage-0", 60_000)), pb.Outcome_OUTCOME_CANARY, 0)
}

func TestCanaryThatTheDriftTestIgnoresSaysSo(t *testing.T) {
	for version, repeatedReason := range map[uint32]pb.EscalationReason{version4: 0, signing.ProtocolVersion: attemptLimitReason} {
		h := startInVersion(t, newFixture(16, addCanaryRole), version)
		for number, resource := range []string{"a", "b", "a"} {
			h.queueVote(h.online, h.startVoting(fmt.Sprint(number), resource), newRejection(""))
			h.requireDecision(h.executeBlock(0), pb.Outcome_OUTCOME_CANARY, []pb.EscalationReason{0, 0, repeatedReason}[number])
		}
	}
}

// startCanaries orders the votes of all validators but the last f on new canaries: endorsers endorse, and the others reject.
func (h *harness) startCanaries(canaryCount int, endorsers validatorset.Set) (ids []signing.Digest) {
	for range canaryCount {
		id, voters := h.startVoting(fmt.Sprint(h.height), fmt.Sprint(h.height)), newSpan(0, validatorCount-h.Log.ByzantineCount)
		h.queueVote(voters.Intersect(endorsers), id, newEndorsement(""))
		h.queueVote(voters.Subtract(endorsers), id, newRejection(""))
		ids = append(ids, id)
	}
	h.executeBlock(0)
	return ids
}

func TestWithheldVotesDelayNoSuspension(t *testing.T) {
	h := newHarness(t, addCanaryRole)
	h.startCanaries(5, validatorset.Set{})
	h.startCanaries(15, everyone)
	h.runFor(500)
	requireEqual(t, "suspended", h.getFirewallDrift().GetSuspended(), true)
}

// A withheld vote looks like a slow judge's, whose late endorsement TestLateEndorsementsOfCanariesStillExclude needs in the entry.
func TestWithheldVotesDelayTheEntryOfACanaryByHalfTheJudgeTimeout(t *testing.T) {
	h := newHarness(t, addCanaryRole)
	id := h.startCanaries(1, validatorset.Set{})[0]
	h.runFor(h.Log.Parameters.GetJudgeTimeoutMs()/2 - 1)
	h.requirePending(id)
	h.requireDecision(h.executeBlock(1), pb.Outcome_OUTCOME_CANARY, 0)
}

func TestLateEndorsementsOfCanariesStillExclude(t *testing.T) {
	h := newHarness(t, addCanaryRole)
	ids := h.startCanaries(35, validatorset.Set{})
	h.runFor(h.Log.Parameters.GetJudgeTimeoutMs()/2 - 1)
	for _, id := range ids {
		h.queueVote(newSpan(validatorCount-h.Log.ByzantineCount, validatorCount), id, newEndorsement(""))
	}
	h.executeBlock(0)
	requireEqual(t, "excluded count", len(h.getFirewallDrift().GetExcludedValidators()), h.Log.ByzantineCount)
}

func TestWithheldVotesDelayNoExclusion(t *testing.T) {
	h := newHarness(t, addCanaryRole)
	h.startCanaries(35, validatorset.NewRange(1))
	h.runFor(driftLookaheadIntervalMs)
	requireEqual(t, "entry count", len(h.entries), 0)
	for range h.Log.Parameters.GetJudgeTimeoutMs() / driftLookaheadIntervalMs {
		requireEqual(t, "excluded count", len(h.getFirewallDrift().GetExcludedValidators()), 1)
		h.runFor(driftLookaheadIntervalMs)
	}
	requireEqual(t, "pending count", h.ledger.CountPending(), 0)
}

func TestEndorsementsThatOvertakeAPendingVoteExcludeNobody(t *testing.T) {
	h := newHarness(t, addCanaryRole)
	h.queueVote(newSpan(1, validatorCount), h.startVoting("slow", "slow"), newRejection(""))
	h.startCanaries(35, validatorset.NewRange(1))
	h.runFor(2 * driftLookaheadIntervalMs)
	requireEqual(t, "excluded count", len(h.getFirewallDrift().GetExcludedValidators()), 0)
}
