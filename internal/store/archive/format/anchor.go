package format

import (
	"fmt"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	AnchorName = "anchor"
	// anchorCount keys alternate, so the anchor of a segment that is never sealed does not replace that of the last sealed one.
	anchorCount = 2
	// MaxAnchorCheckInterval bounds the time until a lost or corrupt anchor is replaced.
	MaxAnchorCheckInterval = time.Minute
)

func FormatAnchorKey(logID signing.Digest, segmentNumber uint64) string {
	return fmt.Sprintf("%s/%s-%d", FormatLogKey(logID), AnchorName, segmentNumber%anchorCount)
}

func FormatSealedAnchorPrefix(logID signing.Digest) string {
	return fmt.Sprintf("%s/%s-sealed", FormatLogKey(logID), AnchorName)
}

func GetCertifiedSize(certificate *pb.QuorumCertificate) uint64 {
	return certificate.GetHeader().GetCheckpoint().GetLogSize()
}
