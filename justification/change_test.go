package justification_test

import (
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestCanonicalizeContent(t *testing.T) {
	const saved = "\ufeff{\r\n  \"b\": [1.0, 1e2, \"\\u00e9\"],\r\n  \"a\": 9007199254740991\r\n}\r\n"
	input := []byte(saved)
	actual, err := justification.CanonicalizeContent(input)
	if expected := `{"a":9007199254740991,"b":[1,100,"é"]}`; err != nil || actual != expected {
		t.Errorf("result is %q, %v, expected %q", actual, err, expected)
	}
	if string(input) != saved {
		t.Errorf("input changed to %q", input)
	}
	_, err = justification.CanonicalizeContent([]byte(`{"account":9007199254740993}`))
	assertError(t, err, `9007199254740993 at "/account"`)
}

func TestMalformedContentIsRefused(t *testing.T) {
	for _, test := range []struct{ content, expected string }{
		{``, "not valid JSON"},
		{`{"a":1`, "not valid JSON"},
		{`{"a":1}{}`, "not valid JSON"},
		{`{"a":1,"a":2}`, "duplicate"},
		{"{\"a\":\"\xff\"}", "UTF-8"},
		{`{"a":-9007199254740992}`, "2^53-1"},
		{`{"a":1e+21}`, "2^53-1"},
		{`[1]`, "expected a JSON object"},
		{`{"a":"` + strings.Repeat("x", justification.MaxContentBytes) + `"}`, "the limit is 16384"},
		{strings.Repeat(`{"a":`, 33) + "1" + strings.Repeat("}", 33), "nesting"},
	} {
		_, err := justification.CanonicalizeContent([]byte(test.content))
		assertError(t, err, test.expected)
		_, err = justification.ParseChange(&pb.Change{Content: test.content})
		assertError(t, err, test.expected)
	}
	for _, content := range []string{`{"b":1,"a":2}`, `{"a": 1}`, `{"a":1.0}`, `{"a":"\u0062"}`} {
		_, err := justification.ParseChange(&pb.Change{Content: content})
		assertError(t, err, "canonical form")
	}
	_, err := justification.ParseChange(nil)
	assertError(t, err, "not valid JSON")
}

func FuzzParseChange(f *testing.F) {
	f.Add(`{"b":[1.50,{"c":null}],"a":"\u00e9"}`)
	f.Add(`{"a":-0,"b":1e400}`)
	f.Fuzz(func(t *testing.T, content string) {
		_, parseErr := justification.ParseChange(&pb.Change{Content: content})
		canonical, err := justification.CanonicalizeContent([]byte(content))
		if err != nil {
			return
		}
		if (parseErr == nil) != (canonical == content) {
			t.Errorf("ParseChange returned %v for %q, whose canonical form is %q", parseErr, content, canonical)
		}
		if _, err := justification.ParseChange(&pb.Change{Content: canonical}); err != nil {
			t.Errorf("canonical form %q is refused: %v", canonical, err)
		}
	})
}
