package ledger

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// The validator endorses every fifth harmful change at once. Its rejections of the others come after their decisions.
func TestLabelsExcludeNoSlowRejecterFromVersion5(t *testing.T) {
	require.SkipIfShort(t)
	for version, expectedCount := range map[uint32]int{version4: 1, signing.ProtocolVersion: 0} {
		h, slow := newHarness(t), validatorset.New(0)
		h.blockVersion = version
		for caseIndex := range 180 {
			id := h.startVoting(fmt.Sprint(caseIndex), fmt.Sprint(caseIndex))
			if caseIndex%5 == 0 {
				h.queueVote(slow, id, newEndorsement("/0"))
			}
			h.queueVote(everyone.Subtract(slow), id, newRejection("/0"))
			h.requireDecision(h.executeBlock(0), refused, 0)
			h.applyAction(h.draftLabel(uint64(len(h.entries) - 1)))
		}
		requireEqual(t, fmt.Sprint("excluded count in version ", version), len(h.getFirewallDrift().GetExcludedValidators()), expectedCount)
	}
}

func TestFlippedLineageOfAProfileOfFewCasesDeviatesFromVersion5(t *testing.T) {
	for version, expected := range map[uint32]string{version4: "[]", signing.ProtocolVersion: "[lineage-0]"} {
		h := newHarness(t)
		h.blockVersion = version
		h.installProfilesOfFewCases()
		h.judgeNewChanges(15, firstLineage)
		requireEqual(t, fmt.Sprint("deviating lineages in version ", version), fmt.Sprint(h.getFirewallDrift().GetDeviatingLineages()), expected)
	}
}

// In calibration, each lineage errs as a whole on 2% of the cases, and never together with another.
func TestSuspensionNamesOneOfThreeDriftedLineagesFromVersion5(t *testing.T) {
	for version, expected := range map[uint32][]string{version4: {""}, signing.ProtocolVersion: {"lineage-0", "lineage-1", "lineage-2"}} {
		h := newHarness(t, addCanaryRole)
		h.blockVersion = version
		profile := proto.CloneOf(h.Log.FindDomain("firewall").Rule.Profile)
		for _, lineage := range profile.GetLineages() {
			lineage.WrongEndorsements = &pb.Histogram{Weights: []uint64{0, 8}, Counts: []uint64{9800, 200}}
		}
		profile.WrongEndorsements = &pb.Histogram{Weights: []uint64{0, 8}, Counts: []uint64{8400, 1600}}
		h.applyAction(h.draftChange(&pb.Operation{Body: &pb.Operation_InstallProfile{InstallProfile: profile}}))
		for caseIndex := 0; caseIndex < 30 && !h.getFirewallDrift().GetSuspended(); caseIndex++ {
			h.judgeNewChanges(1, firstLineage.Union(validatorset.New(1, 9, 17, 25, 33, 41, 49, 57, 2, 10, 18, 26, 34, 42, 50, 58)))
		}
		if evidence := h.entries[len(h.entries)-1].Entry.GetGovernance().GetAction().GetSuspension().GetDrift(); evidence == nil || !slices.Contains(expected, evidence.GetLineage()) {
			t.Errorf("version %d suspends with %v, expected one of the lineages %q", version, evidence, expected)
		}
	}
}
