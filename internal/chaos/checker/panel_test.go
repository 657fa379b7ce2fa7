package checker

import (
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/chaos/history"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestCommitsByPanel(t *testing.T) {
	log := genesistest.NewWithPanels(validatorCount, signing.Ed25519Verifier{}).Log
	c, err := decodeGenesis(signing.Marshal(log.Genesis))
	require.NoError(t, err)
	source, proposalID := log.ListDomains()[0].Rule, signing.Digest{3: 2}
	domainRule := c.rules[string(source.Digest[:])]
	// The panel has validators 8 to 31, the threshold 22 and rejection budgets of 1.
	panel := source.SelectPanel(proposalID).Members
	for name, test := range map[string]struct {
		abstainers, rejecters []int
		isCommitted           bool
	}{
		"threshold":                    {[]int{8}, []int{9}, true},
		"one endorsement too few":      {[]int{8, 9, 10}, nil, false},
		"dissent in the panel":         {nil, []int{8, 16}, false},
		"dissent with other validator": {nil, []int{0, 8, 32, 40, 48, 56}, false},
		"refusal by other validators":  {nil, []int{0, 1, 2, 3, 4, 5, 6, 7, 32, 33, 34, 35, 36, 37, 38, 39}, false},
	} {
		endorsers := slices.Collect(panel.Subtract(validatorset.New(slices.Concat(test.abstainers, test.rejecters)...)).All())
		if domainRule.commitsByPanel(history.Digest(proposalID), newMembers(endorsers...), newMembers(test.rejecters...)) != test.isCommitted {
			t.Errorf("%s: expected a commit: %t", name, test.isCommitted)
		}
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
