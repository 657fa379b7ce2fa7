package evidence

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func generateDigestLog(lineCount int) []byte {
	var text []byte
	for line := range lineCount {
		text = fmt.Appendf(text, "{\"event\":\"object.read\",\"sha256\":\"%x\"}\n", generateRandomBytes(line, 32))
	}
	return text
}

func TestGroupConversionsAgreeWithEncodingHex(t *testing.T) {
	for position := range groupDigits {
		for character := range 256 {
			digits := []byte("09af18be")
			digits[position] = byte(character)
			word := binary.LittleEndian.Uint64(digits)
			decoded, err := hex.DecodeString(string(digits))
			isValid := err == nil && bytes.Equal(digits, bytes.ToLower(digits))
			if isHexGroup(word) != isValid || isHexDigit(byte(character)) != isValid || isValid && contractGroup(word) != binary.LittleEndian.Uint32(decoded) {
				t.Fatalf("digits %q have group %08x and validity %t", digits, contractGroup(word), isHexGroup(word))
			}
		}
	}
}

func TestHexRunFormatIsUsedOnlyForTextWithManyDigits(t *testing.T) {
	digestLog := generateDigestLog(100)
	for name, testCase := range map[string]struct {
		content    []byte
		isExpected bool
	}{
		"digests":     {digestLog, true},
		"no digests":  {generateText(0, 10_000), false},
		"few digests": {append(generateText(0, 10_000), generateDigestLog(1)...), false},
		"marker byte": {append([]byte{runMarker}, digestLog...), false},
	} {
		packed := packItem(testCase.content)
		unpacked, err := decompressItem(packed, make([]byte, len(testCase.content)+decompressionSlack), len(testCase.content))
		require.NoError(t, err)
		if (packed[0] == hexRunFormat) != testCase.isExpected || !bytes.Equal(unpacked, testCase.content) {
			t.Errorf("%s: format is %#x, and the round trip is exact: %t", name, packed[0], bytes.Equal(unpacked, testCase.content))
		}
	}
}

func FuzzHexRunsRoundTrip(f *testing.F) {
	f.Add(generateDigestLog(3))
	f.Add([]byte("x" + strings.Repeat("0123456789abcdef", maxRunGroups) + "abc"))
	f.Add([]byte("0123456789abcdef0123456Z0123456789abcde 0123456789abcdef"))
	f.Fuzz(func(t *testing.T, content []byte) {
		if packed := packHexRuns(content); packed != nil {
			unpacked := make([]byte, len(content))
			require.NoError(t, unpackHexRuns(packed, unpacked))
			if !bytes.Equal(unpacked, content) {
				t.Fatalf("round trip gives %q, expected %q", unpacked, content)
			}
		}
	})
}

// A recycled buffer holds another bundle, so an accepted item must determine every byte.
func FuzzUnpackHexRuns(f *testing.F) {
	content := generateDigestLog(3)
	packed := packHexRuns(content)[1:]
	f.Add(packed, uint16(len(content)))
	f.Add(packed, uint16(len(content)+1))
	f.Add(packed[:len(packed)-1], uint16(len(content)-1))
	f.Fuzz(func(t *testing.T, body []byte, size uint16) {
		packed, first, second := append([]byte{hexRunFormat}, body...), make([]byte, size), bytes.Repeat([]byte{1}, int(size))
		firstErr, secondErr := unpackHexRuns(packed, first), unpackHexRuns(packed, second)
		if (firstErr == nil) != (secondErr == nil) || firstErr == nil && !bytes.Equal(first, second) {
			t.Fatalf("the result depends on the buffer: errors are %v and %v", firstErr, secondErr)
		}
	})
}
