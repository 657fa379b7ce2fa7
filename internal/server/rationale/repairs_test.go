package rationale

import (
	"errors"
	"testing"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// repairFixture has one bundle at each height from 1 on.
type repairFixture struct {
	*ShardRepairer
	t         *testing.T
	now       time.Duration
	unsealed  []*pb.RationaleBundle
	height    uint64
	isStored  map[signing.Digest]bool
	active    []func(error)
	afterSync []func()
}

func newRepairFixture(t *testing.T) *repairFixture {
	f := &repairFixture{t: t, isStored: map[signing.Digest]bool{}}
	f.ShardRepairer = NewShardRepairer(ShardRepairerConfig{
		GetElapsed:     func() time.Duration { return f.now },
		RunAfterSync:   func(callback func()) { f.afterSync = append(f.afterSync, callback) },
		HasRecentShard: func(root signing.Digest) bool { return f.isStored[root] },
		RepairShard:    func(_ *pb.RationaleBundle, done func(error)) { f.active = append(f.active, done) },
	})
	return f
}

func (f *repairFixture) finalizeBundle(isStored, isParticipating bool) signing.Digest {
	f.height++
	root := signing.Digest{byte(f.height), byte(f.height >> 8)}
	f.unsealed = append(f.unsealed, &pb.RationaleBundle{Height: f.height, Encoding: &pb.Encoding{ShardRoot: root[:]}})
	f.isStored[root] = isStored
	f.HandleFinalized(f.unsealed, f.height, isParticipating)
	return root
}

func (f *repairFixture) requireStateAfter(delay time.Duration, activeCount int, isComplete bool) {
	f.t.Helper()
	f.now += delay
	if f.StartRepairs(); len(f.active) != activeCount || f.IsComplete() != isComplete {
		f.t.Fatalf(
			"%d repairs are active and IsComplete is %t, expected %d and %t",
			len(f.active),
			f.IsComplete(),
			activeCount,
			isComplete,
		)
	}
}

func (f *repairFixture) endRepair(err error) {
	done := f.active[0]
	f.active = f.active[1:]
	done(err)
}

func TestStoredAndLateShardsNeedNoRepair(t *testing.T) {
	f := newRepairFixture(t)
	f.finalizeBundle(true, true)
	lateRoot := f.finalizeBundle(false, true)
	f.requireStateAfter(repairDelay/2, 0, true)
	f.isStored[lateRoot] = true
	f.requireStateAfter(repairTimeout, 0, true)
}

func TestRepairIsRepeatedAndCountsOnceItIsSynced(t *testing.T) {
	f := newRepairFixture(t)
	f.finalizeBundle(false, true)
	f.requireStateAfter(repairDelay, 1, true)
	f.endRepair(errors.New("too few shards"))
	f.requireStateAfter(0, 0, true)
	f.requireStateAfter(repairTimeout, 1, false)
	f.endRepair(nil)
	f.requireStateAfter(repairDelay, 0, false)
	f.afterSync[0]()
	f.requireStateAfter(0, 0, true)
}

func TestMissedBundlesMakeTheHistoryIncompleteUntilTheirSeal(t *testing.T) {
	f := newRepairFixture(t)
	for range 3 * maxActiveRepairs {
		f.finalizeBundle(false, false)
	}
	f.requireStateAfter(0, 0, false)
	f.requireStateAfter(repairDelay, maxActiveRepairs, false)
	f.unsealed = nil
	f.finalizeBundle(true, true)
	f.endRepair(errors.New("too few shards"))
	f.requireStateAfter(repairDelay, maxActiveRepairs-1, true)
}
