package secrets

import (
	"bytes"
	"regexp"
	"slices"
	"sync"
)

const (
	// minPrecedingLength exceeds the 40 symbols of an AWS secret key, which can precede its key ID.
	minPrecedingLength = 48
	// contextBytes holds more than two lines of wrapped base64.
	contextBytes = 512
)

var loadLineBreakPattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`(?:[\r\n]|\\+[nr])+[ \t]*`) })

// isInsideBase64 reports whether text[start:end] continues base64 data. Megabytes of that contain the short prefixes of some
// credentials by chance, and its symbols + / - and line breaks are word boundaries. The decoded data is scanned separately.
func isInsideBase64(text []byte, start, end int) bool {
	normalize := func(context []byte) []byte {
		return loadLineBreakPattern().ReplaceAll(bytes.ReplaceAll(context, []byte(`\/`), []byte("/")), []byte("\n"))
	}
	before, after := normalize(text[max(start-contextBytes, 0):start]), normalize(text[start:min(end+contextBytes, len(text))])
	return slices.ContainsFunc([]*alphabet{base64Alphabet, base64URLAlphabet}, func(symbols *alphabet) bool {
		dataStart, followingLength := symbols.findStart(before, len(before)), symbols.findEnd(after, 0)
		if dataStart > 0 && before[dataStart-1] == '\n' {
			previousStart := symbols.findStart(before, dataStart-1)
			if width := dataStart - 1 - previousStart; width >= minPrecedingLength && width == len(before)-dataStart+followingLength {
				dataStart = previousStart
			}
		}
		return followingLength >= end-start && len(before)-dataStart >= minPrecedingLength && hasManyCapitals(before[dataStart:])
	})
}

// hasManyCapitals distinguishes base64, of which 40% are capitals, from a path or an identifier.
func hasManyCapitals(symbols []byte) bool {
	capitalCount := 0
	for _, symbol := range symbols {
		if 'A' <= symbol && symbol <= 'Z' {
			capitalCount++
		}
	}
	return 5*capitalCount >= len(symbols)
}
