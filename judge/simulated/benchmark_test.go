package simulated_test

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	"github.com/pilgrim-cloud/declog/justification"
)

// runOverCases calls run on generated valid cases, each time with a parsed change and nothing memoized in the Case.
func runOverCases(b *testing.B, shape workload.Shape, run func(*justification.Case)) {
	generator := newGenerator(b, shape)
	cases := make([]*justification.Case, 256)
	for index := range cases {
		cases[index] = generateCase(b, generator, index, workload.Options{})
	}
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		c := cases[index%len(cases)]
		run(&justification.Case{Change: c.Change, Bundle: c.Bundle, Policy: c.Policy, ExpiresAtMs: c.ExpiresAtMs})
	}
}

func BenchmarkDecideAndCheckVote(b *testing.B) {
	judge := simulated.New(simulated.Config{}, listValidators(), 0)
	for name, shape := range map[string]workload.Shape{"small": workload.Small, "typical": workload.Typical, "incompressible": workload.Incompressible} {
		b.Run(name, func(b *testing.B) {
			runOverCases(b, shape, func(c *justification.Case) {
				if _, unmet := justification.FindSupport(c); unmet != nil {
					b.Fatal(unmet.Cause)
				}
				judgment, _ := judge.Decide(c)
				require.NoError(b, justification.CheckVote(c, judgment.Vote))
			})
		})
	}
}

func BenchmarkDecideAll(b *testing.B) {
	committee := simulated.NewCommittee(simulated.NewDefaultConfig(), listValidators())
	runOverCases(b, workload.Small, func(c *justification.Case) { committee.DecideAll(c) })
}

func BenchmarkParseChangeAndMatch(b *testing.B) {
	runOverCases(b, workload.Small, func(c *justification.Case) {
		change, err := justification.ParseChange(c.Change.Change)
		if err != nil || !c.Policy.Matches(change) {
			b.Fatalf("change %v does not match: %v", c.Change.Change, err)
		}
	})
}
