package storage

import "github.com/cockroachdb/pebble/v2/vfs"

// ReadVersion returns the protocol version of the last release that has opened dataDirectory, or 0 if none has.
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
