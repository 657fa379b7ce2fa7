package statesync

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/execution"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// MissedShardTimeout is the time for which a shard that the validator has never acknowledged leaves its history
// complete. A quorum of the committee has that shard, and under load another may always be missing.
const MissedShardTimeout = 5 * time.Second

const (
	// shardRepairDelay lets a late push, or a peer that is restarting, arrive before a repair starts.
	shardRepairDelay = time.Second
	shardRepairBatch = 32
	// maxOutstandingRepairs bounds the entries in progress. Batches overlap up to it, so a slow entry or a short range delays no other.
	maxOutstandingRepairs = 128
	// Repairs that take longer than maxRepairTime lower that bound, down to minOutstandingRepairs. A repair fetches more than
	// the push that it replaces, so on a full link it would cause further lost pushes.
	maxRepairTime         = 2 * time.Second
	minOutstandingRepairs = 2
	// congestionPause follows each repair while that bound is below shardRepairBatch and the judge waits for evidence.
	congestionPause = 2 * maxRepairTime
	// shardScrubBatch shards are verified per maintenance interval while no repair is queued.
	shardScrubBatch = 8
	// maxRepairRanges bounds the queue. Beyond it ranges merge, which only adds reads of intact shards.
	maxRepairRanges = 4096
)

// errEntryUnread means that an entry is in a gap that HistoryRepair has yet to fill, or beyond the size limit of one read.
var errEntryUnread = errors.New("entry was not read")

var errShardDamaged = errors.New("stored shard is absent or corrupt")

// ShardRepair rebuilds this validator's shards of decided bundles, until the archive has sealed them.
// It works through the entries that were decided without a local shard, and otherwise scrubs all others in a cycle.
type ShardRepair struct {
	config Config
	queue  []indexRange
	// active lists the repair batches that are in progress or await their sync. They have outstandingCount unfinished entries.
	active                                []indexRange
	outstandingCount, maxOutstandingCount int
	isScrubbing                           bool
	scrubIndex                            uint64
	// resumeAt is the earliest start of the next repair, and decreasedAt the time at which maxOutstandingCount last fell.
	resumeAt, decreasedAt time.Duration
}

type indexRange struct {
	first, end uint64
	queuedAt   time.Duration
	// isOverdue means that no push of the shards is in transit.
	isOverdue bool
	// toleratedUntil is 0 unless the validator has missed the push of each shard.
	toleratedUntil time.Duration
}

// NewShardRepair returns a ShardRepair with an empty queue.
func NewShardRepair(config Config) *ShardRepair {
	return &ShardRepair{config: config, maxOutstandingCount: maxOutstandingRepairs}
}

// IsComplete reports whether no entry awaits a repair, or the sync of one, except within MissedShardTimeout.
func (s *ShardRepair) IsComplete() bool {
	isDue := func(queued indexRange) bool { return s.config.GetElapsed() >= queued.toleratedUntil }
	return !slices.ContainsFunc(s.queue, isDue) && !slices.ContainsFunc(s.active, isDue)
}

// CountQueued returns the number of entries that await a repair. It counts overlapping ranges twice.
func (s *ShardRepair) CountQueued() (count uint64) {
	for _, queued := range slices.Concat(s.active, s.queue) {
		count += queued.end - queued.first
	}
	return count
}

// GetMissingRange returns a range that contains the entries whose shard is overdue, or nil.
func (s *ShardRepair) GetMissingRange() (missing *pb.IndexRange) {
	for _, queued := range slices.Concat(s.active, s.queue) {
		if !queued.isOverdue && s.config.GetElapsed()-queued.queuedAt < shardRepairDelay {
			continue
		}
		missing = cmp.Or(missing, &pb.IndexRange{First: queued.first})
		missing.First, missing.End = min(missing.First, queued.first), max(missing.End, queued.end)
	}
	return missing
}

// AddRange queues the entries with indexes in [first, end).
func (s *ShardRepair) AddRange(first, end uint64) {
	s.queueRange(first, end, !s.config.IsParticipating())
}

