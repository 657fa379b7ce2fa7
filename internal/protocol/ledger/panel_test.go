package ledger

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func newPanelFixture(size int, edits ...func(*pb.Genesis)) *genesistest.Fixture {
	return genesistest.NewWithPanels(size, signingtest.Verifier{}, append(edits, snapshotEveryBlock)...)
}

// panelHarness has one available proposal, whose panel has 3 members of each lineage, the threshold 22
// and rejection budgets of 2.
type panelHarness struct {
	*harness
	id      signing.Digest
	members validatorset.Set
}

func newPanelHarness(t *testing.T) panelHarness {
	h := startHarness(t, newPanelFixture(validatorCount))
	id := h.startVoting("key", "network")
	return panelHarness{h, id, h.requirePending(id).GetPanel().Members}
}

// selectMembers returns the members from rank first up to rank end. Any eight in a row are of different lineages.
func (h panelHarness) selectMembers(first, end int) validatorset.Set {
	return validatorset.New(slices.Collect(h.members.All())[first:end]...)
}

func (h panelHarness) requireStage(result *Result, stageIndex int) {
	h.t.Helper()
	requireEqual(h.t, "widening in the last block", slices.Contains(result.Widened, h.id), stageIndex > 0)
	for validator := range everyone.All() {
		requireEqual(h.t, "IsAskedOf", h.requirePending(h.id).IsAskedOf(validator), h.requirePending(h.id).GetPanel().Stages[stageIndex].Members.Contains(validator))
	}
}

func TestPanelCommitsAtItsThreshold(t *testing.T) {
	h := newPanelHarness(t)
	h.queueVote(h.selectMembers(0, 21).Union(everyone.Subtract(h.members).Intersect(newSpan(0, 20))), h.id, newEndorsement(""))
	h.requireStage(h.executeBlock(20), 0)
	h.queueVote(h.selectMembers(21, 22), h.id, newEndorsement(""))
	h.requireDecision(h.executeBlock(20), committed, 0)
}

func TestPanelRefusesWithoutWidening(t *testing.T) {
	h := newPanelHarness(t)
	h.queueVote(h.selectMembers(0, 8), h.id, newRejection("L1"))
	h.requireStage(h.executeBlock(20), 0)
	h.queueVote(h.selectMembers(8, 16), h.id, newRejection("L1"))
	result := h.executeBlock(20)
	h.requireDecision(result, refused, 0)
	requireIDs(t, "widened", result.Widened)
}

func TestPanelWidensOnceItCannotSucceed(t *testing.T) {
	h := newPanelHarness(t)
	h.queueVote(h.selectMembers(0, 2), h.id, newAbstention(pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN))
	h.requireStage(h.executeBlock(20), 0)
	h.queueVote(h.selectMembers(2, 3), h.id, newAbstention(pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT))
	h.requireStage(h.executeBlock(20), 1)
	h.queueVote(everyone.Subtract(h.selectMembers(0, 3)), h.id, newEndorsement(""))
	result := h.executeBlock(20)
	h.requireDecision(result, committed, 0)
	if !slices.Equal(result.Panels.Missing, []validatorset.Set{h.selectMembers(0, 3)}) {
		t.Errorf("missing members are %v, expected the three that abstained", result.Panels.Missing)
	}
}

func TestLatePanelWidensAfterAMultipleOfTheTimeOfItsFirstHalf(t *testing.T) {
	h := newPanelHarness(t)
	h.queueVote(everyone, h.id, newEndorsement(""))
	h.requireDecision(h.executeBlock(20), committed, 0) // The judges are usually fast.
	h.id = h.startVoting("hard-key", "hard-network")
	h.runFor(2_000)
	h.queueVote(h.selectMembers(0, 21), h.id, newEndorsement(""))
	h.executeBlock(0)
	h.requireStage(h.runFor(3_000+panelGraceMs-1), 0)
	h.requireStage(h.executeBlock(1), 1)
}

func TestValidatorWithoutWideningBudgetCannotDelayAnAttemptByOrderingItAgain(t *testing.T) {
	const faultyIngress, honestIngress = 0, 9
	h := newPanelHarness(t)
	h.id = h.admitAttempt(honestIngress, h.newAttempt(newProposal("copied-key", "copied-network"), 60_000))
	h.queueEvidence(h.id)
	h.queueVote(h.selectMembers(0, 21), h.id, newEndorsement(""))
	h.executeBlock(0)
	h.admitAttempt(faultyIngress, h.requirePending(h.id).Header)
	for _, l := range []*Ledger{h.ledger, h.restored} {
		l.validators[faultyIngress].wideningUsage = maxWideningUsage
	}
	h.requireStage(h.executeBlock(panelGraceMs), 1)
}

