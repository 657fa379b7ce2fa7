package storage

import (
	"bytes"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/require"
)

const goldenDirectory = "testdata/version1"

var updatesGoldenFiles = flag.Bool("update", false, "rewrite the golden data directory")

// copyGoldenFiles returns a file system with those files of the golden directory whose name has the prefix.
func copyGoldenFiles(t *testing.T, prefix string) vfs.FS {
	fs := vfs.NewMem()
	for _, source := range listFiles(t, vfs.Default, goldenDirectory) {
		if name := strings.TrimPrefix(source, goldenDirectory+"/"); strings.HasPrefix(name, prefix) {
			require.NoError(t, fs.MkdirAll(filepath.Dir(testDirectory+"/"+name), 0o700))
			content, err := os.ReadFile(source)
			require.NoError(t, err)
			writeFile(t, fs, testDirectory+"/"+name, content)
		}
	}
	return fs
}

// TestGoldenDirectory opens a data directory of format version 1, and writes it again from the same secrets.
// Only Pebble's files may differ.
func TestGoldenDirectory(t *testing.T) {
	h := newHistory(testHeight)
	if *updatesGoldenFiles {
		require.NoError(t, os.RemoveAll(goldenDirectory))
		options := makeOptions(vfs.Default, OpenPebbleIndex)
		options.Directory = goldenDirectory
		h.writeDirectory(t, options)
	}
	golden, rewritten := copyGoldenFiles(t, ""), copyGoldenFiles(t, "identity")
	h.writeDirectory(t, makeOptions(rewritten, OpenPebbleIndex))
	for _, path := range listFiles(t, golden, testDirectory) {
		if !strings.Contains(path, "/"+indexDirectoryName+"/") && !bytes.Equal(readFile(t, rewritten, path), readFile(t, golden, path)) {
			t.Errorf("%s differs from its golden file", path)
		}
	}
	h.checkRecovery(t, makeOptions(golden, OpenPebbleIndex), progress{syncedHeight: testHeight, snapshotHeight: 12})
}
