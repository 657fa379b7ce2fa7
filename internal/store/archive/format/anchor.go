package format

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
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

// An anchor begins with one of these prefixes. They differ in several bits, so damage cannot make a checksum look absent.
const (
	// checksumPrefix is the tag and the length of a field 15, which holds the SHA-256 of the remaining bytes.
	checksumPrefix = "\x7a\x20"
	// uncheckedPrefix is the field version, with which the anchors of releases before 0.5 begin.
	uncheckedPrefix = "\x08\x01"
)

// EncodeAnchor returns anchor with a checksum.
func EncodeAnchor(anchor *pb.ArchiveAnchor) []byte {
	body := signing.Marshal(anchor)
	checksum := sha256.Sum256(body)
	return slices.Concat([]byte(checksumPrefix), checksum[:], body)
}

// DecodeAnchor also accepts the anchor of a release before 0.5. hasChecksum is then false, and any of its fields may be damaged.
func DecodeAnchor(encoded []byte) (anchor *pb.ArchiveAnchor, hasChecksum bool, err error) {
	body, hasChecksum := bytes.CutPrefix(encoded, []byte(checksumPrefix))
	switch {
	case hasChecksum && len(body) >= sha256.Size && sha256.Sum256(body[sha256.Size:]) == [sha256.Size]byte(body):
		body = body[sha256.Size:]
	case !bytes.HasPrefix(encoded, []byte(uncheckedPrefix)):
		return nil, false, fmt.Errorf("%w: the anchor does not match its checksum", objectstore.ErrCorruptObject)
	}
	anchor = &pb.ArchiveAnchor{}
	return anchor, hasChecksum, signing.Unmarshal(body, anchor)
}

func FormatAnchorKey(logID signing.Digest, segmentNumber uint64) string {
	return fmt.Sprintf("%s/%s-%d", FormatLogKey(logID), AnchorName, segmentNumber%anchorCount)
}

func FormatSealedAnchorPrefix(logID signing.Digest) string {
	return fmt.Sprintf("%s/%s-sealed", FormatLogKey(logID), AnchorName)
}

func GetCertifiedSize(certificate *pb.QuorumCertificate) uint64 {
	return certificate.GetHeader().GetCheckpoint().GetLogSize()
}
