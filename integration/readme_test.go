//go:build integration

package integration

import (
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// shellBlock matches a code block in the language sh, and the comment that exempts it from the test.
var shellBlock = regexp.MustCompile("(?ms)^(<!-- no test -->\n)?```sh\n(.*?)^```$")

// TestReadmeCommands runs the README's blocks in order in a fresh clone, except for the test suite itself.
// A block that ends with `declog dev` keeps running, as in a second terminal.
func TestReadmeCommands(t *testing.T) {
	t.Parallel()
	readme, err := os.ReadFile("../README.md")
	require.NoError(t, err)
	s := newShell(t)
	s.runScript(`git clone --quiet "file://$REPOSITORY" declog`)
	s.directory = filepath.Join(s.directory, "declog")
	testSuite, devCommand := regexp.MustCompile(`(?m)^(go test|\.ci/run).*$`), regexp.MustCompile(`(?m)^declog dev .*\n\z`)
	blockCount := 0
	for _, match := range shellBlock.FindAllStringSubmatch(string(readme), -1) {
		if match[1] != "" {
			continue
		}
		script := testSuite.ReplaceAllString(match[2], "")
		s.runScript(devCommand.ReplaceAllString(script, ""))
		if command := devCommand.FindString(script); command != "" {
			startDevCluster(t, s, command)
		}
		blockCount++
	}
	if blockCount == 0 {
		t.Error("README.md has no sh block")
	}
}

// startDevCluster returns once the cluster is ready, and stops it at the end of the test.
func startDevCluster(t *testing.T, s *shell, commandLine string) {
	t.Helper()
	command := s.buildCommand("exec " + commandLine)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	startUntilReady(t, command)
}
