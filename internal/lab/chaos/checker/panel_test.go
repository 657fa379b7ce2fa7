package checker

import (
	"math/rand/v2"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestCommitsByPanelAgreeWithPackagePolicy(t *testing.T) {
	log := genesistest.NewWithPanels(validatorCount, signing.Ed25519Verifier{}).Log
	c, err := decodeGenesis(signing.Marshal(log.Genesis))
	require.NoError(t, err)
	source := log.ListDomains()[0].Rule
	domainRule := c.rules[string(source.Digest[:])]
	random, stageSizes := rand.New(rand.NewPCG(1, 1)), map[int]int{}
	for range 20_000 {
		panel := source.Panels[random.IntN(len(source.Panels))]
		tally := policy.Tally{Endorsers: panel.Stages[random.IntN(len(panel.Stages)-1)].Members, Panel: panel, IsPastDeadline: true}
		lineage := random.IntN(len(source.Lineages))
		if random.IntN(4) == 0 {
			tally.WaivedLineage = source.Lineages[lineage].Name
		}
		for range random.IntN(30) {
			validator := []int{random.IntN(validatorCount), lineage + 8*random.IntN(8)}[random.IntN(2)]
			if tally.Endorsers.Remove(validator); random.IntN(2) == 0 {
				tally.Rejecters.Add(validator)
			}
		}
		result := source.EvaluateTally(tally)
		isCommitted := result.Outcome == pb.Outcome_OUTCOME_COMMITTED
		if isCommitted && result.Stage != nil {
			stageSizes[result.Stage.Members.Count()]++
		} else if isCommitted {
			continue
		}
		decision := &pb.Decision{Panel: panel.Number, WaivedLineage: tally.WaivedLineage}
		if domainRule.commitsByPanel(decision, decodeMembers(tally.Endorsers.Encode()), decodeMembers(tally.Rejecters.Encode())) != isCommitted {
			t.Fatalf("the checker disagrees with the result %+v of package policy on %+v", result, tally)
		}
	}
	if len(stageSizes) != len(source.Panels[0].Stages)-1 {
		t.Errorf("commits by stage size are %v, expected some for each stage", stageSizes)
	}
	withoutLineage := validatorset.NewRange(validatorCount).Subtract(source.Lineages[0].Members)
	if err := domainRule.checkPanels(&pb.PanelSet{Members: [][]byte{withoutLineage.Encode()}}); err == nil {
		t.Error("checkPanels accepted a panel that lacks a lineage")
	}
	log.Configuration.Profiles[0].Panels.Slack++
	if err := domainRule.checkPanels(log.Configuration.Profiles[0].Panels); err == nil {
		t.Error("checkPanels accepted a threshold that t validators reach")
	}
}
