package node

import (
	"errors"
	"io/fs"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/store/storage"
)

const forkFileName = "second-history"

// forkRecord keeps the first proof of a second history in the data directory, because the validator that has supplied it may exit.
// It is safe for concurrent use.
type forkRecord struct {
	directory   *storage.ObjectDirectory
	logger      *slog.Logger
	description atomic.Pointer[string]
	writes      sync.WaitGroup
}

func loadForkRecord(config Config, fileSystem vfs.FS, logger *slog.Logger) *forkRecord {
	record := &forkRecord{directory: storage.NewObjectDirectory(fileSystem, config.DataDirectory), logger: logger}
	if stored, err := record.directory.Get(forkFileName); len(stored) > 0 && err == nil {
		record.description.Store(new(strings.ToValidUTF8(string(stored), "?")))
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("the record of a second history is unreadable, if there is one", "error", err)
	}
	return record
}

// addProof does not block.
func (r *forkRecord) addProof(proof error) {
	description := proof.Error()
	if !r.description.CompareAndSwap(nil, &description) {
		return
	}
	r.logger.Error("a peer has proved a second history", "error", proof)
	r.writes.Go(func() {
		if err := r.directory.Put(forkFileName, []byte(description)); err != nil {
			r.logger.Error("the proof of a second history is kept only until the next start", "error", err)
		}
	})
}

// getDescription returns "" without a proof.
func (r *forkRecord) getDescription() string {
	if description := r.description.Load(); description != nil {
		return *description
	}
	return ""
}
