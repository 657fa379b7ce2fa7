package justification_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func formatList(element string, count int) string {
	return "[" + strings.Repeat(element+",", count-1) + element + "]"
}

func formatObject(memberCount int) string {
	members := make([]string, memberCount)
	for index := range members {
		members[index] = fmt.Sprintf(`"%d":1`, index)
	}
	return "{" + strings.Join(members, ",") + "}"
}

func listCostlyCases() map[string]struct{ content, predicate, expected string } {
	withLoop := func(a, b string) string { return fmt.Sprintf(`{"loop":%s,"a":%s,"b":%s}`, formatList("1", 5000), a, b) }
	list, text := formatList("2", 12_000), `"`+strings.Repeat("1", 25_000)+`"`
	const allEqual = "value.ports.all(p, p == value.ports[0])"
	return map[string]struct{ content, predicate, expected string }{
		"selection":              {`{"ports":` + formatList("443", 10_001) + `}`, allEqual, ""},
		"selection at the limit": {`{"ports":` + formatList("1", 32_001) + `}`, allEqual, "cost limit"},
		"keys":                   {withLoop(formatObject(5000), "1"), "value.loop.all(p, value.a.exists(key, true))", ""},
		"missing long key":       {withLoop(text, "{}"), "value.loop.all(p, value.b[value.a] == 1 || true)", ""},
		"membership":             {withLoop(list, "1"), "value.loop.all(p, !(p in value.a))", "cost limit"},
		"nested lists":           {withLoop("["+list+"]", "["+list+"]"), "value.loop.all(p, value.a == value.b)", "cost limit"},
		"nested objects":         {withLoop(`{"c":`+list+"}", `{"c": `+list+"}"), "value.loop.all(p, value.a == value.b)", "cost limit"},
		"shared sublists":        {"{}", "[1]" + strings.Repeat(".map(a, dyn([a, a]))", 48) + ".all(a, a == a)", "cost limit"},
		"shared members":         {"{}", "[1]" + strings.Repeat(".map(a, dyn([a, a]))", 48) + ".all(a, a[0] in a || true)", "cost limit"},
		"repeated lists":         {formatList("1", 500), "[value]" + strings.Repeat(".map(a, dyn(value.map(b, a)))", 4) + ".all(a, !(a != a))", "cost limit"},
		"string size":            {withLoop(text, "1"), "value.loop.all(p, size(value.a) > 0)", "cost limit"},
		"short comparison":       {withLoop(text, "1"), "value.loop.all(p, value.a != 'a')", ""},
		"concatenation":          {withLoop(text, text), "value.loop.all(p, value.a + value.b != '')", "cost limit"},
		"conversion":             {withLoop(text, "1"), "value.loop.all(p, double(value.a) > 0.0 || true)", "cost limit"},
		"timestamp":              {withLoop(text, "1"), "value.loop.all(p, timestamp(value.a) > timestamp(0) || true)", "cost limit"},
		"address":                {withLoop(text, "1"), "value.loop.all(p, !isCIDR(value.a))", "cost limit"},
		"pattern":                {withLoop(text, "1"), "value.loop.all(p, value.a.matches('^[0-9]*$'))", "cost limit"},
	}
}

var wholeItemEndorsement = &pb.Vote{Verdict: endorse, Citations: []*pb.Citation{{Obligation: 1, Item: 1}}}

// Allocated memory stands in for time, which a test cannot measure reliably.
func TestEvaluationIsBoundedByItsCost(t *testing.T) {
	const maxAllocatedBytes = 32 << 20
	for name, test := range listCostlyCases() {
		t.Run(name, func(t *testing.T) {
			c := newCase(t, compilePolicy(t, newPolicySource(test.predicate)), newReport(test.content))
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			assertError(t, justification.CheckVote(c, wholeItemEndorsement), test.expected)
			if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > maxAllocatedBytes {
				t.Errorf("the check allocated %d bytes, expected at most %d", after.TotalAlloc-before.TotalAlloc, maxAllocatedBytes)
			}
		})
	}
}

