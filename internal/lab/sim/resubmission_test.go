package sim

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestProposalsAroundAChangeAreDecidedWithoutTheirClients(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.changesMembership = true
		firstJudges := map[signing.Digest]validatorset.Set{}
		s.startClusterWithConfig(committee{validatorCount: 16, byzantineCount: 2, hasPanels: true}, func(p *process, config *replica.Config) {
			startCall, isFirstEpoch := config.Judge, config.Log.GetEpoch() == 1
			config.Judge = func(c *justification.Case, done func(judge.Judgment, error)) {
				if isFirstEpoch {
					firstJudges[c.ProposalID] = firstJudges[c.ProposalID].Union(validatorset.New(p.self))
				}
				p.RunAfter(4*time.Second, func() { startCall(c, done) })
			}
		})
		s.runFor(time.Second)
		submitOnce := func() *request {
			r := s.submit(requestOptions{})
			r.attemptCount++ // No failure or delay of the first attempt causes another.
			return r
		}
		requests := []*request{submitOnce()}
		s.runFor(time.Second)
		s.changeCooldown()
		s.runFor(2 * time.Second)
		for range 8 {
			requests = append(requests, submitOnce())
		}
		s.runFor(commitDeadline)
		for index, r := range requests {
			r.sendAttempt() // A new judge call would exceed the following timeout.
			outcome, entry := r.waitForOutcome(time.Second), r.receipt.GetEntry()
			panel := s.log.FindDomain(r.source.Domain).FindPanel(entry.GetDecision().GetPanel())
			if outcome != pb.Outcome_OUTCOME_COMMITTED || entry.GetEpoch() != uint64(1+min(index, 1)) || panel.Members != firstJudges[r.proposalID] {
				s.failf("%v has the entry %v, expected a commit by the panel %v, in epoch 1 only for the first proposal", r, entry, firstJudges[r.proposalID])
			}
		}
	})
}
