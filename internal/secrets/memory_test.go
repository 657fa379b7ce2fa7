package secrets

import (
	"errors"
	"runtime"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestThreeNestedLargeStreamsAreRefused(t *testing.T) {
	stream := ""
	for range 3 {
		stream = compressText("text " + stream + strings.Repeat("!", maxDecompressedBytes/2))
	}
	if err := newUnlimitedScanner().scanFile([]byte(stream), 0); !errors.Is(err, errUnscannable) {
		t.Errorf("result is %v, expected errUnscannable", err)
	}
}

func TestScanOfAStreamMakesFewCopies(t *testing.T) {
	stream := []byte(compressText(`\t` + strings.Repeat("!", maxDecompressedBytes-100)))
	loadRuleSet()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.NoError(t, newUnlimitedScanner().scanFile(stream, 0))
	runtime.ReadMemStats(&after)
	if copyCount := (after.TotalAlloc - before.TotalAlloc) / maxDecompressedBytes; copyCount > 5 {
		t.Errorf("the scan allocated %d times the decompressed size, expected at most 5", copyCount)
	}
}

func TestScanOfABinaryItemMakesOneCopyAndKeepsTheItem(t *testing.T) {
	require.SkipIfShort(t)
	text := "\x00\x1b[0m" + `\\\\t` + strings.Repeat("!", maxDecompressedBytes)
	content := []byte(text)
	loadRuleSet()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.NoError(t, newUnlimitedScanner().scanFile(content, 0))
	runtime.ReadMemStats(&after)
	require.NoError(t, newUnlimitedScanner().scanFile(content[1:], 0))
	if copyCount := (after.TotalAlloc - before.TotalAlloc) / maxDecompressedBytes; copyCount > 1 || string(content) != text {
		t.Errorf("the scan allocated %d times the item's size, expected 1; unchanged = %t", copyCount, string(content) == text)
	}
}
