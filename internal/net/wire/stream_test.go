package wire

import (
	"bufio"
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func buildPushMessage(content []byte) *pb.PeerMessage {
	push := &pb.Push{Attempt: []byte{1}, ShardData: content[:len(content)/2], Packed: content, Checker: true}
	return &pb.PeerMessage{Body: &pb.PeerMessage_Evidence{Evidence: &pb.EvidenceMessage{
		Body: &pb.EvidenceMessage_PushBatch{PushBatch: &pb.PushBatch{Pushes: []*pb.Push{push, {}, push}}},
	}}}
}

func FuzzStreamEqualsUnmarshal(f *testing.F) {
	pushes := signing.Marshal(buildPushMessage([]byte("the content of a bundle")))
	response := signing.Marshal(&pb.PeerMessage{Body: &pb.PeerMessage_SyncResponse{SyncResponse: &pb.SyncResponse{
		RequestId: math.MaxUint64, SnapshotParts: [][]byte{nil, make([]byte, 40), {2}}, Blocks: []*pb.Block{{Header: &pb.BlockHeader{Height: 5}}},
	}}})
	for _, encoded := range [][]byte{pushes, pushes[:30], response, bytes.Join([][]byte{response, pushes, pushes}, nil)} {
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var streamed, expected pb.PeerMessage
		decoder := streamDecoder{source: bufio.NewReader(bytes.NewReader(encoded)), maxFieldCount: math.MaxInt, minStreamedBytes: 4}
		err, expectedErr := decoder.mergeMessage(streamed.ProtoReflect(), len(encoded)), signing.Unmarshal(encoded, &expected)
		// No schema has a group, and the stream decoder refuses a long one.
		for _, tag := range encoded {
			if protowire.Type(tag&7) == protowire.StartGroupType && errors.Is(err, errMalformedField) {
				return
			}
		}
		if (err == nil) != (expectedErr == nil) || err == nil && !proto.Equal(&streamed, &expected) {
			t.Errorf("result is %v, %v, expected %v, %v", &streamed, err, &expected, expectedErr)
		}
	})
}

func TestStreamEndsAtItsSizeAndLimitsItsFields(t *testing.T) {
	content := make([]byte, 20*minStreamedBytes+1)
	require.Value(rand.NewChaCha8([32]byte{}).Read(content))
	expected, streamed := buildPushMessage(content), &pb.PeerMessage{}
	encoded := signing.Marshal(expected)
	source, fieldCount := bytes.NewReader(append(encoded, 0)), countFields(encoded, expected.ProtoReflect().Descriptor())
	if err := UnmarshalStream(source, len(encoded), streamed, fieldCount); err != nil || !proto.Equal(streamed, expected) || source.Len() != 1 {
		t.Errorf("UnmarshalStream = %v and left %d bytes, expected an equal message and 1 byte", err, source.Len())
	}
	if UnmarshalStream(bytes.NewReader(encoded), len(encoded), streamed, fieldCount-1) == nil {
		t.Errorf("a message of %d fields passed a maxFieldCount of %d", fieldCount, fieldCount-1)
	}
	if UnmarshalStream(bytes.NewReader(encoded[:100]), len(encoded), streamed, fieldCount) == nil {
		t.Error("a truncated message was decoded")
	}
}
