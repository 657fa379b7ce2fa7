package ledger

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// labelNewChanges has endorsers endorse changeCount distinct changes, and labels each as harmful.
func (h *harness) labelNewChanges(changeCount int, endorsers validatorset.Set) {
	h.t.Helper()
	for range changeCount {
		h.judgeNewChanges(1, endorsers)
		h.applyAction(h.draftLabel(uint64(len(h.entries) - 1)))
	}
}

// The other three members of the lineage reject the same cases, so the drift test allows for these five as liars.
var hiddenEndorsers = validatorset.New(0, 8, 16, 24, 32)

func TestEndorsementsOfAHiddenDriftDoNotCount(t *testing.T) {
	h := newHarness(t)
	h.blockVersion = version4 // Its labels exclude validators. The harness has only one client, which must not be a canary here.
	pending := h.startVoting("pending", "pending")
	h.queueVote(newSpan(0, 48), pending, newEndorsement("/0"))
	h.labelNewChanges(40, hiddenEndorsers)
	h.blockVersion = signing.ProtocolVersion
	requireEqual(t, "excluded count", len(h.getFirewallDrift().GetExcludedValidators()), 5)

	h.queueVote(newSpan(48, 53), pending, newEndorsement("/0"))
	h.queueVote(newSpan(0, 53), h.startVoting("new", "new"), newEndorsement("/0"))
	h.executeBlock(0)
	requireEqual(t, "pending count with q - 1 other endorsers", h.ledger.CountPending(), 2)

	// If the five are the liars, they have not stopped the domain.
	h.requireDecision(h.judgeProposal("valid", everyone.Subtract(hiddenEndorsers)), committed, 0)
}

func TestCasesThatAClientChoosesExcludeNoValidator(t *testing.T) {
	h := newHarness(t)
	h.judgeNewChanges(40, hiddenEndorsers)
	requireEqual(t, "excluded count", len(h.getFirewallDrift().GetExcludedValidators()), 0)
}

func TestExcludedValidatorsRecoverByRejectingCanaries(t *testing.T) {
	require.SkipIfShort(t)
	h := newHarness(t, addCanaryRole)
	h.judgeNewChanges(40, hiddenEndorsers)
	requireEqual(t, "excluded count", len(h.getFirewallDrift().GetExcludedValidators()), 5)
	h.judgeNewChanges(31, validatorset.Set{})
	requireEqual(t, "excluded count after the recovery", len(h.getFirewallDrift().GetExcludedValidators()), 0)
}

func TestLineageThatAbstainsOnMostCanariesIsNeitherExcludedNorDeviating(t *testing.T) {
	require.SkipIfShort(t)
	h := newHarness(t, addCanaryRole)
	for caseIndex := range 160 {
		id, vote := h.startVoting(fmt.Sprint(caseIndex), fmt.Sprint(caseIndex)), newAbstention(pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN)
		h.queueVote(firstLineage.Subtract(hiddenEndorsers), id, vote)
		if caseIndex%4 == 0 {
			vote = newEndorsement("/0")
		}
		h.queueVote(hiddenEndorsers, id, vote)
		h.queueVote(everyone.Subtract(firstLineage), id, newRejection("/0"))
		requireEqual(t, "entry count", len(h.executeBlock(0).Entries), 1)
	}
	requireEqual(t, "excluded count", len(h.getFirewallDrift().GetExcludedValidators()), 0)
	requireEqual(t, "deviating count", len(h.getFirewallDrift().GetDeviatingLineages()), 0)
}

func TestEndorserIsExcludedAlthoughItsLineageErredOftenInCalibration(t *testing.T) {
	require.SkipIfShort(t)
	h := newHarness(t, addCanaryRole)
	profile := proto.CloneOf(h.Log.FindDomain("firewall").Rule.Profile)
	profile.Lineages[0].WrongEndorsements = &pb.Histogram{Weights: []uint64{0, 1}, Counts: []uint64{160, 160}}
	h.applyAction(h.draftChange(&pb.Operation{Body: &pb.Operation_InstallProfile{InstallProfile: profile}}))
	h.judgeNewChanges(35, validatorset.New(0))
	requireEqual(t, "list of excluded validators", fmt.Sprint(h.getFirewallDrift().GetExcludedValidators()), "[validator-0]")
}
