package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// checkDiskDuringBacklog fills 3/4 of the hot window with proposals whose judges take longer than the settlement of a partition.
func (s *simulation) checkDiskDuringBacklog(hotBytes uint64, isRestarted bool) error {
	defer applyFault(s.nodes, func(n *node) { n.judgeLatency = time.Minute }, func(n *node) { n.judgeLatency = 0 })()
	n := s.nodes[0]
	s.bundleShape = workload.Incompressible
	for n.getArchiveStatus().GetHotBytes() < hotBytes*3/4 {
		// The retries of refused requests keep the ingresses at their limit, so further requests would only slow the simulation.
		if refused := slices.DeleteFunc(slices.Clone(s.requests), func(r *request) bool { return r.receipt != nil || r.lastError == nil }); len(refused) < 8 {
			s.submit(requestOptions{})
		}
		s.runFor(20 * time.Millisecond)
	}
	if isRestarted {
		n.kill()
		n.start()
	}
	for range 40 {
		s.runFor(2 * time.Second)
		if size := uint64(n.measureDisk()); size > hotBytes*9/8 {
			return fmt.Errorf("%v uses %d bytes of disk for a window of %d", n, size, hotBytes)
		}
	}
	return nil
}

func TestBacklogKeepsTheDiskWithinTheHotWindow(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("isRestarted=", isRestarted), func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				const hotBytes = 8 * tinyHotBytes // The blocks with the backlog's votes would fill a smaller window.
				s.createGrowingCluster(committee{validatorCount: 4, retention: longRetention}, 0)
				applyFault(s.nodes, func(n *node) { n.hotBytes = 4 * hotBytes }, nil) // Their ingresses admit a backlog that node 0 would refuse.
				s.nodes[0].hotBytes = hotBytes
				s.startUntilCommit()
				require.NoError(t, s.checkDiskDuringBacklog(hotBytes, isRestarted))
				s.runUntilAnswered()
				require.NoError(t, s.nodes[0].process.replica.GetIngress().CheckCapacity())
			})
		})
	}
}

// The pending shards exceed half of their partition, so only the later partitions make their copies worthwhile.
func TestUndecidedBacklogDoesNotStopEviction(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention})
		s.checkEvictionBesideBacklog(tinyHotBytes/10, 0, 50*time.Millisecond, archiveLoadInterval/2)
	})
}

// The copies of the whole backlog do not fit beside its originals.
func TestLargeUndecidedBacklogDoesNotStopEviction(t *testing.T) {
	runScenario(t, func(s *simulation) {
		const hotBytes = 2 * tinyHotBytes
		s.createGrowingCluster(committee{validatorCount: 4, retention: longRetention}, 0)
		applyFault(s.nodes, func(n *node) { n.hotBytes = hotBytes }, nil)
		s.startUntilCommit()
		s.checkEvictionBesideBacklog(hotBytes*3/8, 450, 50*time.Millisecond, archiveLoadInterval/4)
	})
}

func (s *simulation) checkEvictionBesideBacklog(backlogBytes, minEvictedIndex uint64, backlogInterval, loadInterval time.Duration) {
	restoreJudges := applyFault(s.nodes, func(n *node) { n.judgeLatency = time.Minute }, func(n *node) { n.judgeLatency = 0 })
	n, loadShape := s.nodes[0], s.bundleShape
	s.bundleShape = workload.Incompressible
	var backlog []*request
	for endBytes := n.getArchiveStatus().GetHotBytes() + backlogBytes; n.getArchiveStatus().GetHotBytes() < endBytes; {
		backlog = append(backlog, s.submit(requestOptions{}))
		s.runFor(backlogInterval)
	}
	s.runFor(time.Second)
	restoreJudges()
	s.bundleShape = loadShape
	stopLoad := s.startSteadyLoad(loadInterval)
	for n.getArchiveStatus().GetFirstHotIndex() <= minEvictedIndex {
		if size := uint64(n.measureDisk()); size > n.getHotBytes()*9/8 {
			s.failf("%v uses %d bytes of disk for a window of %d", n, size, n.getHotBytes())
		}
		if s.runFor(100 * time.Millisecond); backlog[0].receipt != nil {
			s.failf("the status is {%v}, expected an eviction before the backlog of %d proposals is decided", n.getArchiveStatus(), len(backlog))
		}
	}
	stopLoad()
	s.runUntilAnswered()
	for _, r := range backlog {
		entry := r.receipt.GetEntry()
		if isEvicted := minEvictedIndex > 0 && entry.GetIndex() < n.getArchiveStatus().GetFirstHotIndex(); !isEvicted && !n.process.hasShard(n.process.store, entry.GetEpoch(), entry.GetDecision().GetEncoding()) {
			s.failf("%v lacks the shard of entry %d", n, entry.GetIndex())
		}
	}
}

// The window holds about 13 s of this load, and four evidence timeouts are 40 s.
func TestWindowBelowFourEvidenceTimeoutsKeepsAdmittingAndKeepsUnorderedShards(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.createGrowingCluster(committee{validatorCount: 4, retention: longRetention, evidenceTimeoutMs: 10_000}, 0)
		applyFault(s.nodes, func(n *node) { n.hotBytes = 2 * tinyHotBytes }, nil)
		s.startUntilCommit()
		n, root := s.nodes[0], signing.Hash("unordered")
		n.process.store.AppendShard(&pb.Shard{ShardRoot: root[:], Data: []byte("a ballot in flight may acknowledge this")})
		s.bundleShape = workload.Incompressible
		defer s.startSteadyLoad(archiveLoadInterval / 2)()
		for end := s.now + 35*time.Second; s.now < end; s.runFor(100 * time.Millisecond) {
			require.NoError(t, n.process.replica.GetIngress().CheckCapacity())
		}
		if _, err := n.process.store.GetShard(root); err != nil || n.getArchiveStatus().GetFirstHotIndex() == 0 {
			s.failf("GetShard returns %v and the status is {%v}, expected the unordered shard and an eviction", err, n.getArchiveStatus())
		}
	})
}
