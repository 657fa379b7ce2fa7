package justification

import (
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

func BenchmarkParseChange(b *testing.B) {
	for b.Loop() {
		if _, err := ParseChange(&pb.Change{Content: canonicalContent}); err != nil {
			b.Fatal(err)
		}
	}
}
