package evaluation

import (
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing/signingtest"
)

func TestWorstLiarsCompleteAnyZoneStage(t *testing.T) {
	rule := genesistest.New(64, signingtest.Verifier{}, func(source *pb.Genesis) {
		for index, validator := range source.GetConfiguration().GetValidators() {
			validator.Zone = fmt.Sprint("zone-", index/16)
		}
	}).Log.ListDomains()[0].Rule
	if len(rule.ListZoneStages()) != 4 {
		t.Fatalf("the rule has %d zone stages, expected 4", len(rule.ListZoneStages()))
	}
	for index, stage := range rule.ListZoneStages() {
		// Two of the liars must supply the minimum of the last lineage.
		wrong := stage.Members.Subtract(rule.Lineages[7].Members)
		for validator := range wrong.All() {
			if rule.SumWeight(wrong)+5 > stage.Threshold {
				wrong.Remove(validator)
			}
		}
		for liarCount, expected := range map[int]bool{4: false, 5: true} {
			if liars := selectWorstLiars(rule, wrong, liarCount); liars.Count() != liarCount || rule.CanDecide(wrong.Union(liars), "") != expected {
				t.Errorf("stage %d: liars are %b, expected %d that commit: %t", index, liars[0], liarCount, expected)
			}
		}
	}
}

// BenchmarkZoneRisk logs the rows of 'declog evaluate' that have zones. For a tenth as many cases, it then replaces
// the judges of each committee, and of one without zones, by the noisy ones.
func BenchmarkZoneRisk(b *testing.B) {
	const caseCount = 1_000_000
	for _, described := range append(listZoneCommittees(), committeeDescription{name: "no zones", scenario: "healthy"}) {
		c := require.Value(newCommittee(b.Context(), described, devnet.Options{Directory: b.TempDir(), ValidatorCount: 64, LoadClientCount: 1}))
		for _, domain := range c.log.ListDomains() {
			stages := domain.Rule.ListStages(nil)
			fmt.Printf("%s: delta %d ppb, q %d, %d panels, last stage %d of %d\n", described.name,
				domain.Rule.Profile.GetDeltaPpb(), domain.Rule.Threshold, len(domain.Rule.Panels), stages[len(stages)-1].Threshold, stages[len(stages)-1].Weight)
		}
		for _, a := range described.attacks {
			fmt.Printf("%+v\n", require.Value(c.measureAttack(b.Context(), a, caseCount)))
		}
		makeNoisy(&c.judgeConfig)
		c.judges = simulated.NewCommittee(c.judgeConfig, c.log.Validators)
		fmt.Println(described.name, "with noisy judges:", require.Value(countCommits(b.Context(), caseCount/10, func(index uint64) ([ruleCount]bool, error) {
			return c.decideHarmful(attack{targetsStages: true}, index)
		})))
	}
}
