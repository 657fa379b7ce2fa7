package replica

import (
	"time"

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
type settler struct {
	config archiverConfig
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
}

func newSettler(config archiverConfig) *settler {
	s := &settler{config: config}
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

// settlePartitions requires that the ledger is at a finalized block.
func (s *settler) settlePartitions() {
	if !s.config.IsParticipating() || s.isCopying {
		return
	}
	store, now := s.config.Store, s.config.GetElapsed()
	if number, isFound := store.GetUnsettledPartition(); isFound && (len(s.queue) == 0 || s.queue[len(s.queue)-1].partitionNumber < number) {
		delay := evidenceTimeoutsPerSettlement * time.Duration(s.config.Log.Parameters.GetEvidenceTimeoutMs()) * time.Millisecond
		s.queue = append(s.queue, settlement{partitionNumber: number, startAt: now + delay})
	}
	if len(s.queue) == 0 || now < s.queue[s.nextIndex].startAt {
		return
	}
	if s.queue[s.nextIndex].height == 0 {
		s.queue[s.nextIndex].height = store.GetHighestBlockHeight()
	}
	next := s.queue[s.nextIndex]
	if s.config.Finalized.GetHeight() < next.height {
		return
	}
	roots := s.config.Speculative.ListPendingRationaleRoots(s.config.Self)
	for attempt := range s.config.Speculative.ListAttempts() {
		roots = append(roots, signing.Digest(attempt.Header.GetEncoding().GetShardRoot()))
	}
	s.isCopying = true
	var isCopied bool
	s.config.RunWrite(runloop.PoolDisk, "copy pending shards", func() (err error) {
		isCopied, err = store.CopyShardsForward(next.partitionNumber, roots)
		return err
	}, func() {
		s.isCopying = false
		switch now := s.config.GetElapsed(); {
		case isCopied:
			store.SettlePartitions(next.partitionNumber)
			s.queue, s.nextIndex = s.queue[s.nextIndex+1:], 0
		case s.nextIndex+1 < len(s.queue) && s.queue[s.nextIndex+1].startAt <= now:
			s.nextIndex++
		default:
			s.queue[0].startAt, s.nextIndex = now+copyRetryInterval, 0
		}
	})
}
