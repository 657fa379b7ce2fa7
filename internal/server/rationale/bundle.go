package rationale

import (
	"bytes"
	"crypto/sha256"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/store/erasure"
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

// packBundle takes nil as the heights of a batch with votes, whose ballot tells a reader its root.
func packBundle(ciphertexts [][]byte, heights *pb.RationaleHeights) []byte {
	digest := sha256.Sum256(signing.Marshal(heights))
	return bytes.Join(append([][]byte{{formatByte}, digest[:]}, ciphertexts...), nil)
}

func getCiphertexts(packed []byte) []byte { return packed[min(headerBytes, len(packed)):] }

// newCoder returns the erasure code of the committee's evidence.
func newCoder(log *genesis.Log) *erasure.Coder {
	layout := genesis.NewShardLayout(log.Committee.GetSize())
	coder, err := erasure.NewCoder(layout.Count, layout.DataCount)
	if err != nil {
		panic(err) // Genesis has validated the committee's size.
	}
	return coder
}
