package ledger

import (
	"errors"
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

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

func TestStoredProfileThatMayCountMissingVotesCommitsNothing(t *testing.T) {
	fixture := editLineages(newFixture(validatorCount), func(lineage *pb.LineageProfile) {
		lineage.UnusableRemainder = &pb.Histogram{Weights: []uint64{0}, Counts: []uint64{320}}
	})
	h := startInVersion(t, fixture, signing.ProtocolVersion)
	requireEqual(t, "MayCountMissingVotes", policy.MayCountMissingVotes(h.Log.FindDomain("firewall").Rule.Profile, h.Log.Configuration), true)
	h.queueVote(everyone, h.startVoting("key", "network"), newEndorsement(""))
	var violation error
	if h.executeBlock(0).Entries[0].Entry.GetDecision().GetOutcome() == committed {
		violation = errors.New("the proposal commits under the stored profile")
	}
	knownbug.ExpectFailure(t, "V5-12", violation, "under the stored profile")
}
