package justification_test

import (
	"math"
	"strings"
	"sync"
	"testing"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	endorse = pb.Verdict_VERDICT_ENDORSE
	reject  = pb.Verdict_VERDICT_REJECT
	abstain = pb.Verdict_VERDICT_ABSTAIN

	expiresAtMs = 1_000_000
	resource    = "dataset/a"
)

func newPolicySource(predicate string) *pb.Policy {
	return &pb.Policy{
		Domain:      "test",
		Actions:     []string{"test.run"},
		Obligations: []*pb.Obligation{{Name: "first", ItemKind: "report", Predicate: predicate}},
	}
}

func compilePolicy(t testing.TB, source *pb.Policy) *justification.Policy {
	t.Helper()
	policy, err := justification.CompilePolicy(source)
	require.NoError(t, err)
	return policy
}

func newCase(t testing.TB, policy *justification.Policy, items ...bundle.Item) *justification.Case {
	t.Helper()
	change, err := justification.ParseChange(&pb.Change{Action: "test.run", Resource: resource, Content: `{"list":[1,"é",{"b":null}],"port":22}`})
	require.NoError(t, err)
	b, err := bundle.New(items)
	require.NoError(t, err)
	return &justification.Case{Change: change, Bundle: b, Policy: policy, ExpiresAtMs: expiresAtMs}
}

func newReport(content string) bundle.Item {
	return bundle.Item{Name: "report", Kind: "report", Content: []byte(content)}
}

func newAttestation(attestor, resource string, issuedAtMs int64) *pb.Attestation {
	return &pb.Attestation{Attestor: attestor, Resource: resource, IssuedAtMs: issuedAtMs, Signature: make([]byte, 64)}
}

// assertError expects nil if expected is empty, and otherwise an error that contains expected.
func assertError(t *testing.T, err error, expected string) {
	t.Helper()
	if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected %q", err, expected)
	}
}

