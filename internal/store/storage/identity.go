package storage

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/signing"
)

// identity binds a data directory to one validator of one log, and holds the directory's secrets.
// The secrets are random, but affect only the bytes on disk, never a result.
type identity struct {
	LogID     signing.Digest
	Validator uint32
	Marker    recordMarker
	IndexKey  [16]byte
}

// The log is unreadable without the identity, so there are two copies.
var identityFileNames = [...]string{"identity.0", "identity.1"}

// HasIdentity reports whether a store has ever been opened in dataDirectory.
func HasIdentity(fileSystem vfs.FS, dataDirectory string) bool {
	return slices.ContainsFunc(identityFileNames[:], func(name string) bool {
		_, err := fileSystem.Stat(fileSystem.PathJoin(dataDirectory, name))
		return err == nil
	})
}

// CheckIdentity returns the error that Open would report for the identity in options.Directory. It takes no lock and writes nothing.
func CheckIdentity(options Options) error {
	_, _, err := readIdentity(directory{fs: options.FS, path: options.Directory}, options)
	return err
}

// loadIdentity reads or creates the identity, and rewrites a copy that is missing, corrupt or of an earlier version than
// the epoch. An earlier release therefore refuses the directory before it can hold anything that it would misread, and
// no sooner: installing a release changes no version.
func loadIdentity(root directory, options Options) (*identity, error) {
	loaded, staleNames, err := readIdentity(root, options)
	if err != nil {
		return nil, err
	}
	encoded, err := binary.Append(nil, binary.BigEndian, loaded)
	if err != nil {
		return nil, err
	}
	storedVersion, err := ReadVersion(root.fs, root.path) // The epoch can be earlier if its proof was lost.
	if err != nil {
		return nil, err
	}
	for _, name := range staleNames {
		if root.hasCorruptInode(name) {
			options.Logger.Error("the identity has only one copy until fsck has repaired the other", "path", root.getPath(name))
			continue
		}
		if err := root.writeVersioned(name, encoded, max(storedVersion, options.getProtocolVersion())); err != nil {
			return nil, err
		}
	}
	return loaded, root.sync()
}

func (o Options) getProtocolVersion() uint32 { return max(o.ProtocolVersion, signing.BaseVersion) }

// readIdentity returns a new identity for an empty directory. staleNames are the files that need to be written.
func readIdentity(root directory, options Options) (loaded *identity, staleNames []string, err error) {
	var encoded []byte
	for _, name := range identityFileNames {
		switch payload, version, err := root.readVersioned(name); {
		case err == nil:
			if encoded = payload; version < options.getProtocolVersion() {
				staleNames = append(staleNames, name)
			}
		case isDataLoss(err):
			staleNames = append(staleNames, name)
		default:
			return nil, nil, err
		}
	}
	if encoded == nil {
		if encoded, err = generateIdentity(root, options); err != nil {
			return nil, nil, err
		}
	}
	loaded = &identity{}
	if err := binary.Read(bytes.NewReader(encoded), binary.BigEndian, loaded); err != nil {
		return nil, nil, fmt.Errorf("decode identity: %w", err)
	}
	if loaded.LogID != options.LogID || int(loaded.Validator) != options.Validator {
		return nil, nil, fmt.Errorf("directory belongs to validator %d of log %s, expected validator %d of log %s",
			loaded.Validator, loaded.LogID, options.Validator, options.LogID)
	}
	return loaded, staleNames, nil
}

func generateIdentity(root directory, options Options) ([]byte, error) {
	switch _, err := root.fs.Stat(root.getPath(logDirectoryName)); {
	case err == nil:
		return nil, fmt.Errorf("%w: files %v are both missing or damaged; restore one, or start with an empty directory",
			ErrCorrupt, identityFileNames)
	case !errors.Is(err, fs.ErrNotExist):
		return nil, err
	}
	generated := identity{LogID: options.LogID, Validator: uint32(options.Validator)}
	rand.Read(generated.Marker[:])
	rand.Read(generated.IndexKey[:])
	return binary.Append(nil, binary.BigEndian, &generated)
}
