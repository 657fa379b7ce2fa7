package justification_test

import (
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestCompilePolicyNamesTheDefect(t *testing.T) {
	for expected, edit := range map[string]func(*pb.Policy){
		"domain is empty":       func(p *pb.Policy) { p.Domain = "" },
		"actions":               func(p *pb.Policy) { p.Actions = nil },
		"has 0 obligations":     func(p *pb.Policy) { p.Obligations = nil },
		"has 17 obligations":    func(p *pb.Policy) { p.Obligations = slices.Repeat(p.Obligations, 17) },
		"is repeated":           func(p *pb.Policy) { p.Obligations = slices.Repeat(p.Obligations, 2) },
		"name is empty":         func(p *pb.Policy) { p.Obligations[0] = nil },
		"item_kind is empty":    func(p *pb.Policy) { p.Obligations[0].ItemKind = "" },
		"max_age_ms is -1":      func(p *pb.Policy) { p.Obligations[0].MaxAgeMs = -1 },
		"at least one attestor": func(p *pb.Policy) { p.Obligations[0].BoundToResource = true },
		"Syntax error":          func(p *pb.Policy) { p.Obligations[0].Predicate = "" },
		"expected bool":         func(p *pb.Policy) { p.Obligations[0].Predicate = "change.action" },
		"invalid matches":       func(p *pb.Policy) { p.Obligations[0].Predicate = "value.matches('(')" },
		"iteration order":       func(p *pb.Policy) { p.Obligations[0].Predicate = "[1].all(a, {'b': 1}.all(key, true))" },
		"time zone":             func(p *pb.Policy) { p.Obligations[0].Predicate = "timestamp(value).getHours('Europe/Paris') < 9" },
		"must be a literal":     func(p *pb.Policy) { p.Obligations[0].Predicate = "matches(change.resource, value)" },
		"has a Unicode class":   func(p *pb.Policy) { p.Obligations[0].Predicate = `value.matches(r'[\pL]')` },
		"folds the case":        func(p *pb.Policy) { p.Obligations[0].Predicate = "value.matches('(?i)é')" },
		"reference to 'value'":  func(p *pb.Policy) { p.Match = "value == 1" },
	} {
		t.Run(expected, func(t *testing.T) {
			source := newPolicySource("true")
			edit(source)
			_, err := justification.CompilePolicy(source)
			assertError(t, err, expected)
		})
	}
}

func TestMatches(t *testing.T) {
	for _, test := range []struct {
		match, action, content string
		expected               bool
	}{
		{"", "test.run", `{}`, true},
		{"", "test.stop", `{}`, false},
		{"change.content.port > 0", "test.run", `{"port":1}`, true},
		{"change.content.port > 0", "test.run", `{"port":0}`, false},
		{"change.content.port > 0", "test.run", `{"port":"1"}`, false},
		{"change.content.port > 0", "test.run", `{}`, false},
	} {
		source := newPolicySource("true")
		source.Match = test.match
		change, err := justification.ParseChange(&pb.Change{Action: test.action, Content: test.content})
		require.NoError(t, err)
		if actual := compilePolicy(t, source).Matches(change); actual != test.expected {
			t.Errorf("%+v: Matches returned %t", test, actual)
		}
	}
}
