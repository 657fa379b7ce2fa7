//go:build integration

package integration

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

const releaseTag = "v0.0.1"

// shell runs scripts in a temporary directory, whose subdirectory bin is GOBIN and first on PATH.
type shell struct {
	t           *testing.T
	directory   string
	environment []string
}

// newShell also commits the files of the checkout to a new git repository, $REPOSITORY, with the tag releaseTag.
func newShell(t *testing.T) *shell {
	t.Helper()
	checkout, err := filepath.Abs("..")
	require.NoError(t, err)
	directory := t.TempDir()
	binDirectory := filepath.Join(directory, "bin")
	s := &shell{t: t, directory: directory, environment: append(os.Environ(),
		"CHECKOUT="+checkout, "REPOSITORY="+filepath.Join(directory, "repository.git"), "TAG="+releaseTag,
		"GOBIN="+binDirectory, "PATH="+binDirectory+string(os.PathListSeparator)+os.Getenv("PATH"),
		"GIT_ALLOW_PROTOCOL=file", "CGO_ENABLED=0",
		"GOFLAGS=-trimpath -modcacherw", // With -trimpath, all copies of the source share the build cache.
	)}
	s.runScript(`
		git init --quiet --bare "$REPOSITORY"
		export GIT_DIR=$REPOSITORY GIT_WORK_TREE=$CHECKOUT
		git add --all
		git -c user.name=test -c user.email=test@example.com commit --quiet --message release
		git tag "$TAG"`)
	return s
}

func (s *shell) buildCommand(script string) *exec.Cmd {
	command := exec.CommandContext(s.t.Context(), "bash", "-euo", "pipefail", "-c", script)
	command.Dir, command.Env = s.directory, s.environment
	return command
}

// runScript returns the output of a script that must succeed.
func (s *shell) runScript(script string) string {
	s.t.Helper()
	output, err := s.buildCommand(script).CombinedOutput()
	if err != nil {
		s.t.Fatalf("%s\n%v\n%s", script, err, output)
	}
	return string(output)
}
