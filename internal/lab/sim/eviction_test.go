package sim

import (
	"cmp"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
)

func (n *node) runUntilWindowIsFull() {
	n.runUntil(time.Minute, pollInterval, func() error {
		if !n.getArchiveStatus().GetHotWindowFull() {
			return errors.New("the hot window is not full")
		}
		return nil
	})
}

func TestUnreadableObjectStoresAreReportedAndStopEviction(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention})
		stopLoad, n := s.startSteadyLoad(archiveLoadInterval), s.nodes[0]
		s.runFor(12 * time.Second)
		if status := n.getArchiveStatus(); status.GetSealedSegments() == 0 || status.GetFirstHotIndex() > 0 {
			s.failf("the status is {%v}, expected sealed segments that are also on the disk", status)
		}
		allowReads := applyFault(s.nodes, func(n *node) { n.bucket.refusesReads = true }, func(n *node) { n.bucket.refusesReads = false })
		n.runUntilWindowIsFull()
		stopLoad()
		s.runFor(5 * time.Minute) // Idle blocks overfill the window.
		status := n.getArchiveStatus()
		if status.GetHotBytes() <= tinyHotBytes || status.GetFirstHotIndex() > 0 || status.GetLeastRedundancy() >= 0 || !strings.Contains(status.GetObjectStoreError(), errBucketDown.Error()) {
			s.failf("the status is {%v}, expected a full window, no eviction, no redundancy and the error", status)
		}
		allowReads()
		n.runUntilRedundancy(2)
		s.runUntilEvicted(s.nodes)
		if status := n.getArchiveStatus(); status.GetObjectStoreError() != "" {
			s.failf("the status is {%v}, expected no error", status)
		}
	})
}

// The segments and snapshots of this cluster are too long for an idle log to end them in time.
func TestFullWindowEndsTheOpenSegment(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention, hasLongSegments: true})
		stopLoad, n := s.startSteadyLoad(10*time.Millisecond), s.nodes[0]
		startBuckets := s.stopBuckets(s.nodes) // Otherwise early seals keep up with this load.
		n.runUntilWindowIsFull()
		stopLoad()
		s.runFor(time.Second) // The ingress may not have noticed the full window yet.
		startBuckets()
		s.runUntil(29*time.Second, pollInterval, func() error { return n.process.replica.GetIngress().CheckCapacity() })
	})
}

func TestUndecidedProposalDoesNotFillTheWindow(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention})
		restoreJudges := applyFault(s.nodes, func(n *node) { n.judgeLatency = 19 * time.Second }, func(n *node) { n.judgeLatency = 0 })
		slow := s.submit(requestOptions{})
		s.runFor(time.Second)
		restoreJudges()
		s.startSteadyLoad(archiveLoadInterval / 2)
		n, firstPartitionEnd := s.nodes[0], uint64(0)
		for range 300 {
			s.runFor(100 * time.Millisecond)
			entry, status := slow.receipt.GetEntry(), n.getArchiveStatus()
			if firstPartitionEnd = cmp.Or(firstPartitionEnd, status.GetFirstHotIndex()); status.GetHotWindowFull() {
				s.failf("the status is {%v}, expected room in the window", status)
			}
			if entry != nil && entry.GetIndex() >= status.GetFirstHotIndex() && !n.process.hasShard(n.process.store, entry.GetEpoch(), entry.GetDecision().GetEncoding()) {
				s.failf("the window starts at index %d, but lacks the shard of entry %d", status.GetFirstHotIndex(), entry.GetIndex())
			}
		}
		if index := slow.receipt.GetEntry().GetIndex(); firstPartitionEnd == 0 || firstPartitionEnd > index {
			s.failf("the first eviction ends at index %d, expected one that does not wait for entry %d", firstPartitionEnd, index)
		}
	})
}

func TestHotWindowMayBeShorterThanTheIdempotencyWindow(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention, hasLongIdempotency: true})
		stopLoad := s.startSteadyLoad(archiveLoadInterval)
		s.nodes[0].checkDiskIsBounded(2 * tinyHotBytes)
		stopLoad()
		s.nodes[0].cutPower()
		s.nodes[0].start()
		s.nodes[1].eraseDisk() // Only the archive has the entries from which it rebuilds the first keys.
		s.nodes[1].start()
		first := s.requestsByID[s.checker.entries[0].ProposalID]
		for _, n := range s.nodes {
			n.runUntilRepaired()
			admitter, result := n.process.replica.GetIngress(), errors.New("the retry has no answer")
			admitter.Submit(require.Value(admitter.Prepare(first.buildMessage())), ingress.Waiter{OnDone: func(index uint64, err error) {
				if result = err; index != 0 {
					s.failf("the retry at %v is decided at index %d, expected 0", n, index)
				}
			}})
			s.runUntil(commitDeadline, pollInterval, func() error { return result })
		}
		conflicting := s.submitCase(s.generateCase(workload.Options{}), requestOptions{}, first.proposal.GetIdempotencyKey())
		if s.runUntilAnswered(); !conflicting.hasKeyConflict || !errors.Is(conflicting.lastError, ingress.ErrKeyConflict) {
			s.failf("another proposal with the first key has error %v, expected a conflict", conflicting.lastError)
		}
	})
}
