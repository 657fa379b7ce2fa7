package secrets

import (
	"context"
	"errors"
	"math"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestTruncatedEscapeIsKeptAsText(t *testing.T) {
	for _, text := range []string{"stat -c %a", `echo \xa`, `\ua`, `\u0a`, `\u00a`, "100%", "%1", `\x`, `\u`, `\`, "&#10"} {
		if err := ScanContent([]byte(text)); err != nil {
			t.Errorf("%q: %v", text, err)
		}
		if unescaped := string(unescapeInPlace([]byte(text))); unescaped != text {
			t.Errorf("%q is unescaped to %q", text, unescaped)
		}
	}
}

func TestInterruptedScanHasNoResult(t *testing.T) {
	require.SkipIfShort(t)
	evidence := &pb.Evidence{
		Manifest: &pb.Manifest{Items: []*pb.Item{{Name: "log.gz"}}},
		Contents: [][]byte{[]byte(compressText(wrapLines(generateToken("", "abcdefgh ", 63000), 20, "\n") + generateToken("ghp_", alphanumerics, 36)))},
	}
	canceledContext, cancel := context.WithCancel(t.Context())
	cancel()
	if err := NewScanner(canceledContext, 1<<30, 1).ScanProposal(nil, evidence); !errors.Is(err, context.Canceled) || errors.Is(err, ErrSecret) {
		t.Errorf("result is %v, expected only a cancellation", err)
	}
	maxWorkBytes, err := int64(0), ErrWorkLimit
	for ; errors.Is(err, ErrWorkLimit); maxWorkBytes += 4999 {
		err = NewScanner(t.Context(), maxWorkBytes, 1).ScanProposal(nil, evidence)
	}
	if !errors.Is(err, ErrSecret) || maxWorkBytes < 63000 {
		t.Errorf("result with maxWorkBytes %d is %v, expected ErrSecret after the whole text", maxWorkBytes, err)
	}
}

func TestWorkIsLinearInTheSizeOfAnItem(t *testing.T) {
	for name, text := range map[string]string{
		"keywords": strings.Repeat("token", 50_000), "nested objects": strings.Repeat(`{"kind":"Secret","a":`, 10_000),
		"gzip": strings.Repeat(compressText(strings.Repeat("token", 1<<20)), 4), "magic numbers": strings.Repeat("x\x9c", 100_000),
	} {
		s := newUnlimitedScanner()
		require.ErrorIs(t, s.scanPart(name, []byte(text)), ErrSecret)
		// The last step exceeds the limit by at most one pass over the content.
		if workBytes, limit := math.MaxInt64-s.remainingWorkBytes.Load(), int64(baseItemWorkBytes+maxDecompressedBytes+maxWorkPerItemByte*len(text)); workBytes > limit {
			t.Errorf("%s: the scan counted %d bytes of work, expected at most %d", name, workBytes, limit)
		}
	}
}

func TestTruncatedEncodingCausesNoPanic(t *testing.T) {
	require.SkipIfShort(t)
	for name, encoding := range encodings {
		content := []byte(encoding.encode("  kind: Secret\n{\"kind\":\"Secret\"} 100% <a>"))
		for length := range content {
			if err := errors.Join(ScanContent(content[:length]), ScanContent(content[length:])); errors.Is(err, errPanic) {
				t.Errorf("%s, split at %d: %v", name, length, err)
			}
		}
	}
}
