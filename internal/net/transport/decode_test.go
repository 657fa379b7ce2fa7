package transport

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func FuzzPushBatchDecodesAsWithTheLibrary(f *testing.F) {
	full := &pb.Push{Attempt: []byte("attempt"), ShardData: []byte("shard"), ShardProof: []byte("proof"), Packed: []byte("packed"), Checker: true}
	full.Salt = []byte("salt")
	batch := &pb.PushBatch{Pushes: []*pb.Push{full, {}, {Attempt: []byte("other")}, full, full}}
	valid := signing.Marshal(&pb.PeerMessage{Body: &pb.PeerMessage_Evidence{Evidence: &pb.EvidenceMessage{Body: &pb.EvidenceMessage_PushBatch{PushBatch: batch}}}})
	if decodePushBatch(valid) == nil {
		f.Fatal("the canonical encoding is not decoded")
	}
	for offset := range valid {
		for _, difference := range []byte{0, 1, 8, 0xff} {
			changed := append([]byte(nil), valid...)
			changed[offset] += difference
			f.Add(changed)
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		expected := &pb.PeerMessage{}
		if actual, err := decodePushBatch(encoded), signing.Unmarshal(encoded, expected); actual != nil && (err != nil || !proto.Equal(actual, expected)) {
			t.Errorf("the message is %v, expected %v and error %v", actual, expected, err)
		}
	})
}
