package integration

import (
	"bufio"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// startUntilReady starts `declog dev`, and returns once it is ready. The end of the test waits for its exit.
func startUntilReady(t *testing.T, command *exec.Cmd) {
	t.Helper()
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	command.Stderr = command.Stdout
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // It reports the cancellation of the test's context.
	var lines []string
	for scanner := bufio.NewScanner(stdout); scanner.Scan(); lines = append(lines, scanner.Text()) {
		if scanner.Text() == "ready" {
			return
		}
	}
	t.Fatalf("%s ended before it was ready:\n%s", command, strings.Join(lines, "\n"))
}

func buildExecutable(tb testing.TB) (path string) {
	path = filepath.Join(tb.TempDir(), "declog")
	if output, err := exec.CommandContext(tb.Context(), "go", "build", "-o", path, "../cmd/declog").CombinedOutput(); err != nil {
		tb.Fatalf("go build: %v\n%s", err, output)
	}
	return path
}
