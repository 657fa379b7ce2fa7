package safety

import (
	"maps"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pilgrim-cloud/declog/internal/lab/filefault"
	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestSaveRestoresADamagedFile(t *testing.T) {
	// An earlier process has left a greater sequence than that of the next write.
	earlier := newLocation()
	earlierFile := require.Value(Create(earlier, testLog, buildState(1)))
	for range 8 {
		require.NoError(t, earlierFile.Save(buildState(1)))
	}
	faults := maps.Clone(filefault.Faults)
	faults["delete the directory"] = func(_ *filefault.FS, path string) error { return os.RemoveAll(filepath.Dir(path)) }
	faults["restore a backup"] = func(_ *filefault.FS, path string) error {
		return filefault.Replace(path, func([]byte) []byte { return require.Value(earlier.readContent()) })
	}
	for name, applyFault := range faults {
		t.Run(name, func(t *testing.T) {
			files := filefault.New()
			location := Location{files, t.TempDir(), earlier.Owner}
			file := require.Value(Create(location, testLog, buildState(2)))
			require.NoError(t, applyFault(files, location.GetPath()))
			require.NoError(t, file.Save(buildState(3)))
			requireOpenedState(t, location, nil, buildState(3), 0)
		})
	}
}

func TestSaveKeepsAnIntactFile(t *testing.T) {
	location := Location{filefault.New(), t.TempDir(), newLocation().Owner}
	file := require.Value(Create(location, testLog, buildState(1)))
	created := require.Value(os.Stat(location.GetPath()))
	require.NoError(t, file.Save(buildState(2)))
	if !os.SameFile(created, require.Value(os.Stat(location.GetPath()))) {
		t.Error("Save replaced an intact file")
	}
}

func TestUnreadableSectorCountsAsDamaged(t *testing.T) {
	for name, test := range map[string]struct {
		isUnreadable func(offset int64) bool
		isIntact     bool
	}{
		"first page": {func(offset int64) bool { return offset == 0 }, true},
		"all pages":  {func(int64) bool { return true }, false},
	} {
		t.Run(name, func(t *testing.T) {
			location, expected := newLocation(), buildState(1)
			require.Value(Create(location, testLog, expected))
			location.FS = errorfs.Wrap(location.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileReadAt && operation.Path == location.GetPath() && test.isUnreadable(operation.Offset) {
					return syscall.EIO
				}
				return nil
			}))
			if !test.isIntact {
				expected = nil
			}
			requireOpenedState(t, location, nil, expected, 0)
		})
	}
}

func TestCorruptInodeDoesNotPreventTheNextSave(t *testing.T) {
	owner := newLocation().Owner
	for _, key := range []string{owner.formatLocalKey(fileName), owner.formatLocalKey(watermarkName), owner.formatOwnerlessKey()} {
		t.Run(filepath.Base(key), func(t *testing.T) {
			files := filefault.New()
			location := Location{files, t.TempDir(), owner}
			require.Value(Create(location, testLog, buildState(1)))
			require.NoError(t, files.CorruptInode(location.getKeyPath(key)))
			file, err := Open(location, testLog, nil)
			require.NoError(t, err)
			require.NoError(t, file.Save(buildState(2)))
			requireOpenedState(t, location, nil, buildState(2), 0)
		})
	}
}
