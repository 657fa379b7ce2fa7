package storage

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/signing"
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
// Only Pebble's files may differ, the version byte of each checksummed file, and the segment tails that a manifest has gained.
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
	snapshots := snapshotDirectory{directory: directory{rewritten, testDirectory}.getChild(snapshotDirectoryName)}
	for _, generation := range require.Value(snapshots.listGenerations()) {
		written := require.Value(snapshots.readManifest(generation))
		written.SegmentTails = nil
		require.NoError(t, snapshots.writeManifest(written))
	}
	expected := copyGoldenFiles(t, "")
	for _, path := range listFiles(t, golden, testDirectory) {
		parent := directory{expected, filepath.Dir(path)}
		if payload, err := parent.readChecksummed(filepath.Base(path)); err == nil {
			require.NoError(t, parent.writeChecksummed(filepath.Base(path), payload))
		}
		if !strings.Contains(path, "/"+indexDirectoryName+"/") && !bytes.Equal(readFile(t, rewritten, path), readFile(t, expected, path)) {
			t.Errorf("%s differs from its golden file", path)
		}
	}
	h.checkRecovery(t, makeOptions(golden, OpenPebbleIndex), progress{syncedHeight: testHeight, snapshotHeight: 12})
}

func TestIdentityNamesTheLatestVersionThatOpenedIt(t *testing.T) {
	root := directory{copyGoldenFiles(t, ""), testDirectory}
	store, _, err := Open(makeOptions(root.fs, OpenPebbleIndex))
	require.NoError(t, err)
	require.NoError(t, store.Close())
	for _, name := range identityFileNames {
		content := readFile(t, root.fs, root.getPath(name))
		if content[0] != signing.ProtocolVersion {
			t.Errorf("%s has version %d, expected %d", name, content[0], signing.ProtocolVersion)
		}
		content = content[:len(content)-checksumBytes]
		content[0]++
		writeFile(t, root.fs, root.getPath(name), binary.BigEndian.AppendUint32(content, computeChecksum(0, content)))
	}
	_, _, err = Open(makeOptions(root.fs, OpenPebbleIndex))
	require.ErrorContains(t, err, fmt.Sprintf("has version %d", signing.ProtocolVersion+1))
}

func TestManifestHasTheGoldenSegmentTails(t *testing.T) {
	const expected = `[{"address":1430,"length":92},{"address":4294968774,"length":22},{"address":8589936030,"length":84},{"address":12884903370,"length":126},{"address":17179869396,"length":84}]}`
	fs := vfs.NewMem()
	newHistory(testHeight).writeDirectory(t, makeOptions(fs, OpenMemoryIndex))
	encoded := require.Value(directory{fs, testDirectory}.getChild(snapshotDirectoryName).readChecksummed(formatManifestName(3)))
	if _, tails, _ := strings.Cut(string(encoded), `"segment_tails":`); tails != expected {
		t.Errorf("the manifest ends with %s instead of %s", tails, expected)
	}
}