func TestSlowLineageIsLateOnlyAfterAMultipleOfItsOwnLatency(t *testing.T) {
	const latencyMs = 1_000
	h := newPanelHarness(t)
	earlierIDs := []signing.Digest{h.id}
	for index := range 2 * voteLatencyWindow {
		earlierIDs = append(earlierIDs, h.startVoting(fmt.Sprint("key-", index), fmt.Sprint("network-", index)))
	}
	for _, voters := range []validatorset.Set{everyone.Subtract(firstLineage), firstLineage} {
		for _, id := range earlierIDs {
			h.queueVote(voters, id, newEndorsement(""))
		}
		h.executeBlock(0)
		h.runFor(latencyMs)
	}
	h.id = h.startVoting("last-key", "last-network")
	h.queueVote(h.members.Subtract(firstLineage), h.id, newEndorsement(""))
	h.executeBlock(0)
	h.requireStage(h.runFor(3*latencyMs), 0)
	h.runFor(4 * latencyMs)
	requireEqual(t, "widened", h.requirePending(h.id).proposal.stageIndex > 0, true)
}

// V6-240. A ballot lists its votes by position, so the quickest ones come last.
func TestLatencyOfALineageCoversAllVotesOfItsBallots(t *testing.T) {
	t.Parallel()
	const slowLatencyMs, meanLatencyMs = 2_000, 1_000
	h := newPanelHarness(t)
	earlierIDs := []signing.Digest{h.id}
	for index := 1; index < 4*voteLatencyWindow; index++ {
		if index == 2*voteLatencyWindow {
			h.runFor(slowLatencyMs)
		}
		earlierIDs = append(earlierIDs, h.startVoting(fmt.Sprint("key-", index), fmt.Sprint("network-", index)))
	}
	for _, id := range earlierIDs {
		h.queueVote(everyone, id, newEndorsement(""))
	}
	h.executeBlock(0)
	h.id = h.startVoting("last-key", "last-network")
	h.queueVote(h.members.Subtract(firstLineage), h.id, newEndorsement(""))
	h.executeBlock(0)
	h.requireStage(h.runFor((overdueFactor-1)*meanLatencyMs), 0)
	h.runFor(overdueFactor * meanLatencyMs)
	requireEqual(t, "widened", h.requirePending(h.id).proposal.stageIndex > 0, true)
}

func TestSilentPanelWidensAtTheJudgeTimeout(t *testing.T) {
	h := newPanelHarness(t)
	h.requireStage(h.runFor(h.Log.Parameters.GetJudgeTimeoutMs()-1), 0)
	h.requireStage(h.executeBlock(1), 4)
}

func TestSlowLineageIsHeardInEveryStage(t *testing.T) {
	h := newPanelHarness(t)
	h.queueVote(h.members.Subtract(firstLineage).Union(validatorset.New(0)), h.id, newEndorsement(""))
	h.runFor(9_000)
	h.queueVote(everyone.Subtract(firstLineage), h.id, newEndorsement(""))
	h.runFor(20_000)
	h.requirePending(h.id)
	h.queueVote(firstLineage, h.id, newRejection("L1"))
	h.requireDecision(h.executeBlock(20), escalated, pb.EscalationReason_ESCALATION_REASON_LINEAGE_DISSENT)
}

func TestPanelRequestsConfirmationsAtOnce(t *testing.T) {
	h := newPanelHarness(t)
	h.queueVote(h.selectMembers(0, 19), h.id, newEndorsement(""))
	h.queueVote(h.selectMembers(19, 22), h.id, newEndorsement("/rare"))
	requireIDs(t, "confirmation requests", h.executeBlock(20).NeedConfirmation, h.id)
	h.queueConfirmations(h.selectMembers(0, 3), h.id)
	h.requireDecision(h.executeBlock(20), committed, 0)
}

// TestRandomHistoriesWithPanels relies on the harness, as TestRandomHistories does.
func TestRandomHistoriesWithPanels(t *testing.T) {
	require.SkipIfShort(t)
	fixture := newPanelFixture(16, editParameters(setShortTimeouts))
	var widenedCount, panelCommitCount int
	for seed := range uint64(8) {
		load := &randomLoad{harness: startHarness(t, fixture), random: rand.New(rand.NewPCG(seed, 1))}
		for range 250 {
			widenedCount += len(load.executeRandomBlock().Widened)
		}
		load.requireDrained()
		for _, entry := range load.entries {
			if decision, _ := load.verifier.VerifyEntry(entry.Entry); decision.Panel != nil {
				panelCommitCount++
			}
		}
	}
	if widenedCount == 0 || panelCommitCount == 0 {
		t.Errorf("histories have %d widenings and %d commits by a panel, expected some of each", widenedCount, panelCommitCount)
	}
}