func BenchmarkCostlyPredicates(b *testing.B) {
	for name, test := range listCostlyCases() {
		b.Run(name, func(b *testing.B) {
			c := newCase(b, compilePolicy(b, newPolicySource(test.predicate)), newReport(test.content))
			for b.Loop() {
				_ = justification.CheckVote(c.WithBundle(c.Bundle), wholeItemEndorsement)
			}
		})
	}
}

func TestLargeNumbersCompareExactly(t *testing.T) {
	for _, test := range []struct{ left, operator, right string }{
		{"9007199254740993", "!=", "9007199254740992"},
		{"9007199254740993", ">", "9007199254740992"},
		{"-9007199254740993", "<", "-9007199254740992.0"},
		{"9007199254740993", "==", "9.007199254740993E15"},
		{"9007199254740992", ">", "9007199254740991"},
		{"9007199254740992.5", "!=", "9007199254740992"},
		{"9223372036854775808", ">", "9223372036854775807"},
		{"-9223372036854775808", "!=", "-9223372036854776000"},
		{"18446744073709551615", "!=", "18446744073709552000"},
		{"100000000000000000000000000001", "!=", "1e29"},
		{"100000000000000000000000000001", "==", "0.1000000000000000000000000000010e30"},
		{"100000000000000000000000000000", "==", "1e29"},
		{"1e400", "!=", "1e401"},
		{"1e99999999998", "!=", "1e99999999999"},
	} {
		predicate := "value[0].id " + test.operator + " value[1].id && (value[0] == value[1]) == " + fmt.Sprint(test.operator == "==")
		c := newCase(t, compilePolicy(t, newPolicySource(predicate)), newReport(fmt.Sprintf(`[{"id":%s},{"id":%s}]`, test.left, test.right)))
		if err := justification.CheckVote(c, wholeItemEndorsement); err != nil {
			t.Errorf("%v: %v", test, err)
		}
	}
}

func TestVersion1CitationsKeepPassing(t *testing.T) {
	for predicate, content := range map[string]string{
		"value[0].id == value[1].id": `[{"id":9007199254740993},{"id":9007199254740992}]`,
		"value.all(a, a in value)":   formatList("1", 1000),
	} {
		c := newCase(t, compilePolicy(t, newPolicySource(predicate)), newReport(content))
		if justification.CheckVote(c, wholeItemEndorsement) == nil {
			t.Errorf("%s passes in the current version", predicate)
		}
		c = c.WithBundle(c.Bundle)
		c.Change = c.Change.WithProtocolVersion(1)
		require.NoError(t, justification.CheckVote(c, wholeItemEndorsement))
	}
}

func TestEveryFormOfOperandKeepsItsValueBesideABuiltList(t *testing.T) {
	require.SkipIfShort(t)
	operands := []string{
		"value.a[size(value.a) - 1]", "value.a[int(value.index)]", "value.b['c' + '']", "value.b[value.key]", "value.b.c", "(value.index > 0 ? value.b : value).c",
		"(value.index > 0 ? value.a[1] : 0)", "value.a.map(x, x)[size(value.a) - 1]", "[value.b][0].c", "dyn(value.b.c)", "value.a[value.a == value.a ? 1 : 0]", "2.0",
	}
	for _, left := range operands {
		for _, right := range operands {
			predicate := fmt.Sprintf("%[1]s == %[2]s && !(%[1]s != %[2]s) && %[1]s in [%[2]s] && %[1]s in [2.0] && size(value.a.filter(x, x == %[2]s)) == 1", left, right)
			c := newCase(t, compilePolicy(t, newPolicySource(predicate)), newReport(`{"a":[1,2],"b":{"c":2},"index":1,"key":"c"}`))
			if err := justification.CheckVote(c, wholeItemEndorsement); err != nil {
				t.Errorf("%s: %v", predicate, err)
			}
		}
	}
}
