package rationale

import (
	"slices"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const (
	// repairDelay lets a late offer arrive before a repair, which fetches t+1 times as much. It also follows a failure.
	repairDelay      = time.Second
	maxActiveRepairs = 8
)

// shardRepairs obtains this validator's shards of the durable bundles until the archive has sealed them.
// It saves no progress: after a start all unsealed bundles are queued, and an intact shard costs one read.
type shardRepairs struct {
	config HolderConfig
	// queue holds each repair until its shard is synced.
	queue       []*shardRepair
	activeCount int
}

type shardRepair struct {
	bundle    *pb.RationaleBundle
	startAt   time.Duration
	isStarted bool
}

func (s *shardRepairs) addBundle(durable *pb.RationaleBundle) {
	s.queue = append(s.queue, &shardRepair{bundle: durable, startAt: s.config.GetElapsed() + repairDelay})
}

func (s *shardRepairs) dropSealed(unsealed []*pb.RationaleBundle) {
	for len(s.queue) > 0 && (len(unsealed) == 0 || s.queue[0].bundle.GetHeight() < unsealed[0].GetHeight()) {
		s.queue = s.queue[1:]
	}
}

func (s *shardRepairs) startRepairs() {
	now := s.config.GetElapsed()
	for _, repair := range s.queue {
		if s.activeCount == maxActiveRepairs {
			return
		}
		if repair.isStarted || now < repair.startAt {
			continue
		}
		repair.isStarted = true
		s.activeCount++
		s.config.RepairShard(repair.bundle, func(err error) {
			if s.activeCount--; err != nil {
				repair.isStarted, repair.startAt = false, s.config.GetElapsed()+repairDelay
			} else {
				s.config.Syncer.RunAfterSync(func() {
					s.queue = slices.DeleteFunc(s.queue, func(other *shardRepair) bool { return other == repair })
				})
			}
			s.startRepairs()
		})
	}
}
