package evidence

import (
	"fmt"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/net/wire"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// handlePushes verifies the pushes of one message in as few jobs as maxJobCost allows.
func (s *Service) handlePushes(peer int, pushes []*pb.Push) {
	if len(pushes) > maxBatchPushes {
		s.config.Logger.Debug("dropped an oversized batch of pushes", "peer", peer, "push_count", len(pushes))
		return
	}
	verifications, cost := make([]*verification, 0, len(pushes)), uint64(0)
	for _, push := range pushes {
		v, err := s.admitPush(peer, push)
		if err != nil {
			s.config.Logger.Debug("dropped a push", "peer", peer, "error", err)
		}
		if v == nil {
			continue
		}
		if v.input.packed == nil && len(push.GetShardData()) <= maxLoopShardBytes {
			v.verifyOnLoop()
			continue
		}
		verifications = append(verifications, v)
		if cost += v.reserved.size; cost >= maxJobCost {
			s.submitVerifications(verifications...)
			verifications, cost = verifications[len(verifications):], 0
		}
	}
	if len(verifications) > 0 {
		s.submitVerifications(verifications...)
	}
}

// admitPush returns the verification of a push, or nil if it is of no use. A second push for the same attempt
// may be of use: the first may be a faulty peer's corrupt copy.
func (s *Service) admitPush(peer int, push *pb.Push) (*verification, error) {
	attemptSize := uint64(len(push.GetAttempt()))
	if attemptSize > maxAttemptBytes {
		return nil, fmt.Errorf("attempt has %d bytes, the limit is %d", attemptSize, maxAttemptBytes)
	}
	attemptID := signing.HashEncodedAttempt(push.GetAttempt())
	encoding, manifestPrefix := decodeEncoding(push.GetAttempt())
	if s.config.Store.GetRedactions().ContainsManifestPrefix(manifestPrefix) {
		return nil, fmt.Errorf("attempt %s has a redacted bundle", attemptID)
	}
	if err := s.validateEncoding(encoding); err != nil {
		return nil, err
	}
	r := s.records[attemptID]
	var released tombstone
	isLate := false
	if r == nil {
		released, isLate = s.tombstones.findTombstone(attemptID)
	} else if r.attempt != nil && push.GetChecker() {
		r.needsCheck = true // The bundle may have been pulled before its push arrived.
	}
	if sender, now := &s.peers[peer], s.config.Scheduler.GetElapsed(); r != nil && r.isRetained() {
		sender.pushLateness, sender.pushedAt = now-r.retainedAt, now
	} else if !isLate {
		sender.pushLateness, sender.pushedAt = 0, now
	}
	if released.hasShard || r != nil && r.isSettled() {
		return nil, nil
	}
	input := input{shard: &pb.Shard{ShardRoot: encoding.GetShardRoot(), Index: uint32(s.config.Self), Data: push.GetShardData(), Proof: push.GetShardProof(), ManifestPrefix: manifestPrefix}}
	var attempt *pb.Attempt
	var parts ballot.AttemptBytes
	if len(push.GetPacked()) > 0 && (!isLate && !s.ignoresPushedBundles || len(push.GetShardData()) == 0) {
		var err error
		if attempt, parts, err = ballot.DecodeAttempt(push.GetAttempt()); err != nil {
			return nil, fmt.Errorf("decode attempt: %w", err)
		}
		input.packed, input.salt = push.GetPacked(), push.GetSalt()
	}
	reserved := reservation{account: peer, size: attemptSize + s.estimateMemory(input)}
	if !s.memory.hasCapacity(reserved) {
		return nil, fmt.Errorf("attempt %s needs %d bytes, which exceed the sender's memory budget", attemptID, reserved.size)
	}
	if isLate {
		r = &record{id: attemptID, isRemoved: true}
	} else if r == nil {
		r = s.ensureRecord(attemptID, peer)
	}
	if r.encoding == nil {
		r.encoding = encoding
		if !isLate {
			s.resizeRecord(r, peer, attemptSize)
		}
	}
	if r.attempt == nil && attempt != nil {
		s.setAttempt(r, attempt, signing.HashEncodedProposal(parts.Proposal))
	}
	r.needsCheck = r.needsCheck || attempt != nil && push.GetChecker()
	r.pendingPushCount++
	return s.newVerification(r, reserved, input, func(outcome result) {
		if !outcome.needsAllItems || r.isSettled() || r.hasPulledOmission {
			r.pendingPushCount--
			return
		}
		r.hasPulledOmission = true
		s.pullBundle(r, peer, []int{peer}, func() { r.pendingPushCount-- })
	}), nil
}

// decodeEncoding reads only what a shard needs of an attempt. The attempt ID covers the rest, so a malformed attempt
// has the ID of no ordered one, and its record expires.
func decodeEncoding(attempt []byte) (encoding *pb.Encoding, manifestPrefix uint64) {
	const proposalField, manifestDigestField = 1, 5
	reader := wire.NewReader(attempt)
	manifestDigest := wire.View(reader.ReadMessage(1)).GetBytes(proposalField).GetBytes(manifestDigestField)
	fields := wire.NewReader(reader.ReadMessage(2))
	return &pb.Encoding{ShardRoot: fields.ReadBytes(1), PackedSize: fields.ReadUint64(2)}, storage.GetManifestPrefix(manifestDigest)
}

// GetPushLateness returns the time by which the peer's latest push followed the admission of its attempt, or 0.
func (s *Service) GetPushLateness(peer int) time.Duration { return s.peers[peer].pushLateness }

// EstimateInboundDelay returns the lateness that the recent pushes of all peers share. A pull would be as slow from any source.
func (s *Service) EstimateInboundDelay() time.Duration {
	var latenesses []time.Duration
	for _, peer := range s.peers {
		if peer.pushedAt > max(s.config.Scheduler.GetElapsed()-maxInboundDelay, 0) {
			latenesses = append(latenesses, peer.pushLateness)
		}
	}
	if len(latenesses) == 0 {
		return 0
	}
	return min(slices.Min(latenesses), maxInboundDelay)
}

// IgnorePushedBundles makes the service take only the shard of each push, or the bundle again. Require still obtains a bundle.
func (s *Service) IgnorePushedBundles(isIgnored bool) { s.ignoresPushedBundles = isIgnored }
