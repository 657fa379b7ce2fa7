package evaluation

import (
	"fmt"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/policy"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// measureCommitRate returns the share of caseCount valid cases that commits while the liars reject and the lost validators are silent.
func (c *committee) measureCommitRate(t testing.TB, caseCount int, liars, lost validatorset.Set) float64 {
	counts := require.Value(countCommits(t.Context(), caseCount, func(index uint64) ([ruleCount]bool, error) {
		return c.decideValid(index, votes{rejecters: liars}, lost)
	}))
	return float64(counts[ruleDeclog]) / float64(caseCount)
}

// BenchmarkLiarsInEachLineage reports the lowest and the highest commit rate over the lineages, whose minimums differ.
func BenchmarkLiarsInEachLineage(b *testing.B) {
	for _, described := range listCommittees()[:2] {
		c := require.Value(newCommittee(b.Context(), described, devnet.Options{Directory: b.TempDir(), ValidatorCount: 64, LoadClientCount: 1}))
		var rates []float64
		for _, lineage := range c.log.ListDomains()[0].Rule.Lineages {
			rates = append(rates, c.measureCommitRate(b, 10_000, validatorset.New(slices.Collect(lineage.Members.All())[:c.log.ByzantineCount]...), validatorset.Set{}))
		}
		b.ReportMetric(100*slices.Min(rates), described.name+"-lowest-%")
		b.ReportMetric(100*slices.Max(rates), described.name+"-highest-%")
	}
}

func TestNoisyJudgesCommit99PercentWithoutAZoneAndWithLiars(t *testing.T) {
	require.SkipIfShort(t)
	c := require.Value(newCommittee(t.Context(), listZoneCommittees()[2], devnet.Options{Directory: t.TempDir(), ValidatorCount: 64, LoadClientCount: 1}))
	var violation error
	if rate := c.measureCommitRate(t, 3000, c.byzantine, policy.ListZones(c.log.Validators)[0].Members); rate < 0.99 {
		violation = fmt.Errorf("%.1f%% of the valid proposals commit, expected 99%%", 100*rate)
	}
	knownbug.ExpectFailure(t, "V4-27", violation, "expected 99%")
}
