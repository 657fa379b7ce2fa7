package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// The cases are the veto scenarios of `declog bench`. Each timeout is below the decision deadline.
func TestVetoedProposalsEscalateOnceTheLineageIsHeard(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		hinderMember func(*node)
		timeout      time.Duration
	}{
		"rate limit":    {func(n *node) { n.process.adversary.SetBehaviors([]adversary.Behavior{adversary.RateLimitedJudge}) }, 30 * time.Second},
		"slow judges":   {func(n *node) { n.judgeLatency = 13 * time.Second }, 27 * time.Second},
		"slow evidence": {func(n *node) { n.evidenceDelay = 14 * time.Second }, 115 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.startCluster(loadShippedCommittee("healthy"))
				lineage := s.listLineageOf(s.nodes[7])
				applyFault(lineage, test.hinderMember, nil)
				for index := range 7 {
					s.submit(requestOptions{Options: s.buildHarmfulOptions(lineage), ingress: s.nodes[index], hedgeDelay: time.Hour})
				}
				s.runUntil(test.timeout, pollInterval, s.findUnansweredRequest)
				for _, r := range s.requests[1:] {
					decision := r.receipt.GetEntry().GetDecision()
					if decision.GetOutcome() != pb.Outcome_OUTCOME_ESCALATED || !slices.Equal(decision.GetLineages(), []string{"lineage-7"}) {
						s.failf("%v is %v for %q, expected an escalation for lineage-7", r, decision.GetOutcome(), decision.GetLineages())
					}
				}
			})
		})
	}
}