func TestRetriesInheritThePanel(t *testing.T) {
	h := startHarness(t, newPanelFixture(validatorCount))
	requirePinned := func(name string, ingress int) {
		t.Helper()
		h.panelNumber++
		id := h.admitAttempt(ingress, h.newAttempt(newProposal("key", "network"), 15_000))
		requireEqual(t, "panel of "+name, h.requirePending(id).GetPanel().GetNumber(), 2)
	}
	h.admitAttempt(3, forgeAttempt(h.newAttempt(newProposal("key", "network"), 15_000)))
	requirePinned("the first authentic attempt", 0)
	requirePinned("a replacement", 0)
	requirePinned("another ingress's attempt", 1)
	h.runFor(10_000)
	requireEqual(t, "pending count", h.ledger.CountPending(), 0)
	requirePinned("a retry after a drop", 2)
	h.runFor(5_000)
	requirePinned("a retry after the expiry", 2)
}

func TestUnknownPanelIsInvalid(t *testing.T) {
	h := startHarness(t, newPanelFixture(validatorCount))
	attempt := h.newAttempt(newProposal("key", "network"), 60_000)
	attempt.Panel = policy.MaxPanels + 1
	h.requireIgnored(0, attempt, ErrInvalidAttempt)
}

// A faulty ingress could otherwise try panels by withholding shards, while a leader withholds the rejections.
func TestAbandonedProposalsCountTowardTheAttemptLimit(t *testing.T) {
	for name, getKey := range map[string]func(int) string{"same key": func(int) string { return "key" }, "new keys": strconv.Itoa} {
		h := startHarness(t, newPanelFixture(validatorCount))
		for index := range 3 {
			h.admitAttempt(0, h.newAttempt(newProposal(getKey(index), "network"), 100))
			h.runFor(100)
		}
		h.runFor(10_000)
		requireEqual(t, "NeedsVotes after three tries with "+name, h.requirePending(h.admitProposal(getKey(3), "network")).NeedsVotes(), false)
	}
}

func TestRetryInheritsThePanelAfterAConfigurationChange(t *testing.T) {
	h := startHarness(t, newPanelFixture(validatorCount))
	h.admitProposal("key", "network")
	h.applyAction(h.draftChange(newScope("network")))
	h.panelNumber = 2
	requireEqual(t, "panel", h.requirePending(h.admitProposal("key", "network")).GetPanel().GetNumber(), 1)
}

func TestPanelWidensToTheFirstStageThatCanCommit(t *testing.T) {
	for stageIndex := 1; stageIndex <= 4; stageIndex++ {
		h := newPanelHarness(t)
		attempt := h.requirePending(h.id)
		previous, expected := attempt.GetPanel().Stages[stageIndex-1], attempt.GetPanel().Stages[stageIndex]
		spareCount := int((previous.Weight - previous.Threshold) / attempt.proposal.domain.maxWeight)
		abstainers := h.selectMembers(0, spareCount+1)
		h.queueVote(abstainers, h.id, newAbstention(uncertain))
		h.executeBlock(20)
		for validator := range everyone.All() {
			requireEqual(t, "NeedsJudgmentOf", attempt.NeedsJudgmentOf(validator), expected.Members.Subtract(abstainers).Contains(validator))
		}
		h.queueVote(expected.Members.Subtract(abstainers), h.id, newEndorsement(""))
		h.requireDecision(h.executeBlock(20), committed, 0)
	}
}

// With f = 0 and two members per lineage, one rejection outside the panel exceeds its lineage's budget.
func TestCommitThatAwaitsDissentOutsideTheStageWidensAtOnce(t *testing.T) {
	h := startHarness(t, newPanelFixture(8, func(source *pb.Genesis) {
		source.GetConfiguration().ByzantineCount = 0
		for index, validator := range source.GetConfiguration().GetValidators() {
			validator.Lineage, validator.Sources = source.GetConfiguration().GetValidators()[index%4].GetLineage(), nil
		}
	}))
	id := h.startVoting("key", "network")
	members := h.requirePending(id).GetPanel().Members
	h.runFor(1_000) // These votes give the lineages a timeout of 4 s.
	h.queueVote(members, id, newEndorsement(""))
	requireIDs(t, "widened attempts", h.executeBlock(0).Widened, id)
	for validator := range validatorset.NewRange(8).Subtract(members).All() {
		if h.requirePending(id).IsAskedOf(validator) {
			h.queueVote(validatorset.New(validator), id, newEndorsement(""))
		}
	}
	h.requireDecision(h.executeBlock(0), committed, 0)
}