func TestLocationsAndValues(t *testing.T) {
	hugeArray := `{"a":[` + strings.Repeat("1,", justification.MaxValueBytes) + `7]}`
	for name, test := range map[string]struct{ content, location, predicate, expected string }{
		"whole object":          {`{"a":1}`, "", "value.a == 1", ""},
		"whole array":           {`[1,2]`, "", "value == [1, 2]", ""},
		"whole text":            {"ok\r\ndone\r\n", "", `value == 'ok\ndone\n'`, ""},
		"byte order mark":       {"\ufeff{\r\n  \"a\": true\r\n}\r\n", "/a", "value", ""},
		"nested pointer":        {`{"a":[0,{"b":"x"}]}`, "/a/1/b", "value == 'x'", ""},
		"escaped pointer":       {`{"a/b":{"~":null}}`, "/a~1b/~0", "value == null", ""},
		"escaped key":           {`{"\u0061":1}`, "/a", "value == 1", ""},
		"empty key":             {`{"":1}`, "/", "value == 1", ""},
		"query syntax is a key": {`{"ab":1}`, "/a*", "true", "no member"},
		"index with zero":       {`[1,2]`, "/01", "true", "no member"},
		"index past the end":    {`[1,2]`, "/-", "true", "no member"},
		"pointer into a scalar": {`{"a":1}`, "/a/", "true", "no member"},
		"bad escape":            {`{"~2":1}`, "/~2", "true", "JSON Pointer"},
		"no leading slash":      {`{"a":1}`, "a", "true", "JSON Pointer"},
		"duplicate key":         {`{"a":1,"a":2}`, "/a", "true", "duplicate"},
		"escaped duplicate key": {`{"a":1,"\u0061":2}`, "", "true", "duplicate"},
		"truncated JSON":        {`{"a":1,"b":`, "/a", "true", "invalid JSON"},
		"trailing data":         {`{"a":1} {"a":2}`, "/a", "true", "after the top-level value"},
		"empty item":            {``, "/a", "true", "invalid JSON"},
		"invalid UTF-8":         {"\xff", "", "true", "UTF-8"},
		"text line":             {"\ufeffa\r\n[b] c\r\n", "L2", "value == '[b] c'", ""},
		"first line after mark": {"\ufeffa\r\nb", "L1", "value == 'a'", ""},
		"JSON line":             {"{\"a\":1}\n{\"a\":2}", "L2", "value.a == 2", ""},
		"line past the end":     {"a\n", "L2", "true", "has 1 lines"},
		"line zero":             {"a", "L0", "true", "line number"},
		"line with zero":        {"a", "L01", "true", "line number"},
		"line without number":   {"a", "L", "true", "line number"},
		"long location":         {"{}", "/" + strings.Repeat("a", justification.MaxLocationLength), "true", "at most 256"},
		"huge value":            {hugeArray, "/a", "true", "the limit is 65536"},
		"huge item":             {hugeArray, "", "true", "the limit is 65536"},
		"small part of huge":    {hugeArray, "/a/65536", "value == 7", ""},
		"deep value":            {strings.Repeat("[", 33) + strings.Repeat("]", 33), "", "true", "nesting"},
		"very deep item":        {strings.Repeat("[", 1<<20), "/0", "true", "invalid JSON"},
		"equal by value":        {`{ "port": 2.2e1, "list": [1.0, "\u00e9", {"b": null}] }`, "", "value == change.content", ""},
		"extra member":          {`{"list":[1,"é",{"b":null}],"port":22,"x":1}`, "", "value == change.content", "false"},
		"other nested value":    {`{"list":[1,"é",{"b":0}],"port":22}`, "", "value == change.content", "false"},
		"keys in sorted order":  {`{"c":1,"a":1,"b":1}`, "", "value.map(key, key) == ['a', 'b', 'c']", ""},
		"map operations":        {`{"a":1}`, "", "type(value) == map && size(value) == 1 && 'a' in value && !has(value.b) && value['a'] < 2", ""},
		"variables":             {`{}`, "", "change.action == 'test.run' && change.resource == 'dataset/a' && size(policy.digest) == 71", ""},
		"CIDR functions":        {`{"a":"10.1.0.0/16"}`, "/a", "cidr('10.0.0.0/8').containsCIDR(cidr(value))", ""},
		"missing member":        {`{}`, "", "value.a == 1", "no such key"},
		"result is not a bool":  {`{"a":1}`, "/a", "value", "false"},
		"error beside true":     {`{}`, "", "value.a == 1 || true", ""},
		"negated error":         {`{}`, "", "!(value.a == 1)", "no such key"},
		"error in all":          {`[1,"a"]`, "", "value.all(a, a > 0)", "no such overload"},
		"number types":          {`[2.5,2]`, "", "value[0] > 2 && int(value[0]) == 2 && value[1] in [2] && type(value[1]) == double", ""},
		"integer overflow":      {`[1e300]`, "/0", "int(value) != 0", "overflow"},
		"surrogates and NUL":    {`["\ud83d\ude00\u0000\/"]`, "/0", `value == '\U0001F600\x00/' && size(value) == 3`, ""},
		"unanchored pattern":    {"xéAb\n", "", "value.matches('é') && value.matches('(?i)aB') && !value.matches('b$')", ""},
		"hours are in UTC":      {`["2020-01-01T01:00:00+02:00"]`, "/0", "timestamp(value).getHours() == 23", ""},
		"lenient timestamp":     {`["2020-01-01T1:00:00Z"]`, "/0", "timestamp(value) > timestamp(0)", "RFC 3339"},
		"highest cost":          {"[" + strings.Repeat("1,", 19_998) + "1]", "", "value.all(a, a == 1)", ""},
		"highest cost exceeded": {"[" + strings.Repeat("1,", 19_999) + "1]", "", "value.all(a, a == 1) || true", "cost limit"},
		"cost limit":            {"[" + strings.Repeat("1,", 999) + "1]", "", "value.all(a, value.all(b, a == b))", "cost limit"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCase(t, compilePolicy(t, newPolicySource(test.predicate)), newReport(test.content))
			for range 2 { // The second result is memoized.
				assertError(t, justification.CheckCitation(c, endorse, &pb.Citation{Obligation: 1, Item: 1, Location: test.location}), test.expected)
			}
		})
	}
}

