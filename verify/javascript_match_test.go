//go:build integration

package verify

import (
	"fmt"
	"os/exec"
	"slices"
	"sort"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const customAction = "custom.apply"

// newFixtureWithMatches gives the first policies customAction, each under one of matches.
func newFixtureWithMatches(matches ...string) *genesistest.Fixture {
	return genesistest.New(4, signing.Ed25519Verifier{}, func(source *pb.Genesis) {
		for index, match := range matches {
			edited := source.GetConfiguration().GetPolicies()[index]
			edited.Actions = slices.Sorted(slices.Values(append(edited.Actions, customAction)))
			edited.Match = fmt.Sprintf("change.action != %q || (%s)", customAction, match)
			edited.RulesApplyWithoutMatch = false // The content of customAction breaks the shipped obligations.
		}
	})
}

func findDomain(fixture *genesistest.Fixture, content map[string]any) *genesis.Domain {
	text := require.Value(justification.CanonicalizeContent(require.Value(json.Marshal(content))))
	return fixture.Log.MatchDomain(require.Value(justification.ParseChange(&pb.Change{Action: customAction, Resource: "a", Content: text})))
}

func TestJavaScriptAgreesOnLiteralsAndSpacing(t *testing.T) {
	for match, texts := range map[string][2]string{
		"timestamp (c.text) > timestamp( 0 )":                       {"2020-01-01T00:00:00.123456789+02:00", "January 1, 2020 00:00:00"},
		"timestamp // it's\n(c.text) > timestamp(timestamp(1 + 1))": {"2020-01-01T00:00:00Z", "2020-02-30T00:00:00Z"},
		`c.text.endsWith(r"\") && c.text.matches("(?i)^A")`:         {`a\`, `a"`},
		"c.text == R'''\"\r\n\\n\\'''":                              {"\"\n\\n\\", "\"\r\n\\n\\"},
		"int(timestamp(int(c.text))) > 5":                           {"6", "5"},
		`bytes(c.text) == br"é\n"`:                                  {`é\n`, "é\n"},
		`bytes(c.text) == b"é\n"`:                                   {"é\n", `é\n`},
	} {
		t.Run(match, func(t *testing.T) {
			fixture := newFixtureWithMatches("[change.content].all(c, " + match + ")")
			s := newVectorSet(t, fixture)
			for _, text := range texts {
				s.addDomainVectors(newBuildersForAllDomains(t, fixture), customAction, "a", map[string]any{"text": text})
			}
			s.requireClasses("invalid", "committed", "UNCALIBRATED")
		})
	}
}

// TestJavaScriptAgreesAtTheCostLimit uses the shortest list that exceeds the limit, alone and beside a second policy that matches.
func TestJavaScriptAgreesAtTheCostLimit(t *testing.T) {
	longText := strings.Repeat("a", 400)
	for _, condition := range []string{
		"true", "a == b", "b in c.list", "c == c", "c.list.exists_one(d, false) == false", "(c.list + c.list).map(d, [d, d]).filter(d, true) != []",
		"c.object.all(key, has(c.text) && c.object[key] > -0.5)", "c.text.matches('" + longText + "')", "(c.text + '/').contains(c.text)",
	} {
		for _, otherMatches := range [][]string{nil, {"true"}} {
			t.Run(fmt.Sprintf("%.40s and %d others", condition, len(otherMatches)), func(t *testing.T) {
				match := "[change.content].all(c, c.list.all(a, c.list.all(b, " + condition + ")))"
				single, fixture := newFixtureWithMatches(match), newFixtureWithMatches(append([]string{match}, otherMatches...)...)
				s := newVectorSet(t, fixture)
				buildContent := func(length int) map[string]any {
					return map[string]any{"list": make([]int, length), "text": longText, "object": map[string]int{"a": 1, "b": 2}}
				}
				excessiveLength := sort.Search(400, func(length int) bool { return findDomain(single, buildContent(length)) == nil })
				if findDomain(single, buildContent(excessiveLength)) != nil {
					t.Fatalf("a list of %d elements is within the cost limit", excessiveLength)
				}
				builders := newBuildersForAllDomains(t, fixture)
				s.addDomainVectors(builders, customAction, "a", buildContent(1))
				// JavaScript only bounds the cost, so above the limit it also accepts the domain that would apply without one.
				validIndex := 1 + slices.Index(fixture.Log.ListDomains(), findDomain(fixture, buildContent(excessiveLength)))
				s.addDomainVectors(builders[validIndex:validIndex+1], customAction, "a", buildContent(excessiveLength))
				s.requireClasses("invalid", "committed", "UNCALIBRATED")
			})
		}
	}
}

func TestJavaScriptAgreesOnEmptyAndMistypedOperands(t *testing.T) {
	const script = `import {compileMatch} from '../verifier-js/expression.js';
		const match = compileMatch(process.argv[1], 'a');
		for (const value of JSON.parse(process.argv[2])) {
			try { console.log(match({change: {content: {value}}})); } catch (failure) { console.log(failure.name === 'EvaluationError' ? false : failure.name); }
		}`
	values := []any{
		"", "0", "-0", "+7", "0b1", "0X1", " 1", "0000000000000000000000001", "9223372036854775808", "1.5s", "-90m", ".5h", "1μs", "s", ".s", "9999999h",
		"2020-01-01T00:00:00.250Z", "2020-01-01T00:00:00+02:00", 0, 1900000000, nil, true, []int{}, []int{1}, map[string]int{}, map[string]any{"a": nil}, []map[string]int{{"a": 1}},
	}
	for _, condition := range []string{
		"int(V) >= 0", "uint(V) >= 0u", "int(V * 1e10) >= 0", "has(V.a)", "!has(V.a)", "!has(V.a.b)", "has(V[0].a)",
		"V.all(a, true)", "!V.exists(a, true)", "!V.exists_one(a, true)", "V.map(a, a) == V.filter(a, true)", "duration(V) < duration('1s')", "duration(V) >= duration('0')",
		"string(timestamp(int(V))).endsWith('0Z') && string(timestamp(int(V))).size() == 20", "string(timestamp(V)) == V", "string(duration(V)) in ['0s', '1.5s', '-5400s', '0.000001s']",
		"int(duration(V)) in [0, 1000, 1500000000, -5400000000000]", "int(uint(V)) >= 0", "has(change.content['value'].a)", `!has(change.content["value"].a)`,
		"string(duration('1h') + timestamp(V) - duration('60m')) == V", "string(timestamp(V) + (timestamp(V) - timestamp(V))) == V",
		"string(timestamp(V) + duration('-1.5s') - duration('-1500ms')) == V", "(timestamp(V) + duration('1h')).getHours() == 1",
		"[duration('1h')].all(d, d + timestamp(V) > timestamp(V))", "2 + -1 == 1 && !(timestamp(V + '') in [timestamp(0)] + [])",
	} {
		t.Run(condition, func(t *testing.T) {
			match := strings.ReplaceAll(condition, "V", "change.content.value")
			output, err := exec.Command("node", "--input-type=module", "--eval", script, match, string(require.Value(json.Marshal(values)))).Output()
			require.NoError(t, err)
			fixture, results := newFixtureWithMatches(match), strings.Fields(string(output))
			for index, value := range values {
				if expected := findDomain(fixture, map[string]any{"value": value}) != nil; results[index] != fmt.Sprint(expected) {
					t.Errorf("the result for %#v is %s in JavaScript, expected %t", value, results[index], expected)
				}
			}
		})
	}
}

func TestJavaScriptKeepsTheUTCOffsetInTimestampArithmetic(t *testing.T) {
	const script = `import {compileMatch} from '../verifier-js/expression.js'; console.log(compileMatch(process.argv[1], 'a')({}));`
	const match = "string(timestamp('2020-01-01T00:00:00+02:00') + duration('1h')) == '2020-01-01T01:00:00+02:00'"
	if findDomain(newFixtureWithMatches(match), map[string]any{}) == nil {
		t.Fatalf("%s is false in Go, expected true", match)
	}
	output, err := exec.Command("node", "--input-type=module", "--eval", script, match).Output()
	require.NoError(t, err)
	if result := strings.TrimSpace(string(output)); result != "true" {
		t.Errorf("%s is %s in JavaScript, expected true", match, result)
	}
}
