package replica

import (
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/signing"
)

// evidenceTimeoutsPerSettlement exceeds the time for which package evidence remembers an attempt that is not in the
// ledger, as a record and then as a tombstone. After it, acknowledging the attempt appends its shard again.
const evidenceTimeoutsPerSettlement = 4

// settler tells the store when no future entry depends on a closed partition. It copies the shards of attempts that
// are still pending to the open partition, because one slow decision would otherwise keep all later data on the disk.
type settler struct {
	config archiverConfig
	// queue is in ascending order of partition.
	queue     []settlement
	isCopying bool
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
	if number, isFound := config.Store.GetUnsettledPartition(); isFound {
		s.queue = []settlement{{partitionNumber: number}}
	}
	return s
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
	if len(s.queue) == 0 || now < s.queue[0].startAt {
		return
	}
	if s.queue[0].height == 0 {
		s.queue[0].height = store.GetHighestBlockHeight()
	}
	next := s.queue[0]
	if s.config.Finalized.GetHeight() < next.height {
		return
	}
	roots := s.config.Speculative.ListPendingRationaleRoots(s.config.Self)
	for attempt := range s.config.Speculative.ListAttempts() {
		if attempt.Position.Height > next.height {
			break
		}
		roots = append(roots, signing.Digest(attempt.Header.GetEncoding().GetShardRoot()))
	}
	s.queue, s.isCopying = s.queue[1:], true
	s.config.RunWrite(runloop.PoolDisk, "copy pending shards", func() error { return store.CopyShardsForward(next.partitionNumber, roots) }, func() {
		store.SettlePartitions(next.partitionNumber)
		s.isCopying = false
	})
}