func TestAttestationRequirements(t *testing.T) {
	source := newPolicySource("true")
	obligation := source.Obligations[0]
	obligation.Attestors, obligation.BoundToResource, obligation.MaxAgeMs = []string{"backup", "audit"}, true, 1000
	policy := compilePolicy(t, source)
	for name, test := range map[string]struct {
		attestation *pb.Attestation
		expected    string
	}{
		"at the age limit": {newAttestation("audit", resource, expiresAtMs-1000), ""},
		"stale":            {newAttestation("audit", resource, expiresAtMs-1001), "stale"},
		"from the future":  {newAttestation("audit", resource, expiresAtMs+1), "after the proposal's expiry"},
		"other attestor":   {newAttestation("owner", resource, expiresAtMs), `attested by "owner"`},
		"other resource":   {newAttestation("audit", "dataset/b", expiresAtMs), `resource "dataset/b"`},
		"not attested":     {nil, "no attestation"},
	} {
		t.Run(name, func(t *testing.T) {
			item := newReport("{}")
			item.Attestation = test.attestation
			assertError(t, justification.CheckCitation(newCase(t, policy, item), endorse, &pb.Citation{Obligation: 1, Item: 1}), test.expected)
		})
	}
	t.Run("age overflows int64", func(t *testing.T) {
		c := newCase(t, policy, newReport("{}"))
		c.Bundle.Manifest.Items[0].Attestation = newAttestation("audit", resource, math.MinInt64)
		assertError(t, justification.CheckCitation(c, endorse, &pb.Citation{Obligation: 1, Item: 1}), "stale")
	})
}

func TestVoteForms(t *testing.T) {
	source := newPolicySource("value.ok")
	source.Obligations = append(source.Obligations, &pb.Obligation{Name: "second", ItemKind: "log", Predicate: "value == 'done'"})
	c := newCase(t, compilePolicy(t, source), newReport(`[{"ok":false},{"ok":true}]`), bundle.Item{Name: "log", Kind: "log", Content: []byte("started\ndone\n")})
	cite := func(obligation, item uint32, location string) *pb.Citation {
		return &pb.Citation{Obligation: obligation, Item: item, Location: location}
	}
	newVote := func(verdict pb.Verdict, citations ...*pb.Citation) *pb.Vote {
		return &pb.Vote{Verdict: verdict, Citations: citations}
	}
	first, second := cite(1, 1, "/1"), cite(2, 2, "L2")
	const uncertain = pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN
	for name, test := range map[string]struct {
		vote     *pb.Vote
		expected string
	}{
		"endorsement":             {newVote(endorse, first, second), ""},
		"obligation omitted":      {newVote(endorse, first), "has 1 citations"},
		"obligation repeated":     {newVote(endorse, first, first), "expected 2"},
		"nil citation":            {newVote(endorse, nil, second), "expected 1"},
		"false predicate":         {newVote(endorse, cite(1, 1, "/0"), second), "obligation 1 (first)"},
		"item of another kind":    {newVote(endorse, first, cite(2, 1, "/1")), `expected "log"`},
		"endorsement of no item":  {newVote(endorse, first, cite(2, 0, "")), "numbers from 1"},
		"item out of range":       {newVote(endorse, first, cite(2, 3, "")), "item 3"},
		"rejection of a location": {newVote(reject, cite(1, 1, "/0")), ""},
		"rejection of an item":    {newVote(reject, cite(0, 2, "")), ""},
		"unsupported obligation":  {newVote(reject, cite(2, 0, "")), ""},
		"rejection of nothing":    {newVote(reject, cite(0, 0, "")), "must name an obligation"},
		"location without item":   {newVote(reject, cite(1, 0, "L1")), "no location"},
		"missing location":        {newVote(reject, cite(0, 2, "L3")), "has 2 lines"},
		"obligation out of range": {newVote(reject, cite(3, 0, "")), "obligation 3"},
		"repeated objection":      {newVote(reject, first, second, first), "two name obligation"},
		"rejection with a reason": {&pb.Vote{Verdict: reject, Citations: []*pb.Citation{first}, AbstentionReason: uncertain}, "abstention_reason"},
		"abstention":              {&pb.Vote{Verdict: abstain, AbstentionReason: uncertain, MissingObligation: 2}, ""},
		"abstention, no reason":   {newVote(abstain), "defined reason"},
		"abstention, bad reason":  {&pb.Vote{Verdict: abstain, AbstentionReason: 99}, "defined reason"},
		"abstention that cites":   {&pb.Vote{Verdict: abstain, AbstentionReason: uncertain, Citations: []*pb.Citation{first}}, "expected 0"},
		"abstention out of range": {&pb.Vote{Verdict: abstain, AbstentionReason: uncertain, MissingObligation: 3}, "missing_obligation"},
		"short rationale digest":  {&pb.Vote{Verdict: abstain, AbstentionReason: uncertain, RationaleDigest: []byte{1}}, "rationale_digest"},
		"nil vote":                {nil, "verdict"},
	} {
		t.Run(name, func(t *testing.T) { assertError(t, justification.CheckVote(c, test.vote), test.expected) })
	}
	assertError(t, justification.CheckCitation(c, abstain, first), "has no citations")
}

