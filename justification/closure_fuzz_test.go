package justification

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// typedExpressions has statically typed operands, for which cel-go selects other overloads and folds constants, and loop variables that shadow other names.
// The nonterminals are α bool, σ string, ι int, φ double, τ timestamp, θ duration, κ CIDR, π IP address, δ list and γ dyn.
var typedExpressions = grammar{
	'α': {
		"σ == σ", "(α && α)", "(α || α)", "(γ && α)", "!(α)", "!γ", "(α ? α : α)", "(γ ? γ : α)", "(α) == (α)", "true", "false", "γ == γ", "γ != γ", "γ <= γ", "γ > γ",
		"ι < φ", "φ >= γ", "γ < ι", "uint(γ) > φ", "φ != φ", "σ < γ", "τ < γ", "τ == τ", "θ > θ", "bytes(σ) == b'ab'", "bool(γ)", "γ != null", "κ == κ", "π != π",
		"σ in δ", "γ in δ", "ι in [1, 2]", "has(γ.a)", "has(change.content.a)", "has((α ? value : γ).a)", "matches(σ, 'a+$')", `γ.matches(r'(?i)\bAB')`, "σ.endsWith(γ)", "σ.contains(σ)",
		"δ.all(x, α)", "δ.exists(x, α)", "δ.exists_one(x, α)", "value.texts.exists_one(x, α)", "[value].all(change, α)", "[value].exists(policy, α)", "[value].all(lists, α)",
		"δ.all(int, α)", "δ.exists(value, α)", "lists.names.covers(σ)", "δ.covers(γ)", "type(γ) == type(γ)", "type(γ) == int", "type(γ) != map", "type(γ) == null_type",
		"type(γ) == net.IP", "type(γ) == google.protobuf.Timestamp", "isIP(σ)", "ip.isCanonical(σ)", "κ.containsIP(π)", "κ.containsIP(γ)", "κ.containsCIDR(κ)", "π.isLoopback()",
	},
	'σ': {
		"'ab'", "''", "'é'", "'2'", "'::1'", "change.resource", ".change.resource", "policy.digest", "string(γ)", "string(φ)", "string(π)", "(σ + σ)", "(σ + γ)", "normalizeName(γ)",
		"(α ? σ : σ)", "lists.names[ι]", "value.long", "x",
	},
	'ι': {
		"1", "0", "-1", "9223372036854775807", "size(γ)", "σ.size()", "size(δ)", "int(γ)", "int(φ)", "(ι + ι)", "(ι * γ)", "(γ - ι)", "(ι % ι)", "-(ι)",
		"τ.getHours()", "τ.getDayOfWeek()", "γ.getSeconds()", "θ.getMilliseconds()", "κ.prefixLength()", "π.family()", "totalPrefixLength([κ])", "totalPrefixLength(γ)",
	},
	'φ': {"2.0", "-0.0", "9007199254740992.0", "double('NaN')", "double(γ)", "(φ / φ)", "(γ * φ)", "-(φ)"},
	'τ': {"timestamp(value.time)", "timestamp('2020-01-01T00:00:00+05:00')", "timestamp(ι)", "(τ + θ)", "(τ - θ)"},
	'θ': {"duration('1.5s')", "duration(value.duration)", "(τ - τ)", "(θ + θ)"},
	'κ': {"cidr(value.range)", "cidr('::/0')", "κ.masked()"},
	'π': {"ip('10.0.0.1')", "ip(σ)", "κ.ip()"},
	'δ': {"value.list", "value.texts", "value.empty", "value.object", "[]", "[γ]", "[δ]", "[σ, σ]", "['ab', 2]", "['ab', '']", "lists.names", "(δ + δ)", "δ.filter(x, α)", "(α ? δ : δ)"},
	'γ': {
		"x", "value", "value.a", ".value.a", "value.long", "value.number", "value.large", "value.huge", "value.flag", "value.none", "value.missing", "value.object", "change.content.a",
		"dyn(change.content)", "dyn(α)", "dyn(σ)", "dyn(ι)", "dyn(φ)", "dyn(τ)", "dyn(θ)", "dyn(κ)", "dyn(π)", "dyn(δ)", "dyn(γ + γ)", "dyn(γ - γ)", "dyn(-γ)", "γ.a", "dyn(δ[ι])", "γ[γ]",
	},
}