// AddDecision queues one entry. isMissed reports that the validator was up to date and did not acknowledge its shard.
func (s *ShardRepair) AddDecision(index uint64, isMissed bool) {
	added := indexRange{first: index, end: index + 1, isOverdue: !s.config.IsParticipating()}
	if isMissed && !added.isOverdue {
		added.toleratedUntil = s.config.GetElapsed() + MissedShardTimeout
	}
	s.appendRange(added)
}

func (s *ShardRepair) isQueued(index uint64) bool {
	containsIndex := func(queued indexRange) bool { return queued.first <= index && index < queued.end }
	return slices.ContainsFunc(s.active, containsIndex) || slices.ContainsFunc(s.queue, containsIndex)
}

func (s *ShardRepair) queueRange(first, end uint64, isOverdue bool) {
	if first < end {
		s.appendRange(indexRange{first: first, end: end, isOverdue: isOverdue})
	}
}

func (s *ShardRepair) appendRange(added indexRange) {
	added.queuedAt = s.config.GetElapsed()
	if count := len(s.queue); count > 0 {
		last := &s.queue[count-1]
		if count >= maxRepairRanges || (last.end == added.first && added.queuedAt-last.queuedAt < shardRepairDelay/2) {
			last.first, last.end = min(last.first, added.first), max(last.end, added.end)
			last.isOverdue, last.toleratedUntil = last.isOverdue || added.isOverdue, min(last.toleratedUntil, added.toleratedUntil)
			return
		}
	}
	s.queue = append(s.queue, added)
}

func (s *ShardRepair) encodeQueue() []byte {
	queue := &pb.ShardRepairQueue{Version: signing.FormatVersion, Validator: uint32(s.config.Self), Archive: s.config.GetArchive().GetProgress()}
	for _, queued := range slices.Concat(s.active, s.queue) {
		queue.Ranges = append(queue.Ranges, &pb.IndexRange{First: queued.first, End: queued.end})
	}
	return signing.Marshal(queue)
}

// decodeQueue restores the queue that was saved at logSize. Under a new index, every shard must be replaced.
func (s *ShardRepair) decodeQueue(encoded []byte, logSize uint64) (*pb.ArchiveProgress, error) {
	var queue pb.ShardRepairQueue
	err := signing.Unmarshal(encoded, &queue)
	progress := cmp.Or(queue.GetArchive(), &pb.ArchiveProgress{})
	if int(queue.GetValidator()) != s.config.Self {
		s.AddRange(0, logSize)
		progress.UnverifiedSegments = []*pb.IndexRange{{End: progress.GetNextSegment()}}
	}
	for _, queued := range queue.GetRanges() {
		s.AddRange(queued.GetFirst(), queued.GetEnd())
	}
	return progress, err
}

// RunMaintenance starts the next batches from sealedSize on. Repairs follow each other without a pause; scrubbing takes one batch per call.
func (s *ShardRepair) RunMaintenance(sealedSize uint64) {
	s.queue = slices.DeleteFunc(s.queue, func(queued indexRange) bool { return queued.end <= sealedSize })
	for index := range s.queue {
		s.queue[index].first = max(s.queue[index].first, sealedSize)
	}
	if s.startRepairs(); len(s.active) > 0 || s.isScrubbing || !s.config.IsParticipating() {
		return
	}
	logSize := s.config.Finalized.GetView().GetLogSize()
	if s.scrubIndex >= logSize || s.scrubIndex < sealedSize {
		s.scrubIndex = sealedSize
	}
	if batch := (indexRange{first: s.scrubIndex, end: min(s.scrubIndex+shardScrubBatch, logSize)}); batch.first < batch.end {
		s.scrubIndex, s.isScrubbing = batch.end, true
		s.visitEntries(batch, s.verifyShard, func(index uint64, err error) {
			if errors.Is(err, errShardDamaged) && !s.isQueued(index) {
				s.queueRange(index, index+1, true)
			}
		}, func() { s.isScrubbing = false })
	}
}

