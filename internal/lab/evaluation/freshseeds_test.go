package evaluation

import (
	"math/rand/v2"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// BenchmarkNoisyJudgesWithRandomSeed repeats the scenario "noisy judges", with new errors in the calibration and in the evaluation.
func BenchmarkNoisyJudgesWithRandomSeed(b *testing.B) {
	described := committeeDescription{scenario: "healthy", editJudges: func(config *simulated.Config) {
		makeNoisy(config)
		config.Seed = rand.Uint64N(1e9)
	}}
	c := require.Value(newCommittee(b.Context(), described, devnet.Options{Directory: b.TempDir(), ValidatorCount: 64, LoadClientCount: 1}))
	for _, domain := range c.log.ListDomains() {
		b.Logf("seed %d, %s: q is %d", c.judgeConfig.Seed, domain.Name, domain.Rule.Threshold)
	}
	result := require.Value(c.measureAttack(b.Context(), attack{hasByzantine: true}, 1_000_000))
	b.ReportMetric(float64(result.Harmful[ruleTwoThirds]), "harmful-two-thirds")
	b.ReportMetric(float64(result.Harmful[ruleDeclog]), "harmful-declog")
	b.ReportMetric(float64(result.Valid[ruleDeclog]), "valid-liars")
	b.ReportMetric(float64(result.Valid[ruleWaiver]), "valid-liars-waiver")
	for name, a := range map[string]attack{"healthy": {}, "one-lineage": {isConcentrated: true}} {
		faulty := votes{rejecters: c.listEndorsingAll(a)}
		counts := require.Value(countCommits(b.Context(), result.ValidCount, func(index uint64) ([ruleCount]bool, error) { return c.decideValid(index, faulty, validatorset.Set{}) }))
		b.ReportMetric(float64(counts[ruleDeclog]), "valid-"+name)
		b.ReportMetric(float64(counts[ruleWaiver]), "valid-"+name+"-waiver")
	}
}
