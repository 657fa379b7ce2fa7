package evidence

import (
	"bytes"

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
	contents contents
	pushed   []byte
	shards   []*pb.Shard
}

// Encode inspects a bundle under log, and compresses and erasure-codes it. Every error is a defect of the bundle.
// b.Salt must have passed CheckSalt. If it is empty, Encode draws one. It is safe for concurrent use.
func (s *Service) Encode(log *genesis.Log, b *bundle.Bundle) (*Encoded, error) {
	if err := bundle.ValidateManifest(b.Manifest, s.codec.maxBundleBytes); err != nil {
		return nil, err
	}
	if err := log.InspectBundle(b, s.verifier); err != nil {
		return nil, err
	}
	verified, pushed := s.codec.packBundle(b)
	if verified.salt = bytes.Clone(b.Salt); len(b.Salt) == 0 {
		verified.salt = new(s.config.NewSalt())[:]
	}
	b = &bundle.Bundle{Manifest: b.Manifest, Contents: b.Contents, Salt: verified.salt}
	encoding, shards := s.coder.Encode(verified.encodeStored(make([]byte, verified.getStoredSize())))
	return &Encoded{Encoding: encoding, verified: verified, contents: contents{bundle: b, heldBytes: b.GetSize()}, pushed: pushed, shards: shards}, nil
}

// Recipients names the validators that get more than their shard.
type Recipients struct {
	// Readers get the bundle. Those among them that are Checkers also check the attempt.
	Readers, Checkers validatorset.Set
	// Timely readers compute their shard from the bundle. Others are sent it, so that they can skip a bundle that is already decided.
	Timely validatorset.Set
}

// outgoingPush is an attempt that waits for others to share its messages.
type outgoingPush struct {
	attempt []byte
	encoded *Encoded
	Recipients
}

// outgoingBatch gathers the pushes whose attempts wait for the same ballot. See journal/decisions/batching.md.
type outgoingBatch struct {
	pushes      []outgoingPush
	packedBytes int
	// ballotPushCount counts the pushes since the last ballot, and meanBallotPushCount is its moving average at a ballot.
	ballotPushCount     int
	meanBallotPushCount float64
}

// Push sends each peer its shard and the readers also the bundle, at the latest after HandleBallot.
// It delivers both to the local Handler in a later turn of the loop.
// The attempt must name the manifest digest and the Encoding of encoded. The caller bounds its own pushes.
func (s *Service) Push(attempt *pb.Attempt, encoded *Encoded, recipients Recipients) {
	self, encodedAttempt := s.config.Self, signing.Marshal(attempt)
	s.queuePush(outgoingPush{attempt: encodedAttempt, encoded: encoded, Recipients: recipients})
	r := s.ensureRecord(signing.HashEncodedAttempt(encodedAttempt), self)
	s.setAttempt(r, attempt, signing.HashProposal(attempt.GetSignedProposal().GetProposal()))
	r.pendingPushCount++
	s.config.Scheduler.RunAfter(0, func() {
		r.pendingPushCount--
		s.applyResult(r, self, result{
			verified: encoded.verified, contents: encoded.contents, shard: encoded.shards[self], isRootConfirmed: true, isChecked: true,
		})
	})
}

// HasMemoryForPush reports whether this validator should admit a further bundle. Its own may always take a sixteenth of the budget, so peers cannot close its ingress.
func (s *Service) HasMemoryForPush() bool {
	self := s.config.Self
	return s.memory.held.accountBytes[self] < s.memory.memoryBytes/16 || s.memory.hasCapacity(reservation{account: self, size: recordOverhead, isOrdered: true})
}

// HasOpenBatch reports whether the next push would share its messages with earlier ones.
func (s *Service) HasOpenBatch() bool { return len(s.outgoing.pushes) > 0 }

func (s *Service) queuePush(push outgoingPush) {
	batch := &s.outgoing
	batch.pushes = append(batch.pushes, push)
	batch.packedBytes += len(push.encoded.pushed)
	switch batch.ballotPushCount++; {
	case len(batch.pushes) == maxBatchPushes || batch.packedBytes >= maxBatchPackedBytes:
		s.FlushPushes()
	case len(batch.pushes) == 1 && batch.meanBallotPushCount < minBallotPushCount:
		s.config.Scheduler.RunAfter(pushDelay, s.FlushPushes)
	}
}

// HandleBallot is called while each ballot is built. The waiting pushes leave after it, so that it does not queue behind them.
func (s *Service) HandleBallot() {
	batch := &s.outgoing
	// The limit keeps one burst from counting as a sustained load.
	batch.meanBallotPushCount += (min(float64(batch.ballotPushCount), 2*minBallotPushCount) - batch.meanBallotPushCount) / 8
	if batch.ballotPushCount = 0; s.HasOpenBatch() {
		s.config.Scheduler.RunAfter(0, s.FlushPushes)
	}
}

// FlushPushes sends the waiting pushes.
func (s *Service) FlushPushes() {
	batch := &s.outgoing
	if len(batch.pushes) == 0 {
		return
	}
	// Starting after self spreads the first and the last position in the send order over all validators.
	for offset := 1; offset < len(s.peers); offset++ {
		s.sendPushes((s.config.Self+offset)%len(s.peers), batch.pushes)
	}
	clear(batch.pushes)
	batch.pushes, batch.packedBytes = batch.pushes[:0], 0
}

// sendPushes sends peer its part of outgoing, in messages of at most maxMessageDataBytes unless one push is larger.
func (s *Service) sendPushes(peer int, outgoing []outgoingPush) {
	values, pushes := make([]pb.Push, len(outgoing)), make([]*pb.Push, 0, len(outgoing))
	sendBatch := func() {
		s.sendMessage(peer, &pb.EvidenceMessage{Body: &pb.EvidenceMessage_PushBatch{PushBatch: &pb.PushBatch{Pushes: pushes}}})
	}
	messageBytes := 0
	for index, source := range outgoing {
		push := &values[index]
		shard := source.encoded.shards[peer]
		push.Attempt, push.ShardData, push.ShardProof = source.attempt, shard.GetData(), shard.GetProof()
		if source.Readers.Contains(peer) {
			push.Packed, push.Checker = source.encoded.pushed, source.Checkers.Contains(peer)
			push.Salt = source.encoded.verified.salt
		}
		if len(push.Packed) > 0 && source.Timely.Contains(peer) && source.encoded.Encoding.GetPackedSize() <= maxShardSourceBytes {
			if push.ShardData = nil; push.Checker { // A checker computes the whole tree.
				push.ShardProof = nil
			}
		}
		pushBytes := getPushSize(push)
		if messageBytes += pushBytes; messageBytes > maxMessageDataBytes && len(pushes) > 0 {
			sendBatch()
			pushes, messageBytes = pushes[len(pushes):], pushBytes
		}
		pushes = append(pushes, push)
	}
	sendBatch()
}
