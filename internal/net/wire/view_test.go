package wire

import (
	"bytes"
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func FuzzViewMatchesUnmarshal(f *testing.F) {
	f.Add(signing.Marshal(&pb.Shard{ShardRoot: []byte{1}, Index: 300, Proof: []byte{2, 3}}))
	f.Add([]byte{0x22, 0xff})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		index, proof := View(encoded).GetVarint(2), View(encoded).GetBytes(4)
		shard := &pb.Shard{}
		isCanonical := signing.Unmarshal(encoded, shard) == nil && bytes.Equal(signing.Marshal(shard), encoded)
		if isCanonical && (index != uint64(shard.GetIndex()) || !bytes.Equal(proof, shard.GetProof())) {
			t.Fatalf("the view has index %d and proof %x, expected {%v}", index, proof, shard)
		}
	})
}
