package evidence

import (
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
// It is safe for concurrent use.
func (s *Service) Encode(log *genesis.Log, b *bundle.Bundle) (*Encoded, error) {
	encoded, err := s.Pack(log, b)
	if err == nil {
		encoded.Encoding, encoded.shards = s.coder.Encode(encoded.verified.complete)
	}
	return encoded, err
}

// Pack is Encode for a bundle that is coded with its batch. The Encoding, and so the attempt's ID, is final after HandleBallot.
func (s *Service) Pack(log *genesis.Log, b *bundle.Bundle) (*Encoded, error) {
	if err := bundle.ValidateManifest(b.Manifest, s.codec.maxBundleBytes); err != nil {
		return nil, err
	}
	if err := log.InspectBundle(b, s.verifier); err != nil {
		return nil, err
	}
	verified, pushed := s.codec.packBundle(b)
	encoding := &pb.Encoding{PackedSize: uint64(len(verified.complete))}
	return &Encoded{Encoding: encoding, verified: verified, contents: contents{bundle: b, heldBytes: b.GetSize()}, pushed: pushed}, nil
}

// Recipients names the validators that get more than their shard.
type Recipients struct {
	// Readers get the bundle. Those among them that are Checkers also check the attempt.
	Readers, Checkers validatorset.Set
}

// outgoingPush is an attempt that waits for others to share its messages.
type outgoingPush struct {
	header  *pb.Attempt
	attempt []byte
	encoded *Encoded
	Recipients
}

// outgoingBatch gathers the pushes whose attempts wait for the same ballot. See journal/batching.md.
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
	push := outgoingPush{header: attempt, encoded: encoded, Recipients: recipients}
	if encoded.shards != nil {
		push.attempt = s.pushLocally(attempt, encoded)
	}
	s.queuePush(push)
}

// codeBatch codes the waiting bundles that have no shards yet. All get the readers and the checkers of the first.
func (s *Service) codeBatch() {
	var pushes []*outgoingPush
	var parts [][]byte
	for index := range s.outgoing.pushes {
		if push := &s.outgoing.pushes[index]; push.attempt == nil {
			pushes, parts = append(pushes, push), append(parts, push.encoded.verified.complete)
		}
	}
	if len(parts) == 0 {
		return
	}
	data, offsets, rowSize := parts[0], []uint64{0}, 0
	if len(parts) > 1 {
		buffer := acquireBuffer(2 * s.outgoing.packedBytes)
		defer recycleBuffer(buffer)
		data, offsets = s.coder.JoinColumns(parts, *buffer)
		rowSize = len(data) / s.coder.GetDataShardCount()
	}
	batch, shards := s.coder.Encode(data)
	for index, push := range pushes {
		encoding := push.encoded.Encoding
		encoding.ShardRoot, encoding.RowSize, encoding.ColumnOffset, push.encoded.shards = batch.GetShardRoot(), uint64(rowSize), offsets[index], shards
		push.Readers, push.Checkers = push.Readers.Union(pushes[0].Checkers), pushes[0].Checkers
		push.attempt = s.pushLocally(push.header, push.encoded)
	}
}

// pushLocally returns the encoded attempt.
func (s *Service) pushLocally(attempt *pb.Attempt, encoded *Encoded) []byte {
	self, encodedAttempt := s.config.Self, signing.Marshal(attempt)
	r := s.ensureRecord(signing.HashEncodedAttempt(encodedAttempt), self)
	s.setAttempt(r, attempt, signing.HashProposal(attempt.GetSignedProposal().GetProposal()))
	r.pendingPushCount++
	s.config.Scheduler.RunAfter(0, func() {
		r.pendingPushCount--
		s.applyResult(r, self, result{
			verified: encoded.verified, contents: encoded.contents, shard: encoded.shards[self], isRootConfirmed: true, isChecked: true, isShardShared: encoded.Encoding.GetColumnOffset() > 0,
		})
	})
	return encodedAttempt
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
		s.codeBatch()
		s.config.Scheduler.RunAfter(0, s.FlushPushes)
	}
}

// FlushPushes sends the waiting pushes.
func (s *Service) FlushPushes() {
	batch := &s.outgoing
	if len(batch.pushes) == 0 {
		return
	}
	s.codeBatch()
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
		isFirst := source.encoded.Encoding.GetColumnOffset() == 0
		if push.Attempt = source.attempt; isFirst {
			push.ShardData, push.ShardProof = shard.GetData(), shard.GetProof()
		}
		if source.Readers.Contains(peer) {
			push.Packed, push.Checker = source.encoded.pushed, source.Checkers.Contains(peer)
		}
		pushBytes := len(push.Attempt) + len(push.ShardData) + len(push.ShardProof) + len(push.Packed)
		if messageBytes += pushBytes; isFirst && (messageBytes > maxMessageDataBytes || source.encoded.Encoding.GetRowSize() > 0) && len(pushes) > 0 {
			sendBatch()
			pushes, messageBytes = pushes[len(pushes):], pushBytes
		}
		pushes = append(pushes, push)
	}
	sendBatch()
}
