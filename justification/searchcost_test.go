package justification_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const nestedLoops = "value.exists(a, value.exists(b, a + b == -1.0))"

func TestSearchStopsAtItsTotalCost(t *testing.T) {
	// The evaluation of each line is within its own cost limit.
	c := newCase(t, compilePolicy(t, newPolicySource(nestedLoops)), newReport(strings.Repeat(formatList("1", 100)+"\n", 100)+"[0,-1]\n"))
	_, unmet := justification.FindSupport(c)
	if unmet == nil {
		t.Fatal("the search reached line 101, expected it to stop at its total cost")
	}
	assertError(t, unmet.Cause, "total cost limit of 5000000")
	assertError(t, errors.Join(justification.ListFaults(c, &pb.Citation{Obligation: 1})...), "total cost limit of 5000000")
	require.NoError(t, justification.CheckCitation(c, endorse, &pb.Citation{Obligation: 1, Item: 1, Location: "L101"}))
}

func TestSearchReachesTheLastLineOfAnOrdinaryLog(t *testing.T) {
	line := `{"output":"` + strings.Repeat("x", 3000) + `","steps":` + formatList(`{"result":"skip"}`, 20) + "}\n"
	content := strings.Repeat(line, justification.MaxRecords-1) + strings.Replace(line, "skip", "pass", 1)
	citations, unmet := justification.FindSupport(newCase(t, compilePolicy(t, newPolicySource("value.steps.exists(s, s.result == 'pass')")), newReport(content)))
	if unmet != nil || citations[0].GetLocation() != "L4096" {
		t.Errorf("citations are %v and the unmet obligation is %v, expected line 4096", citations, unmet)
	}
}

func BenchmarkCostlySearch(b *testing.B) {
	lines := strings.Repeat(formatList("1", 1901)+"\n", justification.MaxRecords)
	for name, test := range map[string]struct{ content, predicate string }{
		"comparison":    {lines, "value.result == 'pass'"},
		"one loop":      {lines, "value.exists(a, a == 'pass')"},
		"nested loops":  {lines, nestedLoops},
		"nested arrays": {strings.Repeat("[", 1000) + formatList("1", 7_800_000) + strings.Repeat("]", 1000), "value.result == 'pass'"},
	} {
		b.Run(name, func(b *testing.B) {
			c := newCase(b, compilePolicy(b, newPolicySource(test.predicate)), newReport(test.content))
			for b.Loop() {
				justification.FindSupport(c.WithBundle(c.Bundle))
			}
		})
	}
}
