package sim

import (
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/protocol/drift"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// A lineage of the shipped committee endorses every canary, except for its Byzantine members.
func TestLyingMembersHideNoDrift(t *testing.T) {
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
