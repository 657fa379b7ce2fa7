package node

import (
	"errors"
	"io/fs"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/server/statesync"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	forkFileName            = "second-history"
	forkCertificateFileName = "second-history-certificate"
)

// forkRecord keeps the first proof of a second history in the data directory, because the validator that has supplied it may exit.
// It is safe for concurrent use.
type forkRecord struct {
	directory   *storage.ObjectDirectory
	logger      *slog.Logger
	description atomic.Pointer[string]
	// certificate is that of the first statesync.ForkProof.
	certificate atomic.Pointer[pb.QuorumCertificate]
	writes      sync.WaitGroup
}

func loadForkRecord(config Config, fileSystem vfs.FS, logger *slog.Logger) *forkRecord {
	record := &forkRecord{directory: storage.NewObjectDirectory(fileSystem, config.DataDirectory), logger: logger}
	if stored := record.readFile(forkFileName); len(stored) > 0 {
		record.description.Store(new(strings.ToValidUTF8(string(stored), "?")))
	}
	// The replica verifies the certificate. Its peers replace a damaged one.
	if stored, certificate := record.readFile(forkCertificateFileName), (&pb.QuorumCertificate{}); len(stored) > 0 && signing.Unmarshal(stored, certificate) == nil {
		record.certificate.Store(certificate)
	}
	return record
}

func (r *forkRecord) readFile(name string) []byte {
	stored, err := r.directory.Get(name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.logger.Warn("the record of a second history is unreadable, if there is one", "error", err)
		return nil
	}
	return stored
}

// addProof does not block.
func (r *forkRecord) addProof(proof error) {
	if description := proof.Error(); r.description.CompareAndSwap(nil, &description) {
		r.logger.Error("a peer has proved a second history", "error", proof)
		r.writeFile(forkFileName, []byte(description))
	}
	if forkProof, hasCertificate := errors.AsType[*statesync.ForkProof](proof); hasCertificate && r.certificate.Swap(forkProof.Certificate) != forkProof.Certificate {
		r.writeFile(forkCertificateFileName, signing.Marshal(forkProof.Certificate))
	}
}

func (r *forkRecord) writeFile(name string, content []byte) {
	r.writes.Go(func() {
		if err := r.directory.Put(name, content); err != nil {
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
