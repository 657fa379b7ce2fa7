package rationale

import (
	"sort"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// repairDelay lets a late push arrive before a repair, which fetches t+1 times as much. It also follows a failure.
	repairDelay      = time.Second
	maxActiveRepairs = 256
	// repairTimeout is the time for which the shard of a new bundle may be missing from a complete history.
	repairTimeout = 5 * time.Second
)

// ShardRepairerConfig holds the dependencies of a ShardRepairer.
type ShardRepairerConfig struct {
	GetElapsed   func() time.Duration
	RunAfterSync func(callback func())
	// HasRecentShard is storage.Store.HasRecentShard.
	HasRecentShard func(root signing.Digest) bool
	// RepairShard appends this validator's shard of a bundle unless the stored one is valid, and runs done on the loop.
	RepairShard func(durable *pb.RationaleBundle, done func(error))
}

// ShardRepairer obtains this validator's shards of the durable bundles until the archive has sealed them.
// It saves no progress: after a start it queues all unsealed bundles, and an intact shard costs one read.
//
// Thousands of bundles become durable per second, so no step takes time in proportion to the queue, except at a seal.
// The ledger's limit on unsealed bundles bounds the queue.
type ShardRepairer struct {
	config ShardRepairerConfig
	// queue is in ascending order of startAt. It lacks the active and the unsynced repairs.
	queue       []*shardRepair
	activeCount int
	// byAge has the unfinished repairs, and some finished ones after the first, in ascending order of height and dueAt.
	byAge []*shardRepair
	// handledHeight is the finalized height at the latest HandleFinalized,
	// and missedHeight at the latest during a catch-up.
	handledHeight, missedHeight uint64
}

type shardRepair struct {
	bundle *pb.RationaleBundle
	// From dueAt on, the repair makes the history incomplete.
	startAt, dueAt time.Duration
	isFinished     bool
}

// NewShardRepairer returns a ShardRepairer, whose methods are called on the loop.
func NewShardRepairer(config ShardRepairerConfig) *ShardRepairer {
	return &ShardRepairer{config: config}
}

func (s *ShardRepairer) hasShard(durable *pb.RationaleBundle) bool {
	return s.config.HasRecentShard(signing.Digest(durable.GetEncoding().GetShardRoot()))
}

// HandleFinalized takes the unsealed bundles of a ledger that has executed the finalized blocks up to height.
// isParticipating is false while the replica catches up.
func (s *ShardRepairer) HandleFinalized(unsealed []*pb.RationaleBundle, height uint64, isParticipating bool) {
	for _, repair := range s.byAge {
		if len(unsealed) > 0 && repair.bundle.GetHeight() >= unsealed[0].GetHeight() {
			break
		}
		repair.isFinished = true
	}
	s.dropFinished()
	now := s.config.GetElapsed()
	firstNew := sort.Search(
		len(unsealed),
		func(position int) bool { return unsealed[position].GetHeight() > s.handledHeight },
	)
	if s.handledHeight = height; !isParticipating {
		s.missedHeight = height
	}
	for _, durable := range unsealed[firstNew:] {
		if s.hasShard(durable) {
			continue
		}
		repair := &shardRepair{bundle: durable, startAt: now + repairDelay, dueAt: now + repairTimeout}
		s.queue, s.byAge = append(s.queue, repair), append(s.byAge, repair)
	}
}

func (s *ShardRepairer) dropFinished() {
	for len(s.byAge) > 0 && s.byAge[0].isFinished {
		s.byAge[0], s.byAge = nil, s.byAge[1:]
	}
	for len(s.queue) > 0 && s.queue[0].isFinished {
		s.queue[0], s.queue = nil, s.queue[1:]
	}
}

// StartRepairs starts those whose delay has passed.
func (s *ShardRepairer) StartRepairs() {
	now := s.config.GetElapsed()
	for len(s.queue) > 0 && s.queue[0].startAt <= now && s.activeCount < maxActiveRepairs {
		repair := s.queue[0]
		s.queue[0], s.queue = nil, s.queue[1:]
		if repair.isFinished = repair.isFinished || s.hasShard(repair.bundle); !repair.isFinished {
			s.startRepair(repair)
		}
	}
	s.dropFinished()
}

func (s *ShardRepairer) startRepair(repair *shardRepair) {
	s.activeCount++
	s.config.RepairShard(repair.bundle, func(err error) {
		if s.activeCount--; err != nil {
			repair.startAt, s.queue = s.config.GetElapsed()+repairDelay, append(s.queue, repair)
		} else {
			s.config.RunAfterSync(func() {
				repair.isFinished = true
				s.dropFinished()
			})
		}
		s.StartRepairs()
	})
}

// IsComplete reports whether this validator has its shard of each unsealed bundle, except for those that have become
// durable within repairTimeout while it participated. A quorum of the current committee has just stored those, and
// under load some push is always late.
func (s *ShardRepairer) IsComplete() bool {
	return len(s.byAge) == 0 ||
		s.config.GetElapsed() < s.byAge[0].dueAt && s.byAge[0].bundle.GetHeight() > s.missedHeight
}
