package archive

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const maintenanceInterval = 200 * time.Millisecond

// virtualCluster runs the archives of a stopped cluster on one goroutine, in virtual time. It is their Scheduler.
type virtualCluster struct {
	cluster  *cluster
	services []*Service
	// silentPeers receive no messages.
	silentPeers validatorset.Set
	// decodeTime is the duration of each job in runloop.PoolEvidence.
	decodeTime time.Duration
	// bucketLatency is the duration of each job in runloop.PoolArchive, of which any number run at a time.
	bucketLatency time.Duration
	now           time.Duration
	timers        []virtualTimer
}

type virtualTimer struct {
	deadline time.Duration
	callback func()
}

type virtualNetwork struct {
	*virtualCluster
	self int
}

func newVirtualCluster(c *cluster) *virtualCluster {
	v := &virtualCluster{cluster: c}
	for _, n := range c.nodes {
		n.running.Swap(nil).Stop()
		n.loop.Wait()
		require.Cleanup(c.t, func() { require.NoError(c.t, n.store.Close()) })
		v.services = append(v.services, n.service)
	}
	v.restartServices(func(*Service) *pb.ArchiveProgress {
		return &pb.ArchiveProgress{NextSegment: format.Catalog(c.ledger.GetCatalog()).GetSealedCount()}
	})
	return v
}

// restartServices cancels all work in progress, and replaces each service with one that has the same Config.
func (v *virtualCluster) restartServices(getProgress func(*Service) *pb.ArchiveProgress) {
	v.timers = nil
	for index, stopped := range v.services {
		config := stopped.env.Config
		config.Scheduler, config.Network = v, virtualNetwork{v, index}
		config.RepairShard = func(entry *pb.Entry, done func(error)) { v.RunAfter(0, func() { done(v.repairShard(index, entry)) }) }
		v.services[index] = NewService(config, getProgress(stopped))
		v.services[index].SetCatalog(v.cluster.ledger.GetCatalog())
	}
}

// repairShard rebuilds a validator's shard from the stores of the peers that are not silent.
func (v *virtualCluster) repairShard(validator int, entry *pb.Entry) error {
	var shards []*pb.Shard
	encoding := entry.GetDecision().GetEncoding()
	for peer, n := range v.cluster.nodes {
		if shard, err := n.store.GetShard(signing.Digest(encoding.GetShardRoot())); err == nil && !v.silentPeers.Contains(peer) {
			shards = append(shards, shard)
		}
	}
	_, shard, err := v.cluster.generator.coder.Decode(encoding, shards, validator)
	if err == nil {
		v.cluster.nodes[validator].store.AppendShard(shard)
	}
	return err
}

func discardProgress(*Service) *pb.ArchiveProgress { return nil }

func (n *testNode) eraseBucket() { require.NoError(n.t, n.files.RemoveAll(n.getPath("bucket"))) }

// readBucket returns the objects of sealed segments in the first directory whose key contains infix.
func (n *testNode) readBucket(infix string) map[string]string {
	objects := map[string]string{}
	for _, key := range require.Value(n.bucket.List(format.FormatDirectoryKey(n.fixture.Log.ID, 0))) {
		if strings.Contains(key, infix) && key < format.FormatSegmentPrefix(n.fixture.Log.ID, format.Catalog(n.ledger.GetCatalog()).GetSealedCount()) {
			objects[key] = string(require.Value(n.bucket.Get(key)))
		}
	}
	return objects
}

// advanceFor makes the periodic calls of a replica.
func (v *virtualCluster) advanceFor(duration time.Duration) {
	for range duration / maintenanceInterval {
		for index, service := range v.services {
			service.LocateRedactions()
			service.Advance(*v.cluster.nodes[index].state.Load())
		}
		v.runFor(maintenanceInterval)
	}
}

func readInVirtualTime[T any](v *virtualCluster, validator int, operation func(*read.Reader) (T, error)) (result T, err error) {
	errPending := errors.New("the read has not ended")
	err = errPending
	Read(v.services[validator], operation, func(value T, readErr error) { result, err = value, readErr })
	for deadline := v.now + time.Minute; errors.Is(err, errPending) && v.now < deadline; {
		v.runFor(time.Millisecond)
	}
	return result, err
}

func (v *virtualCluster) checkEvidence(validator int, index uint64) error {
	packed, err := readInVirtualTime(v, validator, func(r *read.Reader) ([]byte, error) { return r.GetPackedBundle(index) })
	if err == nil && !bytes.Equal(packed, v.cluster.makeEvidence(index)) {
		return fmt.Errorf("the evidence of entry %d is wrong", index)
	}
	return err
}

func (v *virtualCluster) GetElapsed() time.Duration { return v.now }

func (v *virtualCluster) GetWallClockMs() int64 { return v.now.Milliseconds() }

func (v *virtualCluster) RunAfter(delay time.Duration, callback func()) {
	position := sort.Search(len(v.timers), func(position int) bool { return v.timers[position].deadline > v.now+delay })
	v.timers = slices.Insert(v.timers, position, virtualTimer{v.now + delay, callback})
}

func (v *virtualCluster) RunJob(pool runloop.Pool, work, done func()) {
	var duration time.Duration
	switch pool {
	case runloop.PoolEvidence:
		duration = v.decodeTime
	case runloop.PoolArchive:
		duration = v.bucketLatency
	}
	v.RunAfter(duration, func() {
		work()
		done()
	})
}

func (v *virtualCluster) runFor(duration time.Duration) {
	end := v.now + duration
	for len(v.timers) > 0 && v.timers[0].deadline <= end {
		first := v.timers[0]
		v.now, v.timers = first.deadline, v.timers[1:]
		first.callback()
	}
	v.now = end
}

func (n virtualNetwork) Send(peer int, _ runloop.Lane, message *pb.PeerMessage) {
	if !n.silentPeers.Contains(peer) {
		n.RunAfter(0, func() { n.services[peer].HandleMessage(n.self, message.GetArchive()) })
	}
}

func (n virtualNetwork) Broadcast(lane runloop.Lane, message *pb.PeerMessage) {
	for peer := range n.services {
		if peer != n.self {
			n.Send(peer, lane, message)
		}
	}
}

func (n *testNode) openEmptyStore() *storage.Store {
	store, _, err := storage.Open(storage.Options{FS: vfs.NewMem(), Directory: "/data", LogID: n.fixture.Log.ID, OpenIndex: storage.OpenMemoryIndex})
	require.NoError(n.t, err)
	require.Cleanup(n.t, func() { require.NoError(n.t, store.Close()) })
	store.SkipTo(n.ledger.GetCheckpoint().GetHeight(), n.ledger.GetCheckpoint().GetLogSize(), n.ledger.GetFrontier())
	return store
}

// eraseHistory empties the object stores and the hot windows of validators, and restarts all services.
func (v *virtualCluster) eraseHistory(validators ...int) {
	for _, index := range validators {
		n := v.cluster.nodes[index]
		store := n.openEmptyStore()
		store.AdoptRedactionList(v.services[index].env.Store.GetRedactions().GetList())
		n.eraseBucket()
		v.services[index].env.Store = store
	}
	v.restartServices((*Service).GetProgress)
}

// newDispersedCluster returns a cluster in which each validator has its shard of every segment, and has verified that.
func newDispersedCluster(t *testing.T, validatorCount int) *virtualCluster {
	require.SkipIfShort(t)
	v := newVirtualCluster(newSealedCluster(t, validatorCount, 40))
	v.advanceFor(30 * time.Second)
	return v
}
