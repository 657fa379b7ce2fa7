package justification

import (
	"math/rand/v2"
	"slices"
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const canonicalContent = `{"a":[],"b":{"c":[0,10,999999999999999,true,false,null,{}]},"reason":"CHG-1 <&> ~/"}`

func TestParseChangeAcceptsOnlyCanonicalObjects(t *testing.T) {
	for _, content := range []string{
		canonicalContent, ``, `[]`, `{"a":01}`, `{"a":1.0}`, `{"a":1e+21}`, `{"a":9007199254740993}`, `{"b":1,"a":2}`, `{"a":1,"a":1}`,
		`{"a":1,}`, `{"a":[1,]}`, `{"a":[1}}`, `{"a":"\u0062"}`, `{"a":truex}`, `{}{}`, `{"a" :1}`, "{\"a\":\"\n\"}",
	} {
		if _, err := ParseChange(&pb.Change{Content: content}); (err == nil) != (content == canonicalContent) {
			t.Errorf("ParseChange(%q) returned error %v", content, err)
		}
	}
}

func TestPlainObjectsAreCanonical(t *testing.T) {
	objects := grammar{
		'α': {`{}`, `{γ:β}`, `{γ:β,γ:β}`, `{"":β,"a":β,"b":β}`},
		'β': {"1", "γ", "γ", "α", "[]", "[β]", "[β,β]", "0", "10", "true", "false", "null", "-0", "1.0", "1e2", "999999999999999", "9007199254740993"},
		'γ': {`"a"`, `""`, `"b"`, `"ab"`, `"<&/ ~"`, `"\/"`, `"\""`, `"é"`},
	}
	random, plainCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 100_000 {
		text := objects.generateText(random, 'α', 4)
		if offset := random.IntN(2 * len(text)); offset < len(text) {
			const inserted = "{}[],:\"0 \n\x7f"
			text = text[:offset] + inserted[random.IntN(len(inserted)):][:random.IntN(2)] + text[offset+random.IntN(2):]
		}
		if members, isPlain := splitPlainObject(text); isPlain {
			plainCount++
			if err := checkCanonicalObject(text); err != nil || !slices.Equal(members, (&jsonObject{text: text}).listMembers()) {
				t.Fatalf("%q has the members %v, and the general check returns %v", text, members, err)
			}
		}
	}
	if plainCount < 10_000 {
		t.Errorf("%d objects are plain, expected at least 10,000", plainCount)
	}
}

func BenchmarkParseChange(b *testing.B) {
	for b.Loop() {
		if _, err := ParseChange(&pb.Change{Content: canonicalContent}); err != nil {
			b.Fatal(err)
		}
	}
}
