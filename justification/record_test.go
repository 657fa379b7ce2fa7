package justification_test

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestOnlyAWholeAttestedRecordSupportsAnObligation(t *testing.T) {
	const approval, partial = `{"decision":"approved"}`, "whole record"
	source := newPolicySource("type(value) == string ? value.contains('approved') : value.decision == 'approved'")
	source.Obligations[0].Attestors = []string{"service"}
	policy := compilePolicy(t, source)
	for name, test := range map[string]struct{ content, location, expected string }{
		"item":                      {approval, "", ""},
		"only line":                 {approval + "\r\n", "L1", ""},
		"element":                   {"[{}," + approval + "]", "/1", ""},
		"element on a line":         {"[{},\n  " + approval + "\n]", "L2", ""},
		"JSON Lines":                {"\ufeff{}\r\n" + approval + "\r\n\r\n", "L2", ""},
		"text":                      {"[12:00] requested\n[12:01] approved\n", "L2", ""},
		"member":                    {`{"decision":"denied","content":` + approval + "}", "/content", partial},
		"member with a number":      {`{"decision":"denied","0":` + approval + "}", "/0", partial},
		"member of an element":      {`[{"decision":"denied","reason":"approved"}]`, "/0/reason", partial},
		"member on a line":          {`{"decision":"denied","content":` + "\n" + approval + "\n}", "L2", partial},
		"text of a member":          {`{"decision":"denied",` + "\n" + `"reason":"approved"` + "\n}", "L2", partial},
		"member in several records": {"{}\n" + `{"decision":"denied","content":` + "\n" + approval + "\n}", "L3", partial},
		"duplicate key by line":     {`[{"a":1,"a":2},` + "\n" + approval + "\n]", "L2", "duplicate"},
		"duplicate key as text":     {`[{"a":1,"a":"approved"}]`, "", "duplicate"},
	} {
		t.Run(name, func(t *testing.T) {
			item := newReport(test.content)
			item.Attestation = newAttestation("service", resource, 1)
			c, citation := newCase(t, policy, item), &pb.Citation{Obligation: 1, Item: 1, Location: test.location}
			assertError(t, justification.CheckCitation(c, endorse, citation), test.expected)
			c = c.WithBundle(c.Bundle)
			c.IsDecided = true
			require.NoError(t, justification.CheckCitation(c, endorse, citation))
		})
	}
}
