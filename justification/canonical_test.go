package justification

import "testing"

const plainContent = `{"a":[],"b":{"c":[0,10,999999999999999,true,false,null,{}]},"reason":"CHG-1 <&> ~/"}`

func TestUsualContentIsPlain(t *testing.T) {
	if !isPlainCanonicalObject(plainContent) {
		t.Fatalf("%s is not recognized", plainContent)
	}
}

func FuzzPlainObjectsAreCanonical(f *testing.F) {
	for _, content := range []string{
		plainContent, ``, `[]`, `{"a":01}`, `{"a":1.0}`, `{"a":9007199254740993}`, `{"b":1,"a":2}`, `{"a":1,"a":1}`,
		`{"a":1,}`, `{"a":[1,]}`, `{"a":[1}}`, `{"a":"\u0062"}`, `{"a":truex}`, `{}{}`, `{"a" :1}`, "{\"a\":\"\n\"}",
	} {
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, content string) {
		if isPlainCanonicalObject(content) {
			if err := checkCanonicalObject(content); err != nil {
				t.Fatalf("%q is recognized as plain, but: %v", content, err)
			}
		}
	})
}
