package secrets

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"
)

func FuzzKeywordIndexMatchesNaiveSearch(f *testing.F) {
	keywords := []string{"secret_key", "\"data\":", "secret", "key", "ey", "s."} // The longest first.
	var index keywordIndex
	for number, keyword := range keywords {
		index.addKeyword(keyword, number)
	}
	for _, text := range []string{"", "e", "EY", "a SeCret_KEY", "\xffkeykey\"DATA\":s.", "secret\x7fkey s\x0e"} {
		f.Add([]byte(text))
	}
	f.Add([]byte(strings.Repeat("-Secret_Key s.ey ", 70))) // It has each keyword at each offset of a word.
	f.Fuzz(func(t *testing.T, text []byte) {
		var actual, expected [][2]int
		for end := range len(text) + 1 {
			for number, keyword := range keywords {
				if end >= len(keyword) && strings.EqualFold(string(text[end-len(keyword):end]), keyword) {
					expected = append(expected, [2]int{end - 1, number})
				}
			}
		}
		for _, match := range index.findKeywords(text) {
			actual = append(actual, [2]int{match.lastOffset, match.number})
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("the matches in %q are %v, expected %v", text, actual, expected)
		}
	})
}

func TestDigestsAreNotDecodedAsBase64(t *testing.T) {
	var text []byte
	for digest := range slices.Chunk(generateBytes(32<<8), 32) {
		text = fmt.Appendf(text, "{\"sha256\":%q,\"size\":1}\n", hex.EncodeToString(digest))
	}
	decodedBytes := 0
	for _, decode := range decoders {
		decode(newIndexedText(text), func(_ int, decoded []byte) bool {
			decodedBytes += len(decoded)
			return true
		})
	}
	if decodedBytes > len(text) {
		t.Errorf("the decoders yield %d bytes for %d bytes of digests, expected at most as many", decodedBytes, len(text))
	}
}