func TestCachedItemsDoNotMixBetweenConcurrentCases(t *testing.T) {
	policy := compilePolicy(t, newPolicySource("value == change.content.port"))
	var group sync.WaitGroup
	for content, expected := range map[string]string{`[22]`: "", `[23]`: "false"} {
		item := newReport(content)
		item.Attestation = newAttestation("registry", "", 1)
		for range 50 {
			c := newCase(t, policy, item)
			for range 2 {
				group.Go(func() {
					assertError(t, justification.CheckCitation(c, endorse, &pb.Citation{Obligation: 1, Item: 1, Location: "/0"}), expected)
				})
			}
		}
	}
	group.Wait()
}

// FuzzCheckCitation checks that a location that supports an endorsement also exists for a rejection.
func FuzzCheckCitation(f *testing.F) {
	f.Add([]byte(`{"a":[1,{"b":"c"}]}`), "/a/1")
	f.Add([]byte("\ufeff{\"a\":1}\r\n[x]"), "L1")
	f.Add([]byte(`[[],{}]`), "")
	policy := compilePolicy(f, newPolicySource("value == value && (type(value) != map || value.all(key, key in value))"))
	f.Fuzz(func(t *testing.T, content []byte, location string) {
		c := newCase(t, policy, newReport(string(content)))
		citation := &pb.Citation{Obligation: 1, Item: 1, Location: location}
		endorsementErr, rejectionErr := justification.CheckCitation(c, endorse, citation), justification.CheckCitation(c, reject, citation)
		if endorsementErr == nil && rejectionErr != nil || endorsementErr != nil && strings.HasSuffix(endorsementErr.Error(), "the predicate is false") {
			t.Errorf("endorsement: %v; rejection: %v", endorsementErr, rejectionErr)
		}
	})
}

func TestSharedItemIsCheckedAgainstEachChangeAndLocation(t *testing.T) {
	item := newReport(`[22, 23]`)
	item.Attestation = newAttestation("registry", "", 1)
	for predicate, expectedForOtherChange := range map[string]string{
		"value == 22": "",
		"[1].all(x, value == change.content.port)": "false",
		"value == .change.content.port":            "false",
	} {
		policy := compilePolicy(t, newPolicySource(predicate))
		check := func(c *justification.Case, location, expected string) {
			t.Helper()
			assertError(t, justification.CheckCitation(c, endorse, &pb.Citation{Obligation: 1, Item: 1, Location: location}), expected)
		}
		check(newCase(t, policy, item), "/0", "")
		check(newCase(t, policy, item), "/1", "false")
		other := newCase(t, policy, item)
		var err error
		if other.Change, err = justification.ParseChange(&pb.Change{Action: "test.run", Content: `{"port":80}`}); err != nil {
			t.Fatal(err)
		}
		check(other, "/0", expectedForOtherChange)
	}
}
