package evaluation

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge/simulated"
)

// BenchmarkPanelRisk counts, for each panel size, the commits of the same million harmful cases with f liars.
// The profiles are those of the default judges, and the judges are the noisy ones.
func BenchmarkPanelRisk(b *testing.B) {
	variants := []string{"28", "32", "40", "32,64"}
	var committees []*committee
	for _, sizes := range variants {
		path := filepath.Join(b.TempDir(), "scenario.toml")
		require.NoError(b, os.WriteFile(path, fmt.Appendf(nil, "[cluster.panel_options]\nsizes = [%s]\n", sizes), 0o600))
		c, err := newCommittee(b.Context(), committeeDescription{scenario: path}, devnet.Options{Directory: b.TempDir(), ValidatorCount: 64, LoadClientCount: 1})
		require.NoError(b, err)
		var stages []string
		for _, stage := range c.log.ListDomains()[0].Rule.Panels[0].Stages {
			stages = append(stages, fmt.Sprintf("%d of %d", stage.Threshold, stage.Weight))
		}
		b.Logf("sizes %s: %q", sizes, stages)
		committees = append(committees, c)
	}
	first, liars := committees[0], attack{hasByzantine: true}
	makeNoisy(&first.judgeConfig)
	judges := simulated.NewCommittee(first.judgeConfig, first.log.Validators)
	counts, err := countCommits(b.Context(), 1_000_000, func(index uint64) (commits [ruleCount]bool, err error) {
		generated, err := first.unsigned.buildHarmful(liars, index, 0)
		if err != nil {
			return commits, err
		}
		judged, err := first.judgeCase(first.unsigned, judges, generated, votes{endorsers: first.listEndorsingAll(liars)})
		if err != nil {
			return commits, err
		}
		for variant, c := range committees {
			commits[variant] = c.rules[judged.domain].commitsCase(ruleDeclog, judged)
		}
		commits[len(variants)] = first.rules[judged.domain].commitsCase(ruleTwoThirds, judged)
		return commits, nil
	})
	require.NoError(b, err)
	for variant, name := range append(variants, "two-thirds") {
		b.ReportMetric(float64(counts[variant]), "harmful-"+name)
	}
}
