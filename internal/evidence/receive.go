package evidence

import (
	"fmt"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// IgnorePushedBundles makes the service take only the shard of each push, or the bundle again. Require still obtains a bundle.
func (s *Service) IgnorePushedBundles(isIgnored bool) { s.ignoresPushedBundles = isIgnored }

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
	// Bytes that are not canonical have the ID of no ordered attempt, so their record expires.
	attemptID := signing.HashEncodedAttempt(push.GetAttempt())
	r, input := s.records[attemptID], input{shard: push.GetShard(), packed: push.GetPacked()}
	if s.ignoresPushedBundles {
		input.packed = nil
	}
	isLate := false
	if r == nil {
		var released tombstone
		if released, isLate = s.tombstones.findTombstone(attemptID); released.hasShard {
			return nil, nil
		} else if isLate {
			input.packed = nil
		}
	} else if r.isSettled() {
		return nil, nil
	}
	attempt, encoding, err := s.decodeAttempt(push.GetAttempt(), len(input.packed) > 0)
	if err != nil {
		return nil, err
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
	}
	if r.attempt == nil && attempt != nil {
		s.setAttempt(r, attempt)
		s.resizeRecord(r, peer, attemptSize)
	}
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

// decodeAttempt returns the validated encoding, which is all that a shard needs, and the attempt if needsAttempt is set.
func (s *Service) decodeAttempt(encoded []byte, needsAttempt bool) (attempt *pb.Attempt, encoding *pb.Encoding, err error) {
	if needsAttempt {
		attempt = new(pb.Attempt)
		err = signing.Unmarshal(encoded, attempt)
		encoding = attempt.GetEncoding()
	} else {
		var partial pb.AttemptEncoding
		err = signing.Unmarshal(encoded, &partial)
		encoding = partial.GetEncoding()
	}
	if err != nil {
		return nil, nil, fmt.Errorf("decode attempt: %w", err)
	}
	return attempt, encoding, s.validateEncoding(encoding)
}
