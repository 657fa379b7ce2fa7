package sim

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Three rounds take longer than the longest configured timeout for the start of a term.
func TestSlowNetworkStillCommits(t *testing.T) {
	t.Parallel()
	for _, latency := range []time.Duration{600 * time.Millisecond, 900 * time.Millisecond, 1300 * time.Millisecond} {
		t.Run(fmt.Sprint(latency), func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 4})
				s.network.baseLatency = latency
				s.trackFault(func() { s.network.baseLatency = time.Millisecond })
				s.runFor(10 * time.Second)
				for range 3 {
					if outcome := s.submit(requestOptions{}).waitForOutcome(100 * time.Second); outcome != pb.Outcome_OUTCOME_COMMITTED {
						s.failf("the outcome is %v in term %d, expected a commit", outcome, s.getTerm())
					}
					t.Logf("commit at %v in term %d", s.now, s.getTerm())
				}
			})
		})
	}
}

func TestSlowProposalDoesNotCloseAdmissionDuringAChange(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startGrowingCluster(loadShippedCommitteeOfSize(4, "healthy"), 0)
		restoreJudges := applyFault(s.nodes, func(n *node) { n.judgeLatency = 50 * time.Second }, func(n *node) { n.judgeLatency = 0 })
		slow := s.submit(requestOptions{})
		s.runFor(time.Second)
		restoreJudges()
		s.changeCooldown()
		s.runFor(time.Second)
		if outcome := s.submit(requestOptions{}).waitForOutcome(commitDeadline); outcome != pb.Outcome_OUTCOME_COMMITTED {
			s.failf("the outcome is %v, expected a commit within %v of the change", outcome, commitDeadline)
		}
		slow.waitForOutcome(50 * time.Second)
		slow.checkOutcome(pb.Outcome_OUTCOME_COMMITTED, pb.EscalationReason_ESCALATION_REASON_UNSPECIFIED)
	})
}
