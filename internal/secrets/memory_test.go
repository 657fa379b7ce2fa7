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
		stream = compressText("text " + stream + strings.Repeat("!", segmentBytes))
	}
	if err := ScanContent([]byte(stream)); !errors.Is(err, errUnscannable) {
		t.Errorf("result is %v, expected errUnscannable", err)
	}
}

func TestScanOfAStreamMakesFewCopies(t *testing.T) {
	stream := []byte(compressText(`\t` + strings.Repeat("!", segmentBytes-100)))
	loadRuleSet()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.NoError(t, newUnlimitedScanner().scanFile(stream, 0))
	runtime.ReadMemStats(&after)
	if copyCount := (after.TotalAlloc - before.TotalAlloc) / segmentBytes; copyCount > 5 {
		t.Errorf("the scan allocated %d times the decompressed size, expected at most 5", copyCount)
	}
}
