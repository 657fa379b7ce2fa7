package rationale

import (
	"bytes"
	"crypto/sha256"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// A packed bundle is formatByte | digest of its pb.RationaleHeights (32) | ciphertexts.
const (
	// formatByte starts no packed evidence, so that no redaction of evidence can withhold the shards of a durable bundle.
	formatByte = 0x80
	// headerBytes includes the digest, which gives equal texts at other heights another shard root.
	headerBytes = 1 + len(signing.Digest{})
)

func packBundle(rationales []storage.QueuedRationale) (packed []byte, heights *pb.RationaleHeights) {
	sections := [][]byte{{formatByte}, nil}
	for _, queued := range rationales {
		added := &pb.RationaleHeights{Signed: &pb.IndexRange{First: queued.Height, End: queued.Height + 1}}
		if queued.IsConverted {
			added.Signed, added.Converted = nil, added.Signed
		}
		sections, heights = append(sections, queued.Ciphertext), format.JoinRationaleHeights(heights, added)
	}
	digest := sha256.Sum256(signing.Marshal(heights))
	sections[1] = digest[:]
	return bytes.Join(sections, nil), heights
}

func getCiphertexts(packed []byte) []byte { return packed[min(headerBytes, len(packed)):] }

func getShardRoot(bundle *pb.RationaleBundle) []byte { return bundle.GetEncoding().GetShardRoot() }

func hasSameRoot(a, b *pb.RationaleBundle) bool { return bytes.Equal(getShardRoot(a), getShardRoot(b)) }

// newCoder returns the erasure code of the committee's evidence.
func newCoder(log *genesis.Log) *erasure.Coder {
	layout := genesis.NewShardLayout(log.Committee.GetSize())
	coder, err := erasure.NewCoder(layout.Count, layout.DataCount)
	if err != nil {
		panic(err) // Genesis has validated the committee's size.
	}
	return coder
}
