package seal

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/transparency-dev/merkle/compact"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// encodeAnchor requires that certificate covers the last segment of catalog.
func encodeAnchor(e *environment.Environment, catalog format.Catalog, certificate *pb.QuorumCertificate) ([]byte, error) {
	hashes, err := e.Store.GetNodes(compact.RangeNodes(catalog.GetEnd().Index, format.GetCertifiedSize(certificate), nil))
	if err != nil {
		return nil, fmt.Errorf("read the tree nodes of the anchor: %w", err)
	}
	return format.EncodeAnchor(&pb.ArchiveAnchor{
		Version: signing.FormatVersion, Catalog: catalog, Certificate: certificate, RightHashes: hashes,
		Epochs: e.Log.ListEpochProofs(), Redactions: e.Store.GetRedactions().GetList(),
	}), nil
}

// PutAnchor uploads the anchor of the last segment of catalog, which is not yet sealed.
// It keeps the anchor of a later segment, which another validator may have written to a shared bucket.
func PutAnchor(e *environment.Environment, catalog format.Catalog, certificate *pb.QuorumCertificate) error {
	encoded, err := encodeAnchor(e, catalog, certificate)
	if err != nil {
		return err
	}
	key := format.FormatAnchorKey(e.Log.ID, catalog.GetLast().GetNumber())
	if content, err := e.Bucket.Get(key); err == nil {
		// An anchor without a checksum is replaced, so that a corrupt field cannot make it permanent.
		stored, hasChecksum, err := format.DecodeAnchor(content)
		if other := format.Catalog(stored.GetCatalog()); err == nil && hasChecksum && other.GetSealedCount() > catalog.GetSealedCount() && other.GetEnd().Height > catalog.GetEnd().Height {
			return nil
		}
	}
	return e.Bucket.Put(key, encoded)
}

// anchorVersion changes with each seal, deletion and redaction. The zero value needs no anchor.
type anchorVersion struct {
	firstNumber, sealedCount               uint64
	redactedItemCount, redactedBundleCount int
}

func getAnchorVersion(e *environment.Environment, catalog format.Catalog) anchorVersion {
	firstNumber, _ := catalog.GetFirstRetained()
	redactions := e.Store.GetRedactions().GetList()
	return anchorVersion{firstNumber, catalog.GetSealedCount(), len(redactions.GetItemDigests()), len(redactions.GetBundles())}
}

// AnchorWriter keeps the anchor of the ledger's catalog and redactions in the bucket, whoever has sealed the segments.
type AnchorWriter struct {
	env *environment.Environment
	// version, epoch and digest describe the anchor that this run has stored.
	// The epoch of its certificate makes recovery ignore the anchors of a predecessor.
	version anchorVersion
	epoch   uint64
	digest  [sha256.Size]byte
	// hasFailed is set if the latest attempt failed. The next one then waits for checkAt.
	isBusy, hasFailed bool
	checkAt           time.Duration
}

func NewAnchorWriter(env *environment.Environment) *AnchorWriter { return &AnchorWriter{env: env} }

func (w *AnchorWriter) IsCurrent() bool {
	return w.version == getAnchorVersion(w.env, w.env.GetCatalog())
}

// AllowsPruning makes a deletion wait for the anchor that records it, unless that fails, as it does in a full bucket.
func (w *AnchorWriter) AllowsPruning(endNumber uint64) bool {
	return w.version.firstNumber >= endNumber || w.hasFailed
}

// UpdateAnchor stores the anchor if it is outdated, lost or corrupt. A bucket that lacks objects may also have lost the anchor.
func (w *AnchorWriter) UpdateAnchor(certificate *pb.QuorumCertificate, lacksObjects bool) {
	catalog, now := w.env.GetCatalog(), w.env.Scheduler.GetElapsed()
	if lacksObjects {
		w.checkAt = min(w.checkAt, now+environment.RetryDelay)
	}
	epoch := certificate.GetHeader().GetEpoch()
	version := getAnchorVersion(w.env, catalog)
	isCurrent := w.version == version && w.epoch == epoch
	if w.isBusy || version == (anchorVersion{}) || certificate == nil || format.GetCertifiedSize(certificate) < catalog.GetEnd().Index || (isCurrent || w.hasFailed) && now < w.checkAt {
		return
	}
	w.isBusy = true
	key, digest := w.env.FormatSealedAnchorKey(), w.digest
	var err error
	w.env.Scheduler.RunJob(runloop.PoolArchive, func() {
		if isCurrent {
			if stored, readErr := w.env.Bucket.Get(key); readErr == nil && sha256.Sum256(stored) == digest {
				return
			}
		}
		var encoded []byte
		if encoded, err = encodeAnchor(w.env, catalog, certificate); err == nil {
			digest, err = sha256.Sum256(encoded), w.env.Bucket.Put(key, encoded)
		}
	}, func() {
		delay := min(format.MaxAnchorCheckInterval, w.env.ScrubInterval)
		if err != nil {
			if version, delay = (anchorVersion{}), environment.RetryDelay; !w.hasFailed {
				w.env.Logger.Warn("the archive's anchor is not stored yet", "error", err)
			}
		}
		w.version, w.epoch, w.digest, w.isBusy, w.hasFailed, w.checkAt = version, epoch, digest, false, err != nil, w.env.Scheduler.GetElapsed()+delay
	})
}
