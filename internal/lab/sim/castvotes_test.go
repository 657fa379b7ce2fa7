package sim

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// A second call could reject, and the deferred endorsement would then never count.
func TestRestartedAuthorRepeatsItsDeferredVoteWithoutItsJudge(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		callCounts := map[*node]int{}
		s.startClusterWithConfig(
			committee{validatorCount: 4, byzantineCount: 1},
			func(p *process, config *replica.Config) {
				judgeCase := config.Judge
				config.InlinesSmallCuts = false
				config.Judge = func(judged *justification.Case, done func(judge.Judgment, error)) {
					if p.requestsByID[judged.ProposalID] != nil {
						callCounts[p.node]++
					}
					judgeCase(judged, done)
				}
			},
		)
		leaders := s.listLeaders(len(s.nodes))
		author := leaders[2]
		leaders[3].kill() // Each commit needs the three other votes.
		s.runFor(30 * time.Second)
		clear(callCounts)
		s.network.dropsMessage = isRationalePush
		submitted := s.submit(requestOptions{ingress: leaders[0]})
		s.runFor(time.Second)
		author.cutPower()
		author.start()
		if outcome := submitted.waitForOutcome(
			commitDeadline,
		); outcome != pb.Outcome_OUTCOME_COMMITTED ||
			callCounts[author] != 1 {
			s.failf(
				"the outcome is %v after %d calls of the author's judge, expected a commit after 1",
				outcome,
				callCounts[author],
			)
		}
	})
}

// Under scarce memory, the judge and the check get cases without their evidence.
func TestScarceMemoryChangesNoOutcome(t *testing.T) {
	runScenario(t, func(s *simulation) {
		unloadedCount := 0
		s.startClusterWithConfig(committee{validatorCount: 4}, func(_ *process, config *replica.Config) {
			startCall := config.Judge
			config.Judge = func(judged *justification.Case, done func(judge.Judgment, error)) {
				if judged.Bundle == nil {
					unloadedCount++
				}
				startCall(judged, done)
			}
			config.MemoryBytes = 1 << 20                               // A few unpacked bundles exceed their share.
			config.GetJudgeConcurrency = func(string) int { return 2 } // Further calls are queued.
		})
		applyFault(s.nodes, func(n *node) { n.judgeLatency = 100 * time.Millisecond }, nil)
		s.runFor(time.Second)
		var requests []*request
		for range 8 {
			requests = append(requests, s.submit(requestOptions{}))
		}
		for _, submitted := range requests {
			if outcome := submitted.waitForOutcome(commitDeadline); outcome != pb.Outcome_OUTCOME_COMMITTED {
				s.failf("the outcome is %v, expected a commit", outcome)
			}
		}
		if unloadedCount == 0 {
			s.failf("each call of a judge had its bundle, expected some without")
		}
	})
}
