package mempool

import (
	"sync"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Each part costs a message to every peer, which pays only after a block with minStreamedBytes of ballots.
const minStreamedBytes, minPartBytes, maxPartCount = 56 << 10, 20 << 10, 6

// payloadBuilder compresses and broadcasts the leader's next payload while ballots still arrive, so that little remains to send
// after the last one. Each part is a zstd frame, and the payload is their concatenation.
//
// Invariant: the payload has the ballots of parts, then those of encoding, then the others, in the order in which they left the pool.
type payloadBuilder struct {
	config Config
	pool   *ballotPool
	quotas *quotas
	// round is that of the next block, or 0 unless this validator has proposed in the current term.
	round uint64
	parts []byte
	// encoding is the part that a job compresses, so that votes do not wait for it on the loop. It may be nil.
	encoding *encodingPart
}

type encodingPart struct {
	// getData compresses the ballots. Whichever of the job and the loop calls it first does the work.
	getData func() []byte
}

func (b *payloadBuilder) broadcastPart() {
	if b.round == 0 || b.encoding != nil || b.config.HasSingleCore || b.pool.blockBytes < minStreamedBytes {
		return
	}
	b.pool.dropIneligibleBallots(b.quotas, b.config.Speculative)
	ballots := b.pool.takePart(max(minPartBytes, b.pool.blockBytes/maxPartCount), getTargetPayloadBytes(b.round))
	if ballots == nil {
		return
	}
	encoding := &encodingPart{getData: sync.OnceValue(func() []byte { return ballot.EncodePayload(ballots) })}
	b.encoding = encoding
	b.config.Scheduler.RunJob(runloop.PoolOrdering, func() { encoding.getData() }, func() {
		if b.encoding != encoding { // The proposal has taken it, or the term has ended.
			return
		}
		part := &pb.PayloadPart{Offset: uint32(len(b.parts)), Data: encoding.getData()}
		b.parts, b.encoding = append(b.parts, part.GetData()...), nil
		message := &pb.PeerMessage{Body: &pb.PeerMessage_PayloadPart{PayloadPart: part}}
		b.config.Network.Broadcast(runloop.LaneOrdering, message)
	})
}

func (b *payloadBuilder) completePayload(round uint64) []byte {
	if b.config.Finalized.HasEpochEnded() {
		return ballot.EncodePayload(nil)
	}
	b.pool.dropIneligibleBallots(b.quotas, b.config.Speculative)
	payload, last := b.parts, ballot.EncodePayload(b.pool.takeBallots(b.quotas, getTargetPayloadBytes(round)))
	if b.encoding != nil {
		payload = append(payload, b.encoding.getData()...)
	}
	b.round, b.parts, b.encoding = round+1, nil, nil
	return append(payload, last...)
}

// enterTerm discards the parts. Their authors send the content to the new leader.
func (b *payloadBuilder) enterTerm() {
	b.round, b.parts, b.encoding, b.pool.taken = 0, nil, nil, takenBallots{}
}
