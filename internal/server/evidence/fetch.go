package evidence

import (
	"slices"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// fetchState tracks the rounds in which Require obtains what a record lacks.
type fetchState struct {
	holders         validatorset.Set
	wasRequired     bool
	firstRequiredAt time.Duration
	isActive        bool
	// requestID names the round's latest pull.
	requestID   uint64
	backoff     time.Duration
	nextRoundAt time.Duration
}

// Require obtains whatever is missing of the attempt's bundle, own shard and, if needsCheck is set or a push
// asked for it, the check. holders are the validators that acknowledged a shard. Require reports whether it started a round.
// The replica repeats it while something is missing; it is cheap when there is nothing to do.
//
// A round tries the own disk, the bytes in memory, a few peers' copies and then the shards. It stops as soon as
// nothing is missing. Once the shards prove the attempt invalid, there are no further rounds.
func (s *Service) Require(attemptID signing.Digest, attempt *pb.Attempt, holders validatorset.Set, needsCheck bool) bool {
	r := s.ensureRecord(attemptID, s.fetchAccount)
	if r.attempt == nil {
		s.setAttempt(r, attempt, signing.HashProposal(attempt.GetSignedProposal().GetProposal()))
		r.isInvalid = s.validateEncoding(attempt.GetEncoding()) != nil
	}
	r.needsCheck = r.needsCheck || needsCheck
	now, fetch := s.config.Scheduler.GetElapsed(), &r.fetch
	if !fetch.wasRequired {
		fetch.wasRequired, fetch.firstRequiredAt = true, now
	}
	fetch.holders = holders
	// Pulling a bundle that is already queued would add load exactly when the CPU is behind.
	isPushQueued := r.pendingPushCount > 0 && now < fetch.firstRequiredAt+maxPushWait
	// Any other pull would wait in the same queue, and can take a job for each shard.
	isQueueFull := s.computeJobs.hasBacklog(s.config.Log.ByzantineCount) && now < fetch.firstRequiredAt+maxPushWait
	if r.isSettled() || isPushQueued || isQueueFull || fetch.isActive || now < fetch.nextRoundAt {
		return false
	}
	fetch.isActive = true
	fetches := &s.fetches
	if holders.Count() < s.coder.GetDataShardCount()+s.config.Log.ByzantineCount {
		fetches = &s.speculativeFetches
	}
	isAccepted := fetches.submitOperation(attempt.GetEncoding().GetPackedSize(), func(finish func()) {
		round := &fetchRound{service: s, record: r, finish: finish, promptHolders: holders}
		round.runSteps(round.readOwnShard, round.verifyHeldBundle, round.pullBundle, round.pullShards)
	})
	if !isAccepted {
		fetch.isActive = false
	}
	return isAccepted
}

// cancelFetch ends the record's active pull, which frees its slot for another fetch.
func (s *Service) cancelFetch(r *record) { s.pulls.EndRequest(r.fetch.requestID) }

// fetchRound is one pass over all sources of a record's data. Each step leads to exactly one call of next.
type fetchRound struct {
	service  *Service
	record   *record
	finish   func()
	ownShard *pb.Shard
	// promptHolders had acknowledged their shards when the round began.
	promptHolders validatorset.Set
}

func (f *fetchRound) runSteps(steps ...func(next func())) {
	fetch := &f.record.fetch
	if !f.record.isSettled() {
		if len(steps) > 0 {
			steps[0](func() { f.runSteps(steps[1:]...) })
			return
		}
		fetch.backoff = min(max(2*fetch.backoff, minFetchBackoff), maxFetchBackoff)
		fetch.nextRoundAt = f.service.config.Scheduler.GetElapsed() + fetch.backoff
	}
	fetch.isActive = false
	f.finish()
}

func (f *fetchRound) readOwnShard(next func()) {
	s, r := f.service, f.record
	s.readOwnShard(s.getCurrentEncoding(r.attempt), func(shard *pb.Shard) {
		f.ownShard = shard
		applyShard := func(isKept bool) {
			s.applyResult(r, s.fetchAccount, result{shard: shard, isShardStored: true, isShardKept: isKept})
			next()
		}
		if shard == nil || s.config.ConfirmShardKept == nil {
			applyShard(false)
		} else {
			s.config.ConfirmShardKept(r.id, signing.Digest(shard.GetShardRoot()), applyShard)
		}
	})
}

func (f *fetchRound) verifyHeldBundle(next func()) {
	s, r := f.service, f.record
	if !r.hasBundle() || r.hasWrongPacking {
		next()
		return
	}
	reserved := reservation{account: s.fetchAccount, size: r.attempt.GetEncoding().GetPackedSize(), isOrdered: true}
	s.verifyInput(r, reserved, input{held: r.held}, func(result) {
		s.dropUnreadableBundle(r)
		next()
	})
}

// hasMemoryForBundle avoids the transfers and the decoding of a bundle that would be dropped.
func (f *fetchRound) hasMemoryForBundle() bool {
	s, r := f.service, f.record
	return s.memory.hasCapacity(reservation{account: s.fetchAccount, size: 2 * r.attempt.GetEncoding().GetPackedSize(), isOrdered: r.isRetained()})
}

func (f *fetchRound) pullBundle(next func()) {
	s, r := f.service, f.record
	sources := s.orderSources(r.findBundleHolders())
	if len(sources) == 0 || !f.hasMemoryForBundle() {
		next()
		return
	}
	r.fetch.requestID = s.pullBundle(r, s.fetchAccount, sources[:min(len(sources), maxBundleSources)], next)
}

// orderShardSources prefers the prompt holders while all of this validator's input is late. Every source is then overdue,
// so slowPeers says nothing, and a holder that has received its push late would also answer late.
func (f *fetchRound) orderShardSources() []int {
	sources := f.service.orderSources(f.record.fetch.holders)
	if f.service.EstimateInboundDelay() < bundlePullTimeout {
		return sources
	}
	isPrompt := f.promptHolders.Contains
	return append(slices.DeleteFunc(slices.Clone(sources), func(peer int) bool { return !isPrompt(peer) }), slices.DeleteFunc(sources, isPrompt)...)
}

func (f *fetchRound) pullShards(next func()) {
	s, r := f.service, f.record
	if r.fetch.holders.Count() < s.coder.GetDataShardCount() || !f.hasMemoryForBundle() {
		// Validators that have a shard acknowledge it, also after a restart, so a later round sees them.
		next()
		return
	}
	encoding := s.getCurrentEncoding(r.attempt)
	r.fetch.requestID = s.pullShards(encoding, f.ownShard, f.orderShardSources(), func(shards []*pb.Shard) {
		if shards == nil {
			next()
			return
		}
		s.decodeShards(encoding, shards, func(packed []byte, shard *pb.Shard, err error) {
			input := input{shard: shard, packed: packed, isRootConfirmed: true}
			reserved := reservation{account: s.fetchAccount, size: s.estimateMemory(input), isOrdered: r.isRetained()}
			switch {
			case err != nil || len(packed) == 0:
				s.applyResult(r, s.fetchAccount, result{err: err, isInvalid: true})
				next()
			case s.memory.hasCapacity(reserved):
				s.verifyInput(r, reserved, input, func(result) { next() })
			default:
				next()
			}
		})
	})
}
