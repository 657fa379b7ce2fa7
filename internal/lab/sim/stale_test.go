package sim

import (
	"testing"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestEvidenceThatAnOutageMadeStaleIsRefused(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
		unblock := s.partition(s.nodes[:3])
		r := s.submit(requestOptions{})
		s.runLongOutage(evidenceLifetime, 3)
		unblock()
		s.runUntilAnswered()
		r.checkOutcome(pb.Outcome_OUTCOME_REFUSED, 0)
	})
}

// Half of the votes are cast before the outage, and the client's retries after it have stale evidence.
func TestStaleRetryDoesNotSplitTheVotes(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
		slow := s.nodes[:3]
		restoreJudges := applyFault(slow, func(n *node) { n.judgeLatency = time.Hour }, func(n *node) { n.judgeLatency = 0 })
		r := s.submit(requestOptions{})
		s.runFor(500 * time.Millisecond)
		restart := applyFault(slow, (*node).cutPower, (*node).start)
		s.runLongOutage(evidenceLifetime, 3)
		restoreJudges()
		for _, n := range slow {
			n.evidenceDelay = s.drawDuration(0, 2*time.Second)
			s.runAfter(5*time.Second, func() { n.evidenceDelay = 0 })
		}
		restart()
		s.runUntilAnswered()
		r.checkOutcome(pb.Outcome_OUTCOME_COMMITTED, 0)
	})
}
