package sim

import (
	"testing"
	"time"
)

// TestClusterRecoversFromClocksFarAhead sets more than t clocks ahead, and then all, under load.
func TestClusterRecoversFromClocksFarAhead(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		for _, wrongNodes := range [][]*node{s.nodes[:2], s.nodes} {
			s.startLoad(10, time.Second)
			s.runFor(500 * time.Millisecond)
			for _, n := range wrongNodes {
				n.clockOffset = 30 * 24 * time.Hour
			}
			s.runFor(5 * time.Second)
			for _, n := range wrongNodes {
				n.clockOffset = 0
			}
			// The correction revokes the expiries that were admissible before the jump, and clients sign for half a lifetime.
			s.runFor(time.Duration(s.log.Parameters.GetMaxProposalLifetimeMs()/2) * time.Millisecond)
			s.checkCommitResumes()
			s.runUntilAnswered()
		}
	})
}
