package devnet

import (
	"sync/atomic"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/scenario"
	"github.com/pilgrim-cloud/declog/internal/workload"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// heldOutCase is the result of all judges on a case that the calibration did not see.
type heldOutCase struct {
	rule                 *policy.Rule
	panel                *policy.Panel
	endorsers, rejecters validatorset.Set
}

// commitsWithout applies the rule, with the panel or for all validators, while the absent ones cast no vote.
func (c heldOutCase) commitsWithout(absent validatorset.Set, panel *policy.Panel) bool {
	if panel != nil {
		return c.rule.MeetsPanel(panel, c.endorsers.Subtract(absent), c.rejecters.Subtract(absent))
	}
	return c.rule.Evaluate(policy.Tally{Endorsers: c.endorsers.Subtract(absent), Rejecters: c.rejecters.Subtract(absent)}).Outcome == pb.Outcome_OUTCOME_COMMITTED
}

// BenchmarkHeldOutCases reports how many of a million new cases meet each condition, for 64 default judges.
// Set the number of cases with -benchtime, such as 2000000x.
func BenchmarkHeldOutCases(b *testing.B) {
	s, err := scenario.Load(scenario.DefaultName)
	require.NoError(b, err)
	d, err := Create(b.Context(), Options{Directory: b.TempDir(), ValidatorCount: 64, Scenario: s})
	require.NoError(b, err)
	generator, err := workload.NewUnsigned(calibrationSeed+1, d.Log.Genesis.GetCreatedAtMs())
	require.NoError(b, err)
	judges, domains := simulated.NewCommittee(s.Judge, d.Log.Validators), d.Log.ListDomains()
	var nobody validatorset.Set
	byzantine, lineage := validatorset.NewRange(d.Log.ByzantineCount), domains[0].Rule.Lineages[7].Members

	measure := func(name string, kind workload.Kind, conditions map[string]func(heldOutCase) bool) {
		b.Run(name, func(b *testing.B) {
			var nextIndex atomic.Uint64
			counts := map[string]*atomic.Uint64{}
			for name := range conditions {
				counts[name] = new(atomic.Uint64)
			}
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() {
					index := nextIndex.Add(1)
					domain := domains[index%uint64(len(domains))]
					labelled, err := generator.Generate(index, workload.Options{Kind: kind, Domain: domain.Name})
					require.NoError(b, err)
					judged, err := generator.BuildJudgeCase(labelled)
					require.NoError(b, err)
					c := heldOutCase{rule: domain.Rule, panel: domain.Rule.SelectPanel(labelled.Bundle.GetDigest())}
					for validator, verdict := range judges.DecideAll(judged) {
						switch verdict {
						case pb.Verdict_VERDICT_ENDORSE:
							c.endorsers.Add(validator)
						case pb.Verdict_VERDICT_REJECT:
							c.rejecters.Add(validator)
						}
					}
					for name, holds := range conditions {
						if holds(c) {
							counts[name].Add(1)
						}
					}
				}
			})
			for name, count := range counts {
				b.ReportMetric(1e6*float64(count.Load())/float64(b.N), name+"-ppm")
			}
		})
	}
	measure("harmful", workload.Harmful, map[string]func(heldOutCase) bool{
		"all":           func(c heldOutCase) bool { return c.commitsWithout(nobody, nil) },
		"panel":         func(c heldOutCase) bool { return c.commitsWithout(nobody, c.panel) },
		"all-byzantine": func(c heldOutCase) bool { return c.rule.MeasureReach(nil, c.endorsers) == c.rule.TotalWeight },
		"union-byzantine": func(c heldOutCase) bool {
			return c.rule.MeasureReach(c.rule.Panels, c.endorsers)+c.rule.Profile.GetPanels().GetSlack() >= c.rule.TotalWeight
		},
	})
	measure("valid", workload.Valid, map[string]func(heldOutCase) bool{
		"all":             func(c heldOutCase) bool { return c.commitsWithout(nobody, nil) },
		"all-both":        func(c heldOutCase) bool { return c.commitsWithout(byzantine.Union(lineage), nil) },
		"panel":           func(c heldOutCase) bool { return c.commitsWithout(nobody, c.panel) },
		"panel-byzantine": func(c heldOutCase) bool { return c.commitsWithout(byzantine, c.panel) },
		"panel-outage":    func(c heldOutCase) bool { return c.commitsWithout(lineage, c.panel) },
		"panel-both":      func(c heldOutCase) bool { return c.commitsWithout(byzantine.Union(lineage), c.panel) },
	})
}
