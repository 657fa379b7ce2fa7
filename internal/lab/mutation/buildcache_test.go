//go:build mutation

package mutation

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// buildCache is a directory for GOCACHE. Each mutant gets a copy that ends with its test, because its packages are
// never used again, and those of all mutants would write gigabytes to the user's cache.
type buildCache string

// newBuildCache returns a cache with all dependencies of the mutants' tests.
func newBuildCache(t *testing.T) buildCache {
	var packages []string
	for _, m := range mutants {
		packages = append(packages, m.testPackage)
	}
	slices.Sort(packages)
	cache := buildCache(t.TempDir())
	command := cache.buildCommand(t, "list", append([]string{"-test", "-deps", "-export"}, slices.Compact(packages)...))
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
	return cache
}

// clone links the files, whose content never changes.
func (c buildCache) clone(t *testing.T) buildCache {
	directory := t.TempDir()
	require.NoError(t, filepath.WalkDir(string(c), func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		target := filepath.Join(directory, strings.TrimPrefix(path, string(c)))
		if entry.IsDir() {
			return os.MkdirAll(target, 0o700)
		}
		return os.Link(path, target)
	}))
	return buildCache(directory)
}

// buildCommand returns a subcommand of go that uses the cache, and compiles at a low priority.
func (c buildCache) buildCommand(t *testing.T, subcommand string, arguments []string) *exec.Cmd {
	arguments = append([]string{subcommand, "-toolexec", *lowPriorityCommand}, arguments...)
	command := exec.CommandContext(t.Context(), "go", arguments...)
	command.Dir, command.Env = moduleDirectory, append(os.Environ(), "GOCACHE="+string(c))
	return command
}
