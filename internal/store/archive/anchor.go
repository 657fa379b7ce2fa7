package archive

import (
	"fmt"

	"github.com/transparency-dev/merkle/compact"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	anchorName = "anchor"
	// anchorCount keys alternate, so the anchor of a segment that is never sealed does not replace that of the last sealed one.
	anchorCount = 2
)

func formatAnchorKey(logID signing.Digest, segmentNumber uint64) string {
	return fmt.Sprintf("%s/%s-%d", formatLogKey(logID), anchorName, segmentNumber%anchorCount)
}

// putAnchor uploads the anchor of the last segment of catalog. certificate must cover that segment.
func (e *environment) putAnchor(catalog Catalog, certificate *pb.QuorumCertificate) error {
	hashes, err := e.Store.GetNodes(compact.RangeNodes(catalog.GetEnd().Index, getCertifiedSize(certificate), nil))
	if err != nil {
		return fmt.Errorf("read the tree nodes of the anchor: %w", err)
	}
	return e.Bucket.Put(formatAnchorKey(e.Log.ID, catalog.getLast().GetNumber()), signing.Marshal(&pb.ArchiveAnchor{
		Version: signing.FormatVersion, Catalog: catalog, Certificate: certificate, RightHashes: hashes,
		Epochs: e.Log.ListEpochProofs(), Redactions: e.Store.GetRedactions().GetList(),
	}))
}

func getCertifiedSize(certificate *pb.QuorumCertificate) uint64 {
	return certificate.GetHeader().GetCheckpoint().GetLogSize()
}