func FuzzClosureAgreesWithTheInterpreter(f *testing.F) {
	require.SkipIfShort(f)
	policy := require.Value(CompilePolicy(&pb.Policy{
		Domain: "a", Actions: []string{"a"}, Lists: []*pb.PolicyList{{Name: "names", Values: []string{"a?", "ab"}}}, Obligations: []*pb.Obligation{{Name: "a", ItemKind: "a", Predicate: "true"}},
	}))
	loadEnvironment := policy.lists.extendEnvironment(loadPredicateEnvironment)
	for seed := range uint64(8) {
		f.Add(seed, uint16(1<<(2*seed)), uint16(1<<(14-2*seed)))
	}
	f.Fuzz(func(t *testing.T, seed uint64, textLength, listLength uint16) {
		record := `{"a":"ab","resource":"c","digest":"ab","names":["c"],"content":{},"number":2,"large":9007199254740993,"huge":1e40,"flag":true,"none":null,"empty":[],` +
			`"list":[2,"ab",[2],{"a":2}],"object":{"a":"ab"},"range":"10.0.0.1/8","time":"2020-01-01T00:00:00+05:00","duration":"90m",` +
			`"long":"` + strings.Repeat("a", int(textLength)) + `","texts":[` + strings.Repeat(`"c",`, int(listLength)) + `"ab"]}`
		random := rand.New(rand.NewPCG(seed, uint64(textLength)<<16|uint64(listLength)))
		variables := activation{
			policy: policy, change: require.Value(ParseChange(&pb.Change{Resource: "ab", Content: `{"a":"ab"}`})), value: convertValue(gjson.Parse(record), false),
			valueSize: len(record), limitsOperands: seed&1 == 0, isValueAttested: seed&2 == 0, hidesContent: seed%7 == 0,
		}
		for range 100 {
			source := "[value.a].all(x, " + typedExpressions.generateText(random, 'α', 1+random.IntN(4)) + ")"
			if compiled, err := compileExpression(loadEnvironment, source); err == nil {
				if actual, expected := compiled.evaluate(&variables), compiled.interpret(new(variables)); fmt.Sprint(actual) != fmt.Sprint(expected) {
					t.Errorf("%s: the error is %v, expected %v", source, actual, expected)
				}
			}
		}
	})
}

func FuzzParseChangeAgreesWithTheGeneralCheck(f *testing.F) {
	f.Add(canonicalContent)
	f.Add(`{"a":[` + strings.Repeat("0,", MaxContentBytes/2-5) + "0]}")
	for depth := maxValueDepth - 3; depth <= maxValueDepth; depth++ {
		for _, innermost := range []string{"", "0", "{}", `"[["`} {
			f.Add(`{"a":` + strings.Repeat("[", depth) + innermost + strings.Repeat("]", depth) + "}")
		}
	}
	f.Fuzz(func(t *testing.T, content string) {
		change, err := ParseChange(&pb.Change{Content: content})
		if expected := errors.Join(checkContentLimits(content), checkCanonicalObject(content)); (err == nil) != (expected == nil) {
			t.Fatalf("the error is %v, expected %v", err, expected)
		}
		if err == nil && !slices.Equal(change.content.listMembers(), (&jsonObject{text: content}).listMembers()) {
			t.Fatalf("the members are %v", change.content.listMembers())
		}
	})
}

func FuzzAutomatonAgreesWithRegexp(f *testing.F) {
	f.Add(`(?i)^[^!-~]*arn[^!-~]*(:|$)`, " ARN:")
	f.Add(`(?ms)^a.{2,3}\b$|\Bk*?\z|(?-s:.)x`, "b\na\nc\n")
	f.Fuzz(func(t *testing.T, pattern, text string) {
		if a, err := compileAutomaton(pattern); err == nil && a.matchString(text) != regexp.MustCompile(pattern).MatchString(text) {
			t.Fatalf("the result is %t", a.matchString(text))
		}
	})
}
