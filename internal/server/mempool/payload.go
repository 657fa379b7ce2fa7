package mempool

import (
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Each part costs a message to every peer, which pays only after a block with minStreamedBytes of ballots.
const minStreamedBytes, minPartBytes, maxPartCount = 56 << 10, 20 << 10, 6

// payloadBuilder compresses and broadcasts the leader's next payload while ballots still arrive, so that little remains to send
// after the last one. Each part is a zstd frame, and the payload is their concatenation.
type payloadBuilder struct {
	config Config
	pool   *ballotPool
	quotas *quotas
	// round is that of the next block, or 0 unless this validator has proposed in the current term.
	round uint64
	parts []byte
}

func (b *payloadBuilder) broadcastPart() {
	if b.round == 0 || b.config.HasSingleCore || b.pool.blockBytes < minStreamedBytes {
		return
	}
	b.pool.dropIneligibleBallots(b.quotas, b.config.Speculative)
	if ballots := b.pool.takePart(max(minPartBytes, b.pool.blockBytes/maxPartCount), getTargetPayloadBytes(b.round)); ballots != nil {
		part := &pb.PayloadPart{Offset: uint32(len(b.parts)), Data: ballot.EncodePayload(ballots)}
		b.parts = append(b.parts, part.GetData()...)
		b.config.Network.Broadcast(runloop.LaneOrdering, &pb.PeerMessage{Body: &pb.PeerMessage_PayloadPart{PayloadPart: part}})
	}
}

func (b *payloadBuilder) completePayload(round uint64) []byte {
	if b.config.Finalized.HasEpochEnded() {
		return ballot.EncodePayload(nil)
	}
	b.pool.dropIneligibleBallots(b.quotas, b.config.Speculative)
	payload := b.parts
	b.round, b.parts = round+1, nil
	return append(payload, ballot.EncodePayload(b.pool.takeBallots(b.quotas, getTargetPayloadBytes(round)))...)
}

// enterTerm discards the parts. Their authors send the content to the new leader.
func (b *payloadBuilder) enterTerm() { b.round, b.parts, b.pool.taken = 0, nil, takenBallots{} }
