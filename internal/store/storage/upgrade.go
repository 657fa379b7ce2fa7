package storage

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/signing"
)

const pendingUpgradeFileName = "upgrade-pending"

// IsUpgradePending reports whether an earlier release was the last to open dataDirectory, or MarkUpgradePending is in effect.
func IsUpgradePending(fileSystem vfs.FS, dataDirectory string) (bool, error) {
	root := directory{fileSystem, dataDirectory}
	if _, err := root.readChecksummed(pendingUpgradeFileName); !isDataLoss(err) {
		return err == nil, err
	}
	var latestVersion uint32
	for _, name := range identityFileNames {
		_, version, err := root.readVersioned(name)
		if err != nil && !isDataLoss(err) {
			return false, err
		}
		latestVersion = max(latestVersion, version)
	}
	return latestVersion > 0 && latestVersion < signing.ProtocolVersion, nil
}

// MarkUpgradePending keeps IsUpgradePending true after Open, until ClearUpgradePending.
func MarkUpgradePending(fileSystem vfs.FS, dataDirectory string) error {
	root := directory{fileSystem, dataDirectory}
	if err := root.writeChecksummed(pendingUpgradeFileName, nil); err != nil {
		return err
	}
	return root.sync()
}

// ClearUpgradePending durably deletes the file of MarkUpgradePending, if it exists.
func ClearUpgradePending(fileSystem vfs.FS, dataDirectory string) error {
	root := directory{fileSystem, dataDirectory}
	markerPath := root.getPath(pendingUpgradeFileName)
	if _, err := fileSystem.Stat(markerPath); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := fileSystem.Remove(markerPath); err != nil {
		return err
	}
	return root.sync()
}
