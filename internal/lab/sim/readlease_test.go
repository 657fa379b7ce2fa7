package sim

import (
	"testing"
	"time"
)

const testLease, leaseSampleInterval = 5 * time.Second, 10 * time.Millisecond

// checkReadLeaseFor fails if n has a read lease without a block that a validator had finalized one lease earlier.
// It returns the share of duration for which n had the lease.
func (n *node) checkReadLeaseFor(duration time.Duration) (heldShare float64) {
	var heights []uint64
	heldCount := 0
	for deadline := n.now + duration; n.now < deadline; n.runFor(leaseSampleInterval) {
		var height uint64
		for _, other := range n.nodes {
			height = max(height, other.process.replica.GetStatus().GetHeight())
		}
		heights = append(heights, height)
		if !n.process.replica.HasReadLease(testLease) {
			continue
		}
		heldCount++
		earlier, ownHeight := len(heights)-1-int(testLease/leaseSampleInterval), n.process.replica.GetStatus().GetHeight()
		if earlier >= 0 && ownHeight < heights[earlier] {
			n.failf("%v has a read lease at height %d, although height %d was finalized %v ago", n, ownHeight, heights[earlier], testLease)
		}
	}
	return float64(heldCount) / float64(len(heights))
}

func (n *node) requireContinuousReadLease() {
	if heldShare := n.checkReadLeaseFor(3 * testLease); heldShare < 1 {
		n.failf("%v had its read lease for %.3f of the time, expected 1", n, heldShare)
	}
}

func (s *simulation) getFollower() *node { return s.listOthers([]*node{s.getLeader(s.getTerm())})[0] }

func TestHeartbeatsOfAnIdleLogRenewTheReadLease(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		s.runFor(time.Minute)
		s.getFollower().requireContinuousReadLease()
		s.getLeader(s.getTerm()).requireContinuousReadLease()
	})
}

func TestDelayedBlocksRenewNoReadLease(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7})
		lagging := s.nodes[6]
		defer s.startSteadyLoad(300 * time.Millisecond)()
		setLatency := func(latency time.Duration) {
			for _, n := range s.nodes[:6] {
				s.network.links[n.index][lagging.index].latency = latency
			}
		}
		// A latency that rises slowly leaves no gap between blocks, so the validator continues to send ballots.
		for latency := time.Duration(0); latency < 20*time.Second; latency += 250 * time.Millisecond {
			s.runAfter(2*latency, func() { setLatency(latency) })
		}
		lagging.checkReadLeaseFor(time.Minute)
		if heldShare := lagging.checkReadLeaseFor(15 * time.Second); heldShare > 0 {
			s.failf("with an inbound latency of 20 s, %v had its read lease for %.3f of the time, expected 0", lagging, heldShare)
		}
		setLatency(0)
		s.runFor(30 * time.Second)
		lagging.requireContinuousReadLease()
	})
}

func TestWallClockThatIsSetBackExtendsNoReadLease(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		s.runFor(testLease)
		follower := s.getFollower()
		defer s.partition([]*node{follower})()
		follower.clockOffset -= time.Hour
		follower.checkReadLeaseFor(3 * testLease)
		follower.clockOffset += time.Hour
	})
}

// After the suspension of a machine, only its wall clock has advanced.
func TestSuspensionEndsTheReadLease(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		s.runFor(testLease)
		follower := s.getFollower()
		follower.requireContinuousReadLease()
		if follower.clockOffset += testLease; follower.process.replica.HasReadLease(testLease) {
			s.failf("%v has a read lease after a suspension of %v", follower, testLease)
		}
		s.runFor(testLease)
		follower.requireContinuousReadLease()
	})
}

func TestResumedValidatorHasAReadLeaseOnlyWithAllRedactions(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		paused, leaked := s.getFollower(), s.decideLeak()
		paused.setPaused(true)
		s.runFor(5 * time.Second)
		leaked.redactBundle()
		s.runFor(testLease)
		paused.setPaused(false)
		for deadline := s.now + 10*time.Second; !paused.process.replica.HasReadLease(testLease); s.runFor(100 * time.Microsecond) {
			if s.now > deadline {
				s.failf("%v has no read lease 10 s after it resumed", paused)
			}
		}
		if len(paused.process.store.GetRedactions().ListBundles()) == 0 {
			s.failf("%v has a read lease before the execution of the redaction", paused)
		}
	})
}
