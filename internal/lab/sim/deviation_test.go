package sim

import (
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/protocol/drift"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// A lineage of the shipped committee endorses every canary, except for its Byzantine members.
func TestLyingMembersHideNoDrift(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	rule := loadShippedCommittee("healthy").getFixture().Log.FindDomain("firewall").Rule
	for byzantineCount := range 6 {
		test, endorsers := drift.NewDeviationTest(rule), validatorset.New(slices.Collect(rule.Lineages[0].Members.All())[byzantineCount:]...)
		for range 15 {
			test.ObserveCase(endorsers, validatorset.NewRange(64).Subtract(endorsers))
		}
		if deviating := test.ListDeviating(); !slices.Equal(deviating, []string{rule.Lineages[0].Name}) {
			t.Errorf("with %d Byzantine members, lineages %q deviate, expected %q", byzantineCount, deviating, rule.Lineages[0].Name)
		}
	}
}

func TestLyingMembersPreventNoExclusion(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	for _, domain := range loadShippedCommittee("healthy").getFixture().Log.ListDomains() {
		for _, lineage := range domain.Rule.Lineages {
			test, endorsers := drift.NewExclusionTest(domain.Rule, 64), validatorset.New(slices.Collect(lineage.Members.All())[3:]...)
			for range 35 {
				test.ObserveCase(endorsers, validatorset.NewRange(64).Subtract(endorsers))
			}
			if excluded := test.FindExcluded(); excluded != endorsers {
				t.Errorf("%s, %s: validators %v are excluded, expected %v", domain.Name, lineage.Name, excluded, endorsers)
			}
		}
	}
}
