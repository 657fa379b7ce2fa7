package transport

import (
	"bytes"

	"github.com/pilgrim-cloud/declog/internal/net/wire"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// maxDirectPushCount bounds the memory that decodePushBatch allocates before it has read a push.
const maxDirectPushCount = 64

// decodePushBatch decodes the most frequent message without reflection. It returns nil for any other, and for an encoding that is not canonical.
// Each field has its own memory, because the receiver keeps and accounts for them separately. The numbers are those of the .proto files.
func decodePushBatch(encoded []byte) *pb.PeerMessage {
	outer := wire.NewReader(encoded)
	evidence := wire.NewReader(outer.ReadMessage(2))
	list := wire.NewReader(evidence.ReadMessage(1))
	count := list.CountMessages(1)
	if count == 0 || count > maxDirectPushCount || outer.Finish() != nil || evidence.Finish() != nil {
		return nil
	}
	decoded, pushes := new(struct {
		message      pb.PeerMessage
		messageBody  pb.PeerMessage_Evidence
		evidence     pb.EvidenceMessage
		evidenceBody pb.EvidenceMessage_PushBatch
		batch        pb.PushBatch
		pointers     [4]*pb.Push
	}), make([]pb.Push, count)
	decoded.batch.Pushes = decoded.pointers[:0]
	for index := range pushes {
		push, fields := &pushes[index], wire.NewReader(list.ReadMessage(1))
		push.Attempt, push.ShardData, push.Packed = bytes.Clone(fields.ReadBytes(1)), bytes.Clone(fields.ReadBytes(2)), bytes.Clone(fields.ReadBytes(3))
		push.ShardProof, push.Checker = bytes.Clone(fields.ReadBytes(4)), fields.ReadBool(5)
		if push.Salt = bytes.Clone(fields.ReadBytes(20)); fields.Finish() != nil {
			return nil
		}
		decoded.batch.Pushes = append(decoded.batch.Pushes, push)
	}
	if list.Finish() != nil {
		return nil
	}
	decoded.message.Body, decoded.messageBody.Evidence = &decoded.messageBody, &decoded.evidence
	decoded.evidence.Body, decoded.evidenceBody.PushBatch = &decoded.evidenceBody, &decoded.batch
	return &decoded.message
}
