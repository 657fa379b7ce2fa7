package justification

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/types"
	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// grammar maps each nonterminal, which is a Greek letter, to its productions. The first one must end the recursion.
type grammar map[rune][]string

func (g grammar) generateText(random *rand.Rand, symbol rune, depth int) string {
	productions := g[symbol]
	if productions == nil {
		return string(symbol)
	} else if depth == 0 {
		productions, depth = productions[:1], 2
	}
	var text strings.Builder
	for _, next := range productions[random.IntN(len(productions))] {
		text.WriteString(g.generateText(random, next, depth-1))
	}
	return text.String()
}

func TestAutomatonAgreesWithRegexp(t *testing.T) {
	patterns := grammar{
		'α': {"β", "αα", "αα", "βα", "(α|α)", "(α)*", "(α)+?", "(α)?", "(α){2}", "(?i:α)", "(?s:α)", "(?m:α)"},
		'β': {"a", "k", "K", "1", " ", `\n`, ".", "^", "$", `\b`, `\B`, `\w`, `[^a]`, `[[:cntrl:]]`, `\z`, "é", `[^\s\S]`},
		'γ': {"", "aγ", "aγ", "kγ", "Kγ", "1γ", " γ", "\nγ", "aγ", "kγ", "\u212a"},
	}
	random, matchCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 3000 {
		pattern := patterns.generateText(random, 'α', 4)
		a, expected := require.Value(compileAutomaton(pattern)), regexp.MustCompile(pattern)
		for range 30 {
			text := patterns.generateText(random, 'γ', 8)
			if isMatched := a.matchString(text); isMatched != expected.MatchString(text) {
				t.Fatalf("the result of %q on %q is %t", pattern, text, isMatched)
			} else if isMatched {
				matchCount++
			}
		}
	}
	if matchCount < 10_000 || matchCount > 80_000 {
		t.Errorf("%d of 90,000 texts match, expected 10,000 to 80,000", matchCount)
	}
	full := require.Value(compileAutomaton("1[01]{12}$"))
	for number := range 1 << 14 {
		if text := fmt.Sprintf("%014b", number); full.matchString(text) != (text[1] == '1') || len(full.states) > maxAutomatonStates {
			t.Fatalf("the result on %q is wrong, or %d states are too many", text, len(full.states))
		}
	}
}

func TestClosureAgreesWithTheInterpreterAndBoundsItsCost(t *testing.T) {
	require.SkipIfShort(t)
	expressions := grammar{
		'α': {
			"β == β", "(α && α)", "(α || α)", "(α || β)", "!(α)", "(α ? α : α)", "γ == γ", "γ != γ", "γ < γ", "γ >= γ", "γ in δ", "has(γ.a)", "γ.matches('^a.*b|x{3}')",
			"γ.contains(γ)", "γ.startsWith(γ)", "δ.all(x, α)", "δ.exists(x, α)", "δ.exists_one(value, α)", "[γ].all(string, α)", "lists.names.covers(γ)", "type(γ) == string",
			"type(γ) == list", "isCIDR(γ)", "cidr(value.range).containsCIDR(γ)", "timestamp(γ) > timestamp(0)",
		},
		'β': {
			"x", "x", "value.a", "value.long", "value.number", "value.large", "value.list", "value.object", "value.none", "value.missing", "value.range", "value.time", "dyn(change.content)",
			"dyn(change.resource)", "change.content.a", "dyn(policy.digest)", "dyn(1)", "dyn(2.0)", "dyn(2u)", "dyn('ab')", "dyn(true)", "dyn(null)", "dyn([])",
		},
		'γ': {"β", "β", "β", "β", "dyn(γ + γ)", "dyn(γ / γ)", "dyn(size(γ))", "dyn(int(γ))", "dyn(string(γ))", "dyn(normalizeName(γ))", "γ.a", "dyn(δ[1])", "γ[γ]", "dyn(δ)", "(α ? γ : γ)"},
		'δ': {"value.list", "value.texts", "value.object", "[γ]", "[γ, γ]", "['ab', 'c']", "[1, 2]", "lists.names", "δ.map(x, γ)"},
	}
	policy := require.Value(CompilePolicy(&pb.Policy{
		Domain: "a", Actions: []string{"a"}, Lists: []*pb.PolicyList{{Name: "names", Values: []string{"a?", "ab"}}}, Obligations: []*pb.Obligation{{Name: "a", ItemKind: "a", Predicate: "true"}},
	}))
	record := `{"a":"ab","long":"` + strings.Repeat("a", 900) + `","number":2,"large":9007199254740993,"list":[2,"ab",[2],{"a":2}],"texts":["c","ab"],` +
		`"object":{"a": "ab"},"none":null,"range":"10.0.0.0/8","time":"2020-01-01T00:00:00Z"}`
	variables := activation{
		policy: policy, change: require.Value(ParseChange(&pb.Change{Resource: "ab", Content: `{"a":"ab"}`})),
		value: convertValue(gjson.Parse(record), false), valueSize: len(record), limitsOperands: true, requiresBool: true,
	}
	loadEnvironment, random := policy.lists.extendEnvironment(loadPredicateEnvironment), rand.New(rand.NewPCG(1, 2))
	environment, resultCounts := require.Value(loadEnvironment()), map[types.Bool]int{}
	for range 6000 {
		source := "[value.a].all(x, " + expressions.generateText(random, 'α', 1+random.IntN(3)) + ")"
		compiled, err := compileExpression(loadEnvironment, source)
		if err != nil {
			continue
		}
		frame := &closureFrame{activation: variables}
		result, isDecided := compiled.loadClosure()(frame).(types.Bool)
		if !isDecided {
			continue
		}
		resultCounts[result]++
		if err := compiled.interpret(new(variables)); bool(result) != (err == nil) || err != nil && !errors.Is(err, errPredicateFalse) {
			t.Fatalf("%s: the closure yields %v, and the interpreter the error %v", source, result, err)
		}
		checked, _ := environment.Compile(source)
		for _, tracking := range []cel.ProgramOption{cel.CostTracking(operandCostEstimator{}), cel.CostLimit(maxExpressionCost)} {
			_, details, _ := require.Value(buildProgram(environment, checked, cel.EvalOptions(cel.OptOptimize), tracking)).Eval(new(variables))
			if cost := *details.ActualCost(); cost > uint64(frame.costBound) {
				t.Fatalf("%s: the cost is %d, expected at most %d", source, cost, frame.costBound)
			}
		}
	}
	if min(resultCounts[types.False], resultCounts[types.True]) < 500 {
		t.Errorf("the closures' results are %v, expected at least 500 of each", resultCounts)
	}
}
