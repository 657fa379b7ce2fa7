package storage

import "github.com/cockroachdb/pebble/v2/vfs"

// ReadVersion returns the latest protocol version in which dataDirectory was opened, or 0 if it never was.
func ReadVersion(fileSystem vfs.FS, dataDirectory string) (latestVersion uint32, err error) {
	for _, name := range identityFileNames {
		_, version, err := directory{fileSystem, dataDirectory}.readVersioned(name)
		if err != nil && !isDataLoss(err) {
			return 0, err
		}
		latestVersion = max(latestVersion, version)
	}
	return latestVersion, nil
}
