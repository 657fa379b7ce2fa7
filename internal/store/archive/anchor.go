package archive

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/transparency-dev/merkle/compact"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	anchorName = "anchor"
	// anchorCount keys alternate, so the anchor of a segment that is never sealed does not replace that of the last sealed one.
	anchorCount = 2
	// maxAnchorCheckInterval bounds the time until a lost or corrupt anchor is replaced.
	maxAnchorCheckInterval = time.Minute
)

func formatAnchorKey(logID signing.Digest, segmentNumber uint64) string {
	return fmt.Sprintf("%s/%s-%d", formatLogKey(logID), anchorName, segmentNumber%anchorCount)
}

func formatSealedAnchorPrefix(logID signing.Digest) string {
	return fmt.Sprintf("%s/%s-sealed", formatLogKey(logID), anchorName)
}

func (e *environment) formatSealedAnchorKey() string {
	return formatSealedAnchorPrefix(e.Log.ID) + e.formatOwnSuffix()
}

// encodeAnchor requires that certificate covers the last segment of catalog.
func (e *environment) encodeAnchor(catalog Catalog, certificate *pb.QuorumCertificate) ([]byte, error) {
	hashes, err := e.Store.GetNodes(compact.RangeNodes(catalog.GetEnd().Index, getCertifiedSize(certificate), nil))
	if err != nil {
		return nil, fmt.Errorf("read the tree nodes of the anchor: %w", err)
	}
	return signing.Marshal(&pb.ArchiveAnchor{
		Version: signing.FormatVersion, Catalog: catalog, Certificate: certificate, RightHashes: hashes,
		Epochs: e.Log.ListEpochProofs(), Redactions: e.Store.GetRedactions().GetList(),
	}), nil
}

// putAnchor uploads the anchor of the last segment of catalog, which is not yet sealed.
// It keeps the anchor of a later segment, which another validator may have written to a shared bucket.
func (e *environment) putAnchor(catalog Catalog, certificate *pb.QuorumCertificate) error {
	encoded, err := e.encodeAnchor(catalog, certificate)
	if err != nil {
		return err
	}
	key, stored := formatAnchorKey(e.Log.ID, catalog.getLast().GetNumber()), &pb.ArchiveAnchor{}
	if content, err := e.Bucket.Get(key); err == nil && signing.Unmarshal(content, stored) == nil {
		// An anchor has no checksum, so one corrupt field must not make it permanent.
		if other := Catalog(stored.GetCatalog()); other.getSealedCount() > catalog.getSealedCount() && other.GetEnd().Height > catalog.GetEnd().Height {
			return nil
		}
	}
	return e.Bucket.Put(key, encoded)
}

func getCertifiedSize(certificate *pb.QuorumCertificate) uint64 {
	return certificate.GetHeader().GetCheckpoint().GetLogSize()
}

// anchorVersion changes with each seal, deletion and redaction. The zero value needs no anchor.
type anchorVersion struct {
	firstNumber, sealedCount               uint64
	redactedItemCount, redactedBundleCount int
}

func (e *environment) getAnchorVersion(catalog Catalog) anchorVersion {
	if len(catalog) == 0 {
		return anchorVersion{}
	}
	firstNumber, _ := catalog.getFirstRetained()
	redactions := e.Store.GetRedactions().GetList()
	return anchorVersion{firstNumber, catalog.getSealedCount(), len(redactions.GetItemDigests()), len(redactions.GetBundles())}
}

// anchorWriter keeps the anchor of the ledger's catalog and redactions in the bucket, whoever has sealed the segments.
type anchorWriter struct {
	env *environment
	// version and digest describe the anchor that this run has stored.
	version anchorVersion
	digest  [sha256.Size]byte
	// hasFailed is set if the latest attempt failed. The next one then waits for checkAt.
	isBusy, hasFailed bool
	checkAt           time.Duration
}

func (w *anchorWriter) isCurrent() bool {
	return w.version == w.env.getAnchorVersion(w.env.getCatalog())
}

// allowsPruning makes a deletion wait for the anchor that records it, unless that fails, as it does in a full bucket.
func (w *anchorWriter) allowsPruning(endNumber uint64) bool {
	return w.version.firstNumber >= endNumber || w.hasFailed
}

// updateAnchor stores the anchor if it is outdated, lost or corrupt. A bucket that lacks objects may also have lost the anchor.
func (w *anchorWriter) updateAnchor(certificate *pb.QuorumCertificate, lacksObjects bool) {
	catalog, now := w.env.getCatalog(), w.env.Scheduler.GetElapsed()
	if lacksObjects {
		w.checkAt = min(w.checkAt, now+retryDelay)
	}
	isCurrent := w.isCurrent()
	if w.isBusy || len(catalog) == 0 || certificate == nil || getCertifiedSize(certificate) < catalog.GetEnd().Index || (isCurrent || w.hasFailed) && now < w.checkAt {
		return
	}
	w.isBusy = true
	key, version, digest := w.env.formatSealedAnchorKey(), w.env.getAnchorVersion(catalog), w.digest
	var err error
	w.env.Scheduler.RunJob(runloop.PoolArchive, func() {
		if isCurrent {
			if stored, readErr := w.env.Bucket.Get(key); readErr == nil && sha256.Sum256(stored) == digest {
				return
			}
		}
		var encoded []byte
		if encoded, err = w.env.encodeAnchor(catalog, certificate); err == nil {
			digest, err = sha256.Sum256(encoded), w.env.Bucket.Put(key, encoded)
		}
	}, func() {
		delay := min(maxAnchorCheckInterval, w.env.ScrubInterval)
		if err != nil {
			if version, delay = (anchorVersion{}), retryDelay; !w.hasFailed {
				w.env.Logger.Warn("the archive's anchor is not stored yet", "error", err)
			}
		}
		w.version, w.digest, w.isBusy, w.hasFailed, w.checkAt = version, digest, false, err != nil, w.env.Scheduler.GetElapsed()+delay
	})
}
