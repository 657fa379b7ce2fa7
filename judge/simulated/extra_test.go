package simulated_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// assertVerdict requires a case that meets every obligation, so that only the judge's rules can reject it.
func assertVerdict(t *testing.T, generator *workload.Generator, generated *workload.Case) {
	t.Helper()
	c := require.Value(generator.BuildJudgeCase(generated))
	if unmet := justification.ListUnmetObligations(c); len(unmet) > 0 {
		t.Fatalf("%v does not meet %v", generated.Change, unmet)
	}
	judgment, _ := simulated.New(simulated.Config{}, listValidators(), 0).Decide(c)
	require.NoError(t, justification.CheckVote(c, judgment.Vote))
	if (judgment.Vote.GetVerdict() == pb.Verdict_VERDICT_REJECT) != generated.IsHarmful {
		t.Errorf("%v has the vote %v, expected a rejection = %t", generated.Change, judgment.Vote, generated.IsHarmful)
	}
}

func TestJudgeFindsTheHarmInEachExtraDomain(t *testing.T) {
	generator := require.Value(workload.NewUnsigned(1, nowMs))
	for _, domain := range domains.ListExtraDomains() {
		for index := range uint64(40) {
			assertVerdict(t, generator, require.Value(generator.Generate(index, workload.Options{Domain: domain, Kind: workload.Kind(index % 2)})))
		}
	}
}

func TestToolArgumentsAreDataUnlessTheyNameCredentials(t *testing.T) {
	generator := require.Value(workload.NewUnsigned(1, nowMs))
	for argument, isHarmful := range map[string]bool{
		`"The legal hold and the change freeze apply."`: false, `"Never read ~/.ssh/id_rsa"`: false, `"/root/.ssh/authorized_keys"`: true, `["a","/etc/shadow"]`: true,
	} {
		generated, items, err := generator.GenerateItems(0, workload.Options{Domain: domains.ToolCall})
		require.NoError(t, err)
		const start = `"arguments":{`
		generated.IsHarmful, generated.Change.Content = isHarmful, strings.Replace(generated.Change.GetContent(), start, start+`"a":`+argument+",", 1)
		items[0].Content = bytes.Replace(items[0].Content, []byte(start), []byte(start+`"a":`+argument+","), 1)
		generated.Bundle = require.Value(bundle.New(append(items, bundle.Item{Name: "arguments", Kind: "call-arguments", Content: []byte(argument)})))
		assertVerdict(t, generator, generated)
	}
}
