package cli

import (
	"bytes"
	"io"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

type fullWriter struct{}

func (fullWriter) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestUnwritableOutputIsAFailure(t *testing.T) {
	for stdout, expected := range map[io.Writer]int{io.Discard: 0, fullWriter{}: 1} {
		var stderr bytes.Buffer
		arguments := []string{"init", "--dir", filepath.Join(t.TempDir(), "cluster"), "--hosts", "127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1"}
		if actual := run(t.Context(), arguments, stdout, &stderr); actual != expected || strings.Contains(stderr.String(), "write the output") != (expected == 1) {
			t.Errorf("with a %T the exit code is %d, expected %d: %s", stdout, actual, expected, &stderr)
		}
	}
}
