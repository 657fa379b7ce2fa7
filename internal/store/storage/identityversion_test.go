package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestOnlyALaterEpochRaisesTheVersionOfTheDirectory(t *testing.T) {
	t.Parallel()
	options := makeOptions(vfs.NewMem(), OpenPebbleIndex)
	reopen := func(version uint32) error {
		options.ProtocolVersion = version
		store, _, err := Open(options)
		if err != nil {
			return err
		}
		return store.Close()
	}
	require.NoError(t, reopen(signing.BaseVersion))
	if version := require.Value(ReadVersion(options.FS, options.Directory)); version != signing.BaseVersion {
		t.Fatalf("the directory has version %d, expected %d", version, signing.BaseVersion)
	}
	options.ProtocolVersion = signing.ProtocolVersion + 1 // As the next release does after the finalization.
	require.Value(loadIdentity(directory{options.FS, options.Directory}, options))
	require.ErrorContains(t, reopen(signing.ProtocolVersion), "but this release of declog reads versions")
}
