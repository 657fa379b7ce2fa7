package secrets

import (
	"context"
	"errors"
	"strings"
	"testing"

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
	evidence := &pb.Evidence{
		Manifest: &pb.Manifest{Items: []*pb.Item{{Name: "log.gz"}}},
		Contents: [][]byte{[]byte(compressText(strings.Repeat("a line\n", 9000) + generateToken("ghp_", alphanumerics, 36)))},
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

func TestSecretAcrossSegmentsIsFound(t *testing.T) {
	const lineCount = segmentBytes/1024 - 1
	text := strings.Repeat(strings.Repeat("!", 1023)+"\n", lineCount) + strings.Repeat("!", 1000) + generateToken("ghp_", alphanumerics, 36)
	err := ScanContent([]byte(compressText(createTar(text))))
	if finding, isFound := errors.AsType[*Finding](err); !isFound || finding.Line != lineCount+1 {
		t.Errorf("result is %v, expected a finding on line %d", err, lineCount+1)
	}
}

func TestTruncatedEncodingCausesNoPanic(t *testing.T) {
	for name, encoding := range encodings {
		content := []byte(encoding.encode("  kind: Secret\n{\"kind\":\"Secret\"} 100% <a>"))
		for length := range content {
			if err := errors.Join(ScanContent(content[:length]), ScanContent(content[length:])); errors.Is(err, errPanic) {
				t.Errorf("%s, split at %d: %v", name, length, err)
			}
		}
	}
}
