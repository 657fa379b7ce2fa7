package sim

import (
	"strings"
	"testing"
	"time"
)

// All machines are rolled back, and t+1 validators also lose their object stores. They recover, but are no quorum without the successor.
func TestSuccessorKeepsItsOwnWatermarkAfterARollback(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		successor := s.startGrowingCluster(committee{validatorCount: 4}, 1)[0]
		s.operator.changeMembership([]*node{successor}, s.nodes[3:4])
		s.runUntilHandedOver()
		s.checkCommitResumes()
		restoreImages := s.takeImages()
		s.runFor(6 * time.Second)
		s.checkCommitResumes()
		s.runFor(6 * time.Second)
		restoreImages()
		for _, n := range s.nodes {
			n.isByzantine = true // The checker would end the run at the votes of the first two.
		}
		applyFault(s.nodes[:2], (*node).eraseBucket, nil)
		s.startNodes()
		s.runFor(commitDeadline)
		if cause := successor.process.replica.GetStatus().GetUnreadyCause(); !strings.Contains(cause, "its watermark has block") {
			s.failf("the successor's unready_cause is %q, expected a wait because of its watermark", cause)
		}
	})
}
