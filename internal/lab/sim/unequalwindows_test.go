package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// overflowFirstWindow stops all object stores under load, until the other validators keep more than the hot window of the first.
func (s *simulation) overflowFirstWindow(t *testing.T, otherHotBytes uint64) (startBuckets, stopLoad func()) {
	s.createGrowingCluster(committee{validatorCount: 4, retention: longRetention}, 0)
	for _, n := range s.nodes[1:] {
		n.hotBytes = otherHotBytes
	}
	s.startNodes()
	s.checkCommitResumes()
	startBuckets, stopLoad = s.stopBuckets(s.nodes), s.startSteadyLoad(archiveLoadInterval)
	s.runFor(90 * time.Second)
	s.nodes[0].checkWindowIsKept()
	require.ErrorContains(t, s.nodes[0].process.replica.GetIngress().CheckCapacity(), "stopped following the log")
	return startBuckets, stopLoad
}

func (n *node) checkWindowIsKept() {
	if status := n.getArchiveStatus(); status.GetHotBytes() > tinyHotBytes*9/8 {
		n.failf("hot_bytes is %d with a window of %d", status.GetHotBytes(), status.GetHotWindowBytes())
	}
}

func TestSmallHotWindowIsKeptWhileLargerOnesAdmitProposals(t *testing.T) {
	runScenario(t, func(s *simulation) {
		startBuckets, stopLoad := s.overflowFirstWindow(t, 16*tinyHotBytes)
		defer stopLoad()
		startBuckets()
		for range 30 {
			s.runFor(time.Second)
			s.nodes[0].checkWindowIsKept()
		}
		require.NoError(t, s.nodes[0].process.replica.GetIngress().CheckCapacity())
	})
}

func TestValidatorWithAnOverflowedWindowReturnsWhenTheQuorumNeedsIt(t *testing.T) {
	runScenario(t, func(s *simulation) {
		startBuckets, stopLoad := s.overflowFirstWindow(t, 16*tinyHotBytes)
		defer startBuckets()
		stopLoad()
		s.nodes[1].kill()
		s.runFor(10 * time.Second)
		s.checkCommitResumes()
	})
}

// One snapshot interval of this load fills the hot window.
func TestWindowBelowASnapshotIntervalKeepsAdmitting(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention, snapshotInterval: 1024, segmentBytes: tinyHotBytes / 8})
		defer s.startSteadyLoad(40 * time.Millisecond)()
		fullCount := 0
		for range 300 {
			if s.runFor(100 * time.Millisecond); s.nodes[0].getArchiveStatus().GetHotWindowFull() {
				fullCount++
			}
		}
		if fullCount > 0 {
			s.failf("the hot window was full in %d of 300 samples, expected none", fullCount)
		}
	})
}

// Of 7 validators, 5 order blocks but do not reach the threshold of a commit.
func TestValidatorsWithOverflowedWindowsReturnWhenACommitNeedsThem(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.createGrowingCluster(committee{validatorCount: 7, retention: longRetention}, 0)
		for _, n := range s.nodes[2:] {
			n.hotBytes = 16 * tinyHotBytes
		}
		s.startNodes()
		s.checkCommitResumes()
		defer s.stopBuckets(s.nodes)()
		stopLoad := s.startSteadyLoad(archiveLoadInterval)
		s.runUntil(5*time.Minute, pollInterval, func() error {
			if s.nodes[0].process.replica.GetIngress().CheckOverflow() == nil || s.nodes[1].process.replica.GetIngress().CheckOverflow() == nil {
				return errors.New("a small window has not overflowed")
			}
			return nil
		})
		stopLoad()
		s.runFor(10 * time.Second)
		s.checkCommitResumes()
	})
}

// The open partition of the others exceeds the small window, although it is sealed.
func TestValidatorWithAnOverflowedWindowReturnsOnceTheOthersHaveSealed(t *testing.T) {
	runScenario(t, func(s *simulation) {
		startBuckets, stopLoad := s.overflowFirstWindow(t, 1024*tinyHotBytes)
		stopLoad()
		startBuckets()
		s.runUntil(time.Minute, pollInterval, func() error { return s.nodes[0].process.replica.GetIngress().CheckCapacity() })
	})
}
