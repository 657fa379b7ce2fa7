package ledger

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestRewordingGivesNoDrawBeyondTheAttemptLimit(t *testing.T) {
	h := startHarness(t, newFixture(4, func(source *pb.Genesis) {
		for _, edited := range source.GetConfiguration().GetPolicies() {
			for _, obligation := range edited.GetObligations() {
				obligation.Predicate = "value.ok"
			}
		}
	}))
	decideVariant := func(number uint32, vote *pb.Vote) pb.Outcome {
		proposal := newProposal(fmt.Sprint(number), "edge")
		proposal.Change.Content = strings.Replace(proposal.GetChange().GetContent(), "release", fmt.Sprint(number), 1)
		id := h.admitAttempt(0, h.newAttempt(proposal, 60_000))
		h.queueEvidence(id)
		h.queueVote(h.online, id, vote)
		return h.executeBlock(0).Entries[0].Entry.GetDecision().GetOutcome()
	}
	limit := h.Log.Parameters.GetMaxAttemptsPerChange()
	for number := range limit {
		requireEqual(t, "outcome", decideVariant(number, newRejection("/0")), refused)
	}
	var violation error
	if decideVariant(limit, newEndorsement("")) == committed {
		violation = fmt.Errorf("a change with another reason commits after %d refusals", limit)
	}
	knownbug.ExpectFailure(t, "V4-17", violation, "commits after")
}

func TestProposalThatAnEpochDropsKeepsItsAttempts(t *testing.T) {
	h := newHarness(t)
	decideEarlier := h.orderParameters(&pb.Parameters{CooldownMs: dayMs})
	changeID := h.requirePending(h.startVoting("pending", "a")).GetDraw().ChangeID
	h.enterNextEpoch(decideEarlier())
	var violation error
	if count := h.ledger.cooldown.getCount(changeID); count > 0 {
		violation = fmt.Errorf("the dropped proposal has used %d attempts without a dissent", count)
	}
	knownbug.ExpectFailure(t, "L30", violation, "has used 1 attempts")
}

func TestStoredBudgetBelowOneMemberCommitsWithoutOneValidator(t *testing.T) {
	fixture := editLineages(newFixture(validatorCount), func(lineage *pb.LineageProfile) { lineage.RejectionBudget = 0 })
	h := startInVersion(t, fixture, signing.ProtocolVersion)
	h.queueVote(newSpan(1, validatorCount), h.startVoting("key", "network"), newEndorsement(""))
	var violation error
	if len(h.executeBlock(0).Entries) == 0 {
		violation = errors.New("the proposal waits for the last validator")
	}
	knownbug.ExpectFailure(t, "V5-168", violation, "waits for the last validator")
}
