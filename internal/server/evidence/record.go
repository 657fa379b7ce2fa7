package evidence

import (
	"container/list"
	"encoding/binary"
	"time"

	"github.com/pilgrim-cloud/declog/policy"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// record is this validator's state for one attempt.
//
// Invariants:
//
//  1. Until isRemoved is set, the record is in Service.records, and reservation charges its memory to exactly one account.
//  2. Service.unretained is in ascending order of expiresAt. A retained record never expires.
//  3. hasShard means that the shard was appended to the store, not that it is synced.
//  4. Only an unretained record has a deferredShard, so a peer's disk allowance never blocks an attempt that is in the ledger.
//
// States:
//
//	State       Condition                 Next state
//	unretained  unretainedElement != nil  retained, by Retain; removed, at expiresAt or by Release
//	retained    unretainedElement == nil  removed, by Release, which leaves a tombstone
//	removed     isRemoved                 none. Timers and jobs may still refer to the record, so it drops its buffers
//
// In the first two states, the record can acquire its shard, its bundle and its check, until isSettled.
type record struct {
	id signing.Digest
	// attempt is nil until a push with a bundle or Require supplies it. Any push supplies encoding.
	attempt    *pb.Attempt
	encoding   *pb.Encoding
	proposalID signing.Digest
	// panel is nil if the attempt has none, or if its configuration was unknown.
	panel       *policy.Panel
	reservation reservation
	// unretainedElement is the record's element of Service.unretained, or nil once the attempt is in the ledger.
	unretainedElement     *list.Element
	expiresAt, retainedAt time.Duration
	isRemoved             bool

	// held is nil until the record has a verified bundle.
	held *heldBundle
	// spoolElement is the record's element of spool.candidates, or nil.
	spoolElement *list.Element
	// contents is what the Handler received, until RecycleBundle.
	contents   contents
	hasShard   bool
	needsCheck bool
	isChecked  bool
	// hasWrongPacking means that held does not encode to the shard root.
	hasWrongPacking bool
	// isInvalid means that the attempt is forged or its shard root commits to no admissible bundle, so no retry can succeed.
	isInvalid bool

	// deferredShard is verified, but waits for Retain because its sender has used up its disk allowance.
	deferredShard *pb.Shard
	// shardSender was charged shardCharge bytes of disk allowance, which Retain refunds.
	shardSender int
	shardCharge uint64

	// pendingPushCount counts the pushes that have arrived and are still being processed.
	pendingPushCount  int
	hasPulledOmission bool
	fetch             fetchState
}

func (r *record) isRetained() bool { return r.unretainedElement == nil }

func (r *record) needsShard() bool { return !r.hasShard && r.deferredShard == nil }

// isSettled reports whether no more data can be of use.
func (r *record) isSettled() bool {
	return r.isRemoved || r.isInvalid || r.hasBundle() && !r.needsShard() && (r.isChecked || !r.needsCheck)
}

// Retain keeps the attempt's evidence until Release. The replica calls it when the attempt enters the ledger.
func (s *Service) Retain(attemptID signing.Digest) {
	r := s.ensureRecord(attemptID, s.fetchAccount)
	if r.isRetained() {
		return
	}
	s.unretained.Remove(r.unretainedElement)
	r.unretainedElement, r.retainedAt = nil, s.config.Scheduler.GetElapsed()
	s.resizeRecord(r, r.reservation.account, 0)
	if r.shardCharge > 0 {
		sender := &s.peers[r.shardSender]
		sender.unorderedShardBytes -= min(sender.unorderedShardBytes, r.shardCharge)
	}
	if r.deferredShard != nil {
		s.config.Store.AppendShard(r.deferredShard)
		r.deferredShard, r.hasShard = nil, true
		s.config.Scheduler.RunAfter(0, func() {
			if !r.isRemoved {
				s.config.Handler.HandleShard(attemptID)
			}
		})
	}
}

// ShareAttempt replaces the record's copy of an attempt that stays pending for long by the caller's, which is equal.
func (s *Service) ShareAttempt(attemptID signing.Digest, attempt *pb.Attempt) {
	if r := s.records[attemptID]; r != nil && r.encoding != nil {
		if r.encoding = attempt.GetEncoding(); r.attempt != nil {
			r.attempt = attempt
		}
	}
}

// Release frees the evidence of a decided or dropped attempt. A push that arrives soon afterwards stores its shard,
// but reaches the Handler only if the attempt is retained, required or pushed locally again.
func (s *Service) Release(attemptID signing.Digest) {
	var released tombstone
	if r := s.records[attemptID]; r != nil {
		released = tombstone{hasShard: r.hasShard, wasRetained: r.isRetained()}
		s.removeRecord(r)
	} else if _, isReleased := s.tombstones.findTombstone(attemptID); isReleased {
		return
	}
	s.tombstones.setTombstone(attemptID, released)
}

// ListHeldShardRoots returns, in no order, the root of each record's appended shard. This validator may acknowledge those without another append.
func (s *Service) ListHeldShardRoots() (roots []signing.Digest) {
	for _, r := range s.records {
		if r.hasShard {
			roots = append(roots, signing.Digest(r.encoding.GetShardRoot()))
		}
	}
	return roots
}

// ensureRecord returns the attempt's record. It charges a new one to account.
func (s *Service) ensureRecord(attemptID signing.Digest, account int) *record {
	r := s.records[attemptID]
	if r == nil {
		r = &record{id: attemptID, expiresAt: s.config.Scheduler.GetElapsed() + s.evidenceTimeout}
		r.unretainedElement = s.unretained.PushBack(r)
		s.records[attemptID] = r
		s.resizeRecord(r, account, recordOverhead)
	}
	return r
}

// resizeRecord adds addedBytes to the record's reservation and moves all of it to account.
func (s *Service) resizeRecord(r *record, account int, addedBytes uint64) {
	s.memory.replaceReservation(&r.reservation, reservation{account: account, size: r.reservation.size + addedBytes, isOrdered: r.isRetained()})
}

func (s *Service) shrinkRecord(r *record, removedBytes uint64) {
	remaining := r.reservation
	remaining.size -= removedBytes
	s.memory.replaceReservation(&r.reservation, remaining)
}

func (s *Service) removeRecord(r *record) {
	delete(s.records, r.id)
	if !r.isRetained() {
		s.unretained.Remove(r.unretainedElement)
	}
	if s.dropContents(r); r.held != nil {
		s.dropPackedBundle(r)
	}
	s.memory.refundReservation(r.reservation)
	// Timers and jobs may still refer to the record, and must not keep its buffers alive.
	r.isRemoved, r.held, r.deferredShard = true, nil, nil
	s.cancelFetch(r)
}

func (s *Service) expireRecords(now time.Duration) {
	for s.unretained.Len() > 0 {
		r := s.unretained.Front().Value.(*record)
		if r.expiresAt > now {
			return
		}
		s.removeRecord(r)
		s.config.Handler.HandleExpiry(r.id)
	}
}

// storeShard appends a verified shard from sender and reports whether it did.
// If the attempt is not in the ledger and sender has used up its disk allowance, the shard waits for Retain.
func (s *Service) storeShard(r *record, sender int, shard *pb.Shard) bool {
	if !r.isRetained() {
		charge, isAllowed := s.chargeUnorderedShard(sender, shard)
		r.shardSender, r.shardCharge = sender, charge
		if !isAllowed {
			r.deferredShard = shard
			s.resizeRecord(r, sender, uint64(len(shard.GetData())))
			return false
		}
	}
	s.config.Store.AppendShard(shard)
	r.hasShard = true
	return true
}

// storeLateShard appends a verified shard of a released attempt, once.
func (s *Service) storeLateShard(attemptID signing.Digest, sender int, shard *pb.Shard) {
	released, isReleased := s.tombstones.findTombstone(attemptID)
	if !isReleased || released.hasShard {
		return
	}
	if !released.wasRetained {
		if _, isAllowed := s.chargeUnorderedShard(sender, shard); !isAllowed {
			return
		}
	}
	s.config.Store.AppendShard(shard)
	s.tombstones.setTombstone(attemptID, tombstone{hasShard: true})
}

// chargeUnorderedShard charges shard to the disk allowance of sender, if that is a peer and has any left.
func (s *Service) chargeUnorderedShard(sender int, shard *pb.Shard) (charge uint64, isAllowed bool) {
	if sender == s.config.Self || sender == s.fetchAccount {
		return 0, true
	}
	peer := &s.peers[sender]
	if peer.unorderedShardBytes >= maxUnorderedShardBytes {
		return 0, false
	}
	charge = uint64(len(shard.GetData())) + shardOverhead
	peer.unorderedShardBytes += charge
	return charge, true
}

// tombstone is what remains of a released attempt. A record for the same attempt takes precedence.
type tombstone struct {
	hasShard, wasRetained bool
}

// tombstones remembers each released attempt for one to two lifetimes. A key is the first 8 bytes of an ID,
// which keeps the maps in the cache. An attempt whose key collides only has its bundle pulled instead of pushed.
type tombstones struct {
	current, previous map[uint64]tombstone
	rotatedAt         time.Duration
}

func newTombstones() tombstones {
	return tombstones{current: map[uint64]tombstone{}, previous: map[uint64]tombstone{}}
}

func (t *tombstones) setTombstone(attemptID signing.Digest, released tombstone) {
	t.current[binary.LittleEndian.Uint64(attemptID[:])] = released
}

func (t *tombstones) findTombstone(attemptID signing.Digest) (tombstone, bool) {
	key := binary.LittleEndian.Uint64(attemptID[:])
	if released, isFound := t.current[key]; isFound {
		return released, true
	}
	released, isFound := t.previous[key]
	return released, isFound
}

func (t *tombstones) rotateGenerations(now, lifetime time.Duration) {
	if now-t.rotatedAt >= lifetime {
		clear(t.previous)
		t.current, t.previous, t.rotatedAt = t.previous, t.current, now
	}
}
