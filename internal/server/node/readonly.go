package node

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
)

// selectBackupEpoch returns the epoch of stored, which has the data directory's proofs, that the directory's snapshot belongs to.
// A node stores a proof as soon as it learns of it, so a backup can have that of an epoch whose state no validator has left.
func selectBackupEpoch(stored *genesis.Log, fileSystem vfs.FS, dataDirectory string, logger *slog.Logger) (*genesis.Log, error) {
	if stored.GetEpoch() == genesis.Epoch {
		return stored, nil
	}
	parts, err := storage.ReadSnapshotParts(fileSystem, dataDirectory, logger)
	if err != nil {
		return nil, fmt.Errorf("read the snapshot in data_directory %s: %w", dataDirectory, err)
	} else if len(parts) == 0 {
		return stored.FindEpoch(genesis.Epoch), nil
	}
	digests, err := ledger.ListSnapshotParts(ledger.HashSnapshotPart(parts[0]), parts[0])
	if err == nil {
		_, _, err = ledger.Restore(stored, parts[:min(1+len(digests), len(parts))])
	}
	if other, isOtherEpoch := errors.AsType[*ledger.EpochError](err); isOtherEpoch && other.Epoch < stored.GetEpoch() {
		return stored.FindEpoch(other.Epoch), nil
	}
	return stored, nil // The start of the replica reports any other error.
}
