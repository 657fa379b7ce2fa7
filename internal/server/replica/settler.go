package replica

import (
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/signing"
)

// evidenceTimeoutsPerSettlement exceeds the time for which package evidence remembers an attempt that is not in the
// ledger, as a record and then as a tombstone. After it, acknowledging the attempt appends its shard again.
const evidenceTimeoutsPerSettlement = 4

// copyRetryInterval paces the attempts to settle a partition that has too many pending shards.
const copyRetryInterval = time.Second

// settler tells the store when no future entry depends on a closed partition. It copies the shards of attempts that
// are still pending to the open partition, because one slow decision would otherwise keep all later data on the disk.
// A backlog is copied once that frees enough together with later partitions, or one partition at a time when the window needs the space.
// It waits for evidenceTimeoutsPerSettlement first. Once a quarter of the window is pinned, it copies the recent shards too instead.
type settler struct {
	config archiverConfig
	recent recentShards
	// retryAt is the earliest time of the next attempt to copy.
	retryAt time.Duration
	// queue is in ascending order of partition.
	queue []settlement
	// nextIndex is the settlement to try next. It also covers those before it, whose copies exceeded their budgets.
	nextIndex int
	isCopying bool
	// replayedHeight is the finalized height at the start. It is at most the height of each settlement.
	replayedHeight uint64
}

type settlement struct {
	partitionNumber uint32
	startAt         time.Duration
	// height is the highest block at startAt, or 0 before. No later block has an attempt that relies on the partition.
	height uint64
	// isEarly means that height is from before startAt, so the recent shards must be copied too.
	isEarly bool
}

func newSettler(config archiverConfig) *settler {
	s := &settler{config: config}
	config.Store.TakeAppendedShardRoots()
	// A new process remembers no attempt, so a partition of an earlier process needs no delay.
	for _, number := range config.Store.ListUnsettledPartitions() {
		s.queue = append(s.queue, settlement{partitionNumber: number})
	}
	return s
}

// confirmShardKept implements evidence.Config.ConfirmShardKept. Each settlement covers the attempts from before the start,
// so a restart need not append the shards of a backlog again.
func (s *settler) confirmShardKept(attemptID, root signing.Digest, done func(isKept bool)) {
	if attempt := s.config.Speculative.FindAttempt(attemptID); attempt == nil || attempt.Position.Height > s.replayedHeight {
		done(false)
		return
	}
	var isKept bool
	s.config.Scheduler.RunJob(runloop.PoolDisk, func() { isKept = s.config.Store.IsShardUnsettled(root) }, func() { done(isKept) })
}

func (s *settler) getSettlementDelay() time.Duration {
	return evidenceTimeoutsPerSettlement * time.Duration(s.config.Log.Parameters.GetEvidenceTimeoutMs()) * time.Millisecond
}

// updateRecentShards takes the entries of a block, at which the ledger is finalized.
func (s *settler) updateRecentShards(result *ledger.Result) {
	now := s.config.GetElapsed()
	s.recent.addRoots(s.config.Store.TakeAppendedShardRoots(), now)
	for _, entry := range result.Entries {
		s.recent.removeRoot(entry.Entry.GetDecision().GetEncoding().GetShardRoot())
	}
	for _, durable := range slices.Backward(s.config.Speculative.ListUnsealedRationaleBundles()) {
		if durable.GetHeight() < s.config.Finalized.GetHeight() {
			break
		}
		s.recent.removeRoot(durable.GetEncoding().GetShardRoot())
	}
	s.recent.pruneRoots(now, s.getSettlementDelay())
}

// isDue reports whether the settlement at index may be tried.
func (s *settler) isDue(index int) bool {
	if index >= len(s.queue) {
		return false
	}
	usage := s.config.Store.GetWindowUsage()
	return s.config.GetElapsed() >= s.queue[index].startAt || usage.PinnedBytes > usage.LimitBytes/4
}

// settlePartitions follows each finalized block, at which the ledger must be. listHeldRoots is evidence.Service.ListHeldShardRoots.
func (s *settler) settlePartitions(result *ledger.Result, listHeldRoots func() []signing.Digest) {
	s.updateRecentShards(result)
	if !s.config.IsParticipating() || s.isCopying {
		return
	}
	store, now := s.config.Store, s.config.GetElapsed()
	if number, isFound := store.GetUnsettledPartition(); isFound && (len(s.queue) == 0 || s.queue[len(s.queue)-1].partitionNumber < number) {
		s.queue = append(s.queue, settlement{partitionNumber: number, startAt: now + s.getSettlementDelay()})
	}
	if now < s.retryAt || !s.isDue(s.nextIndex) {
		return
	}
	if due := &s.queue[s.nextIndex]; due.height == 0 || due.isEarly && now >= due.startAt {
		due.height, due.isEarly = store.GetHighestBlockHeight(), now < due.startAt
	}
	next := s.queue[s.nextIndex]
	if s.config.Finalized.GetHeight() < next.height {
		return
	}
	roots := s.config.Speculative.ListPendingRationaleRoots(s.config.Self)
	for attempt := range s.config.Speculative.ListAttempts() {
		roots = append(roots, signing.Digest(attempt.Header.GetEncoding().GetShardRoot()))
	}
	if next.isEarly { // Another attempt with the same bundle may have removed an unordered root from recent.
		roots = slices.Concat(roots, s.recent.listRoots(), listHeldRoots())
		slices.SortFunc(roots, signing.CompareDigests)
		roots = slices.Compact(roots)
	}
	s.isCopying = true
	var isCopied bool
	s.config.RunWrite(runloop.PoolDisk, "copy pending shards", func() (err error) {
		isCopied, err = store.CopyShardsForward(next.partitionNumber, roots)
		return err
	}, func() {
		s.isCopying = false
		switch {
		case isCopied:
			store.SettlePartitions(next.partitionNumber)
			s.queue, s.nextIndex = s.queue[s.nextIndex+1:], 0
		case s.isDue(s.nextIndex + 1):
			s.nextIndex++
		default:
			s.retryAt, s.nextIndex = s.config.GetElapsed()+copyRetryInterval, 0
		}
	})
}
