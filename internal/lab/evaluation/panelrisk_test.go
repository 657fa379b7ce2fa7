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

// BenchmarkPanelRisk counts the commits of a million harmful cases, with noisy judges and f liars, for each panel size.
func BenchmarkPanelRisk(b *testing.B) {
	for _, sizes := range []string{"28", "32", "40", "32,64"} {
		b.Run(sizes, func(b *testing.B) {
			path := filepath.Join(b.TempDir(), "scenario.toml")
			require.NoError(b, os.WriteFile(path, fmt.Appendf(nil, "[cluster.panel_options]\nsizes = [%s]\n", sizes), 0o600))
			c, err := newCommittee(b.Context(), committeeDescription{scenario: path}, devnet.Options{Directory: b.TempDir(), ValidatorCount: 64, LoadClientCount: 1})
			require.NoError(b, err)
			// The judges get worse after the calibration, so that the profiles are those of the default judges.
			makeNoisy(&c.judgeConfig)
			c.judges = simulated.NewCommittee(c.judgeConfig, c.log.Validators)
			result, err := c.measureAttack(b.Context(), attack{hasByzantine: true}, 1_000_000)
			require.NoError(b, err)
			for _, stage := range c.log.ListDomains()[0].Rule.Panels[0].Stages {
				b.Logf("%d of %d", stage.Threshold, stage.Weight)
			}
			b.ReportMetric(float64(result.Harmful[ruleDeclog]), "harmful")
			b.ReportMetric(float64(result.Harmful[ruleNoPanels]), "harmful-without-panels")
			b.ReportMetric(float64(result.Harmful[ruleTwoThirds]), "harmful-two-thirds")
			b.ReportMetric(100*float64(result.Valid[ruleDeclog])/float64(result.ValidCount), "valid-%")
		})
	}
}
