package ledger

import (
	"slices"
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// newSkippingHarness is newPanelHarness for an attempt that skips the panel's first skippedCount members.
func newSkippingHarness(t *testing.T, skippedCount int) (h panelHarness, result *Result) {
	h.harness = startHarness(t, newPanelFixture(validatorCount))
	attempt := h.newAttempt(newProposal("key", "network"), 60_000)
	h.members = h.ledger.log.FindDomainByPolicy(attempt.GetPolicyDigest()).FindPanel(attempt.GetPanel()).Members
	attempt.SkippedMembers = h.selectMembers(0, skippedCount).Encode()
	h.id = h.admitAttempt(0, attempt)
	h.queueEvidence(h.id)
	return h, h.executeBlock(0)
}

func TestPanelCommitsWithoutItsSkippedMembers(t *testing.T) {
	t.Parallel()
	h, _ := newSkippingHarness(t, 2)
	for validator := range everyone.All() {
		isAsked := h.selectMembers(2, 24).Contains(validator)
		requireEqual(t, "NeedsJudgmentOf", h.requirePending(h.id).NeedsJudgmentOf(validator), isAsked)
	}
	h.queueVote(h.selectMembers(2, 24), h.id, newEndorsement(""))
	h.requireDecision(h.executeBlock(20), committed, 0)
}

func TestStageThatNeedsASkippedMemberWidensAtOnceAndAsksIt(t *testing.T) {
	t.Parallel()
	h, _ := newSkippingHarness(t, 2)
	h.queueVote(h.selectMembers(2, 3), h.id, newAbstention(pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN))
	h.requireStage(h.executeBlock(20), 1)

	h, result := newSkippingHarness(t, 3)
	h.requireStage(result, 1)
}

func TestSkippedMembersOfALastStageOrAMalformedBitmapAreAsked(t *testing.T) {
	t.Parallel()
	for stageIndex, bitmap := range map[uint32][]byte{4: everyone.Encode(), 0: append(everyone.Encode(), 0)} {
		h := startHarness(t, newPanelFixture(validatorCount))
		attempt := h.newAttempt(newProposal("key", "network"), 60_000)
		attempt.StageIndex, attempt.SkippedMembers = stageIndex, bitmap
		pending := h.requirePending(h.admitAttempt(0, attempt))
		for validator := range pending.GetPanel().Stages[stageIndex].Members.All() {
			requireEqual(t, "NeedsJudgmentOf", pending.NeedsJudgmentOf(validator), true)
		}
	}
}

// With f = 0 and two members per lineage, one rejection exceeds its lineage's budget.
func TestIngressCannotHideAVetoBySkippingItsValidator(t *testing.T) {
	t.Parallel()
	fixture := newPanelFixture(8, func(source *pb.Genesis) {
		source.GetConfiguration().ByzantineCount = 0
		for index, validator := range source.GetConfiguration().GetValidators() {
			validator.Lineage, validator.Sources = source.GetConfiguration().GetValidators()[index%4].GetLineage(), nil
		}
	})
	for rejecter := range 8 {
		h := startHarness(t, fixture)
		attempt := h.newAttempt(newProposal("key", "network"), 60_000)
		attempt.SkippedMembers = validatorset.New(rejecter).Encode()
		id := h.admitAttempt(0, attempt)
		h.queueEvidence(id)
		widened := h.executeBlock(0).Widened
		h.queueVote(validatorset.NewRange(8).Subtract(validatorset.New(rejecter)), id, newEndorsement(""))
		requireIDs(t, "widened attempts", slices.Compact(slices.Concat(widened, h.executeBlock(0).Widened)), id)
		requireEqual(t, "NeedsJudgmentOf", h.requirePending(id).NeedsJudgmentOf(rejecter), true)
		h.queueVote(validatorset.New(rejecter), id, newRejection("L1"))
		h.requireDecision(h.executeBlock(0), escalated, pb.EscalationReason_ESCALATION_REASON_LINEAGE_DISSENT)
	}
}

// V6-370. The ledger and its snapshots keep the header of each pending attempt.
func TestAttemptWithAnOversizedBitmapOfSkippedMembersIsIgnored(t *testing.T) {
	t.Parallel()
	h := startHarness(t, newPanelFixture(validatorCount))
	attempt := h.newAttempt(newProposal("key", "network"), 60_000)
	attempt.SkippedMembers = make([]byte, validatorset.MaxValidators/8+1)
	h.requireIgnored(0, attempt, ErrInvalidAttempt)
	attempt = h.newAttempt(newProposal("key", "network"), 60_000)
	attempt.SkippedMembers = validatorset.New(validatorset.MaxValidators - 1).Encode()
	h.requirePending(h.admitAttempt(0, attempt))
}
