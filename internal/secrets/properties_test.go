package secrets

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// checkProperties compares the results of the single pass over text with a search for each.
func checkProperties(t *testing.T, text []byte) {
	t.Helper()
	indexed := newIndexedText(text)
	for property, symbols := range map[textProperty]string{
		lacksRareAscii85Symbols: "<>;^`!#$'*", lacksRareSpaces: "\t\v\f\xc2\xe1\xe2\xe3", lacksBackslash: `\`,
		lacksPercentSign: "%", lacksOtherEscapes: "&\x1b", lacksCarriageReturn: "\r", lacksEqualsSign: "=",
	} {
		if indexed.hasProperties(property) == containsAnyByte(text, symbols) {
			t.Fatalf("the property for the symbols %q is wrong for %q", symbols, text)
		}
	}
	expected := hexAlphabet.findEnd(text, 0) == len(text)
	if len(text) >= blockBytes && isHexadecimal(text) != expected {
		t.Fatalf("isHexadecimal(%q) is %t", text, !expected)
	}
	compareSearches(t, text)
}

func TestEachByteSetsItsPropertiesAtAnyOffset(t *testing.T) {
	t.Parallel()
	for length := minRunLength - 1; length <= minRunLength+blockBytes; length += 3 {
		for offset := range length {
			for symbol := range 256 {
				text := bytes.Repeat([]byte("a"), length)
				text[offset] = byte(symbol)
				checkProperties(t, text)
			}
		}
	}
}

func FuzzPropertiesMatchTheNaiveSearches(f *testing.F) {
	f.Add(generateWrappedText(rand.New(rand.NewPCG(5, 6))))
	const digest = "0123456789abcdef0123456789abcdef"
	f.Add([]byte(`{"a":"` + digest + `","` + digest + `":"` + digest[:24] + `" ab}`))
	f.Fuzz(checkProperties)
}
