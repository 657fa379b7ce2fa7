package evidence

import (
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// Encoded is a bundle that passed Inspect and is ready to push. It is immutable.
type Encoded struct {
	Encoding *pb.Encoding

	verified *verifiedBundle
	pushed   []byte
	shards   []*pb.Shard
}

// Encode inspects a bundle under log, and compresses and erasure-codes it. Every error is a defect of the bundle.
// It is safe for concurrent use.
func (s *Service) Encode(log *genesis.Log, b *bundle.Bundle) (*Encoded, error) {
	if err := bundle.ValidateManifest(b.Manifest, s.codec.maxBundleBytes); err != nil {
		return nil, err
	}
	if err := inspectWithVerifier(log, s.verifier, b); err != nil {
		return nil, err
	}
	verified, pushed := s.codec.packBundle(b)
	encoding, shards := s.coder.Encode(verified.getPackedBytes())
	return &Encoded{Encoding: encoding, verified: verified, pushed: pushed, shards: shards}, nil
}

// Push sends each peer its shard and the readers also the bundle, and delivers both to the local Handler in a later turn of the loop.
// The attempt must name the manifest digest and the Encoding of encoded. The caller bounds its own pushes.
func (s *Service) Push(attempt *pb.Attempt, encoded *Encoded, readers validatorset.Set) {
	self := s.config.Self
	// Starting after self spreads the first and the last position in the send order over all validators.
	for offset := 1; offset < len(s.peers); offset++ {
		peer := (self + offset) % len(s.peers)
		push := &pb.Push{Attempt: attempt, Shard: encoded.shards[peer]}
		if readers.Contains(peer) {
			push.Packed = encoded.pushed
		}
		s.sendMessage(peer, &pb.EvidenceMessage{Body: &pb.EvidenceMessage_Push{Push: push}})
	}
	r := s.ensureRecord(signing.HashAttempt(attempt), self)
	s.setAttempt(r, attempt)
	r.pendingPushCount++
	s.config.Scheduler.RunAfter(0, func() {
		r.pendingPushCount--
		s.applyResult(r, self, result{verified: encoded.verified, shard: encoded.shards[self], isRootConfirmed: true, isChecked: true})
	})
}

// handlePush queues every push that may still be of use, also a second one for the same attempt:
// the first may be a faulty peer's corrupt copy.
func (s *Service) handlePush(peer int, push *pb.Push) {
	attempt := push.GetAttempt()
	attemptSize := uint64(proto.Size(attempt))
	if attemptSize > maxAttemptBytes || s.validateEncoding(attempt.GetEncoding()) != nil {
		s.config.Logger.Debug("dropped a push with a malformed attempt", "peer", peer)
		return
	}
	attemptID := signing.HashAttempt(attempt)
	r := s.records[attemptID]
	released, isReleased := s.tombstones.findTombstone(attemptID)
	if r != nil && r.isSettled() || r == nil && released.hasShard {
		return
	}
	input := input{shard: push.GetShard(), packed: push.GetPacked()}
	if r == nil && isReleased {
		input.packed = nil
	}
	reserved := reservation{account: peer, size: attemptSize + s.estimateMemory(input)}
	if !s.memory.hasCapacity(reserved) {
		s.config.Logger.Debug("dropped a push over the sender's memory budget", "peer", peer, "attempt", attemptID)
		return
	}
	switch {
	case r == nil && isReleased:
		r = &record{id: attemptID, attempt: attempt, isRemoved: true}
	case r == nil || r.attempt == nil:
		r = s.ensureRecord(attemptID, peer)
		s.setAttempt(r, attempt)
		s.resizeRecord(r, peer, attemptSize)
	}
	r.pendingPushCount++
	s.verifyInput(r, reserved, input, func(outcome result) {
		if !outcome.needsAllItems || r.isSettled() || r.hasPulledOmission {
			r.pendingPushCount--
			return
		}
		r.hasPulledOmission = true
		s.pullBundle(r, peer, []int{peer}, func() { r.pendingPushCount-- })
	})
}