func (s *ShardRepair) verifyShard(entry *pb.Entry, done func(error)) {
	s.config.VerifyStoredShard(entry, func(isIntact bool) {
		if isIntact {
			done(nil)
		} else {
			done(errShardDamaged)
		}
	})
}

// startRepairs starts queued batches up to maxOutstandingRepairs, and queues again the entries that fail.
func (s *ShardRepair) startRepairs() {
	batchSize, startedAt := min(shardRepairBatch, s.maxOutstandingCount/2), s.config.GetElapsed()
	for s.outstandingCount+batchSize <= s.maxOutstandingCount && len(s.queue) > 0 && startedAt >= s.resumeAt &&
		s.config.IsParticipating() &&
		s.config.GetElapsed()-s.queue[0].queuedAt >= s.getRepairDelay(s.queue[0]) {
		next := &s.queue[0]
		batch := indexRange{first: next.first, end: min(next.first+uint64(batchSize), next.end), isOverdue: true}
		batch.toleratedUntil = next.toleratedUntil
		if next.first = batch.end; next.first == next.end {
			s.queue = slices.Delete(s.queue, 0, 1)
		}
		s.active = append(s.active, batch)
		s.outstandingCount += int(batch.end - batch.first)
		s.visitEntries(batch, s.config.RepairShard, func(index uint64, err error) {
			if s.outstandingCount--; err != nil {
				s.queueRange(index, index+1, true)
				return
			}
			s.recordRepair(startedAt, s.config.GetElapsed())
			if s.maxOutstandingCount < shardRepairBatch && s.config.AwaitsEvidence() {
				s.resumeAt = s.config.GetElapsed() + congestionPause
			}
			s.startRepairs()
		}, func() {
			s.config.Syncer.RunAfterSync(func() {
				position := slices.Index(s.active, batch)
				s.active = slices.Delete(s.active, position, position+1)
			})
		})
	}
}

// getRepairDelay also waits for as long as all pushes are late, because a repair would then share a full link with the
// push that it replaces.
func (s *ShardRepair) getRepairDelay(queued indexRange) time.Duration {
	if queued.isOverdue {
		return shardRepairDelay
	}
	return shardRepairDelay + s.config.GetInboundDelay()
}

// recordRepair adjusts maxOutstandingCount. Concurrent repairs are slow for one cause, so they lower it only once, in proportion to their delay.
func (s *ShardRepair) recordRepair(startedAt, now time.Duration) {
	switch duration := now - startedAt; {
	case duration <= maxRepairTime:
		s.maxOutstandingCount = min(s.maxOutstandingCount+1, maxOutstandingRepairs)
	case startedAt >= s.decreasedAt:
		s.maxOutstandingCount, s.decreasedAt = max(int(time.Duration(s.maxOutstandingCount)*maxRepairTime/(2*duration)), minOutstandingRepairs), now
	}
}

// visitEntries passes each decision to visit. In later turns of the loop, it calls reportResult for each index, then done.
func (s *ShardRepair) visitEntries(batch indexRange, visit func(*pb.Entry, func(error)), reportResult func(index uint64, err error), done func()) {
	remainingCount := batch.end - batch.first
	finishEntry := func(index uint64, err error) {
		reportResult(index, err)
		if remainingCount--; remainingCount == 0 {
			done()
		}
	}
	var entries []*pb.Entry
	s.config.Scheduler.RunJob(runloop.PoolDisk, func() {
		entries, _ = execution.ReadEntries(s.config.Store, batch.first, batch.end-batch.first) // See errEntryUnread.
	}, func() {
		for index := batch.first; index < batch.end; index++ {
			switch offset := int(index - batch.first); {
			case offset >= len(entries):
				finishEntry(index, errEntryUnread)
			case entries[offset].GetDecision() == nil:
				finishEntry(index, nil)
			default:
				visit(entries[offset], func(err error) { finishEntry(index, err) })
			}
		}
	})
}
