package durable

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestWriteFileKeepsPermissionsAndLinks(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "a", "b")
	path, linkPath := filepath.Join(directory, "file"), filepath.Join(directory, "link")
	require.NoError(t, CreateDirectory(directory, 0o700))
	require.NoError(t, CreateFile(path, []byte("first"), 0o600))
	require.ErrorIs(t, CreateFile(path, nil, 0o600), fs.ErrExist)
	require.NoError(t, os.Symlink(path, linkPath))
	for _, target := range []string{path, linkPath} {
		require.NoError(t, WriteFile(target, []byte(target), 0o644))
		content, mode := string(require.Value(os.ReadFile(path))), require.Value(os.Stat(path)).Mode()
		if entryCount := len(require.Value(os.ReadDir(directory))); content != target || mode != 0o600 || entryCount != 2 {
			t.Errorf("after writing %s the file has %q and mode %v, and the directory %d entries", target, content, mode, entryCount)
		}
	}
}

func TestWriteFileCreatesTheTargetOfALinkWithTheGivenPermissions(t *testing.T) {
	path, linkPath := filepath.Join(t.TempDir(), "file"), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(path, linkPath))
	require.NoError(t, WriteFile(linkPath, nil, 0o600))
	if mode := require.Value(os.Stat(path)).Mode(); mode != 0o600 {
		t.Errorf("mode is %v, expected -rw-------", mode)
	}
}
