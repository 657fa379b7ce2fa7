package justification_test

import (
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func newListPolicy(match string) *pb.Policy {
	return &pb.Policy{
		Domain: "a", Actions: []string{"a"}, Match: match, Obligations: []*pb.Obligation{{Name: "rule", ItemKind: "note", Predicate: "change.content.is_safe"}},
		Lists: []*pb.PolicyList{{Name: "names", Values: []string{"Get*", "iam:L?st", "group/*", "a+b"}}, {Name: "empty"}},
	}
}

func TestListCoversNamesByItsPatterns(t *testing.T) {
	policy := compilePolicy(t, newListPolicy("lists.names.covers(change.resource) || lists.empty.covers(change.resource)"))
	for name, expected := range map[string]bool{
		"get": true, "s3:GETObject": true, "storage.objects.get": true, "IAM:List": true, "group/a.b\n": true, "a+b": true,
		"": false, "s3:": false, "s3:Forget": false, "a.get.delete": false, "iam:Lst": false, "iam:Lists": false, "x:iam:List": false, "aab": false,
	} {
		if actual := policy.Matches(require.Value(justification.ParseChange(&pb.Change{Action: "a", Resource: name, Content: "{}"}))); actual != expected {
			t.Errorf("covers(%q) is %t, expected %t", name, actual, expected)
		}
	}
}

func TestInvalidListsConditionsAndDependenciesDoNotCompile(t *testing.T) {
	for expected, edit := range map[string]func(*pb.Policy){
		"undeclared reference":     func(p *pb.Policy) { p.Match = "lists.nmaes.covers('a')" },
		"expected a unique name":   func(p *pb.Policy) { p.Lists[1].Name = "names" },
		"expected printable ASCII": func(p *pb.Policy) { p.Lists[1].Values = []string{"Get* "} },
		"the limit is 32768":       func(p *pb.Policy) { p.Lists[1].Values = []string{strings.Repeat("a", 32<<10)} },
		"condition: ":              func(p *pb.Policy) { p.Obligations[0].Condition = "value.a" },
		"braces enclose":           func(p *pb.Policy) { p.Obligations[0].DependsOn = []string{"{a.b}"} },
		"at least one attestor":    func(p *pb.Policy) { p.Obligations[0].SingleUse = true },
		"needs depends_on":         func(p *pb.Policy) { p.Obligations[0].DescribesResult = true },
	} {
		source := newListPolicy("")
		edit(source)
		_, err := justification.CompilePolicy(source)
		assertError(t, err, expected)
	}
}

func TestObligationAppliesUnlessItsConditionIsFalse(t *testing.T) {
	source := newListPolicy("")
	source.Obligations[0].Condition = "change.content.is_public"
	for content, expected := range map[string]bool{`{"is_public":false}`: false, `{"is_public":true}`: true, `{"is_public":"yes"}`: true, `{}`: true} {
		if actual := compilePolicy(t, source).BreaksRule(1, require.Value(justification.ParseChange(&pb.Change{Action: "a", Content: content}))); actual != expected {
			t.Errorf("BreaksRule is %t for %s, expected %t", actual, content, expected)
		}
	}
}

func TestForbiddenChangeWithoutAMatchGoesToItsOnlyCandidate(t *testing.T) {
	source := newListPolicy("size(change.content) == 0")
	source.RulesApplyWithoutMatch = true
	refusing, plain, matching := compilePolicy(t, source), compilePolicy(t, newListPolicy(source.GetMatch())), compilePolicy(t, newListPolicy(""))
	type policies = []*justification.Policy
	for index, test := range []struct {
		policies policies
		isSafe   string
		expected int
	}{
		{policies{refusing}, "false", 0}, {policies{refusing}, "true", -1}, {policies{plain}, "false", -1},
		{policies{refusing, matching}, "false", 1}, {policies{refusing, plain}, "false", -1},
	} {
		change := require.Value(justification.ParseChange(&pb.Change{Action: "a", Content: `{"is_safe":` + test.isSafe + "}"}))
		if actual := justification.SelectPolicy(change, len(test.policies), func(index int) *justification.Policy { return test.policies[index] }); actual != test.expected {
			t.Errorf("test %d selects policy %d, expected %d", index, actual, test.expected)
		}
	}
}
