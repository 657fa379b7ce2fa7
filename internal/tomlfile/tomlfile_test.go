package tomlfile

import (
	"strings"
	"testing"
)

type testFile struct {
	Name  string `toml:"name"`
	Count int    `toml:"count"`
}

func TestDecodeAcceptsBOMAndCRLFAndKeepsDefaults(t *testing.T) {
	decoded := testFile{Count: 7}
	err := Decode("a.toml", []byte("\uFEFF# comment\r\nname = \"x\"\r\n"), &decoded)
	if expected := (testFile{Name: "x", Count: 7}); err != nil || decoded != expected {
		t.Errorf("Decode returned %+v, %v, expected %+v", decoded, err, expected)
	}
}

func TestErrorsNameFileAndLine(t *testing.T) {
	for content, expected := range map[string]string{
		"name = 'x'\ncuont = 1":   `a.toml:2: unknown key "cuont"`,
		"name = 'x'\ncount = 'x'": "a.toml:2: ",
		"\n\nname = ":             "a.toml:3: ",
	} {
		if err := Decode("a.toml", []byte(content), &testFile{}); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("%q: error is %v, expected the prefix %q", content, err, expected)
		}
	}
}
