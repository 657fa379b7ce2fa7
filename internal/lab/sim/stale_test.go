package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/validatorset"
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

// The judges endorse an attempt whose block is orphaned. The evidence is stale at the expiry of the retry, which shares those calls.
func TestEndorsementsOfAnOrphanedAttemptRefuseAStaleRetry(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
		source, signatureValidity := s.generateCase(workload.Options{}), time.Duration(s.log.Parameters.GetMaxProposalLifetimeMs()/2)*time.Millisecond
		s.skipTime(evidenceLifetime - signatureValidity - s.now - commitDeadline)
		s.runFor(commitDeadline - time.Millisecond)
		leader := s.getLeader(s.getTerm())
		r := s.submitCase(source, requestOptions{ingress: leader}, s.buildTimedKey("stale"))
		r.staleAtMs = startTimeMs + evidenceLifetime.Milliseconds()
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			return message.GetConsensus().GetVote() != nil && !r.endorsedBy.IsEmpty()
		}
		s.runUntil(time.Second, 100*time.Microsecond, func() error {
			if r.endorsedBy.Subtract(validatorset.New(leader.validator)).Count() < len(s.nodes)-1 {
				return errors.New("not all followers have endorsed the first attempt")
			}
			return nil
		})
		leader.cutPower()
		r.signed, s.network.dropsMessage = nil, nil
		s.runUntilAnswered()
		if r.checkOutcome(pb.Outcome_OUTCOME_REFUSED, 0); !r.rejectedBy.IsEmpty() {
			s.failf("%d judges were called again, expected none", r.rejectedBy.Count())
		}
	})
}
