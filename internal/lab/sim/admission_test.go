package sim

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/replica"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// submitAtRate submits valid requests for duration.
func (s *simulation) submitAtRate(perSecond int, duration time.Duration, options requestOptions) {
	for endTime := s.now + duration; s.now < endTime; s.runFor(time.Second / time.Duration(perSecond)) {
		s.submit(options)
	}
}

func (s *simulation) requireAllCommitted(timeout time.Duration) {
	for endTime, index := s.now+timeout, 0; index < len(s.requests); index++ {
		for s.requests[index].receipt == nil && s.now < endTime {
			s.runFor(time.Second)
		}
		s.requests[index].checkOutcome(pb.Outcome_OUTCOME_COMMITTED, pb.EscalationReason_ESCALATION_REASON_UNSPECIFIED)
	}
}

// Admitted at once, the requests would need the judges for 56 s, and the decision deadline is 30 s.
func TestOverloadedJudgesCauseNoEscalation(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startClusterWithConfig(committee{validatorCount: 4}, func(p *process, config *replica.Config) {
			p.judgeLatency, config.GetJudgeConcurrency = 4*time.Second, func(string) int { return 4 }
		})
		s.submitAtRate(15, 5*time.Second, requestOptions{})
		s.requireAllCommitted(60 * time.Second)
	})
}

func TestMemoryBudgetBoundsThePendingProposals(t *testing.T) {
	const proposalBytes, maxPendingCount = 10 << 10, 20 // The bundle is in the spool.
	runScenario(t, func(s *simulation) {
		countPending := func() (count int) {
			for _, r := range s.requests {
				if r.isStored && r.receipt == nil {
					count++
				}
			}
			if count > 3*maxPendingCount/2 {
				s.failf("%d proposals are pending, and the memory suffices for %d", count, maxPendingCount)
			}
			return count
		}
		s.startClusterWithConfig(committee{validatorCount: 4}, func(p *process, config *replica.Config) {
			p.judgeLatency = 6 * time.Second
			config.GetFreeMemoryBytes = func() int64 { return int64(maxPendingCount-countPending()) * proposalBytes }
		})
		s.submitAtRate(20, 3*time.Second, requestOptions{})
		s.requireAllCommitted(30 * time.Second)
	})
}

func TestConstantEvidenceDelayKeepsTheFullRate(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		firstIndex := len(s.requests)
		end := applyFault(s.nodes[:2], func(n *node) { n.evidenceDelay = 1500 * time.Millisecond }, func(n *node) { n.evidenceDelay = 0 })
		defer end()
		s.submitAtRate(40, 4*time.Second, requestOptions{ingress: s.nodes[3], hedgeDelay: time.Minute})
		for _, r := range s.requests[firstIndex:] {
			if r.attemptCount > 1 {
				s.failf("%v needed %d attempts", r, r.attemptCount)
			}
		}
	})
}
