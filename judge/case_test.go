package judge_test

import (
	"sync"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
)

// openConcurrently opens one case callCount times with a new opener, as an agent does that restarts beside a backlog.
func openConcurrently(callCount int) map[*justification.Policy]bool {
	generator := require.Value(workload.NewUnsigned(1, 1_800_000_000_000))
	generated := require.Value(generator.Generate(0, workload.Options{}))
	c := require.Value(generator.BuildJudgeCase(generated))
	evidence := c.Bundle.GetEvidence()
	opener, opened := judge.NewCaseOpener(1<<20), make([]*justification.Case, callCount)
	var group sync.WaitGroup
	for index := range opened {
		group.Go(func() {
			opened[index] = require.Value(opener.OpenCase(generated.Change, evidence, c.Policy.Source, c.ExpiresAtMs))
		})
	}
	group.Wait()
	policies := map[*justification.Policy]bool{}
	for _, openedCase := range opened {
		policies[openedCase.Policy] = true
	}
	return policies
}

func TestConcurrentCasesCompileTheirPolicyOnce(t *testing.T) {
	t.Parallel()
	if policyCount := len(openConcurrently(64)); policyCount != 1 {
		t.Fatalf("the cases have %d compiled policies, expected 1", policyCount)
	}
}
