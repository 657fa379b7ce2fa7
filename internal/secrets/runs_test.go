package secrets

import (
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestFindRunMatchesNaiveSearch(t *testing.T) {
	require.SkipIfShort(t)
	for prefixLength := range 10 * blockBytes {
		for runLength := minRunLength - blockBytes; runLength <= minRunLength+blockBytes; runLength++ {
			run := strings.Repeat("2", runLength)
			text := []byte(strings.Repeat("\x00", prefixLength) + run + "\x00" + run + "2")
			for _, symbols := range runAlphabets {
				for offset := range len(text) + 1 {
					expectedStart := offset
					for expectedStart < len(text) && symbols.findEnd(text, expectedStart)-expectedStart < minRunLength {
						expectedStart++
					}
					start, end := newIndexedText(text).findRun(symbols, offset)
					if expectedEnd := symbols.findEnd(text, expectedStart); end-start != expectedEnd-expectedStart || end > start && start != expectedStart {
						t.Fatalf("the run in %q from offset %d is %d to %d, expected %d to %d", text, offset, start, end, expectedStart, expectedEnd)
					}
				}
			}
		}
	}
}
