package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestProposalsAroundAChangeAreDecidedByTheirFirstJudges(t *testing.T) {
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
		s.runFor(commitDeadline / 2)
		for _, r := range requests[1:] { // The API of its ingress repeats the call.
			r.ingress = s.nodes[(r.ingress.index+len(s.nodes)-1)%len(s.nodes)]
			r.sendAttempt()
			r.attemptCount++
		}
		s.runFor(commitDeadline / 2)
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

// A dropped proposal uses no further attempt, so its retry must be no second draw, even if the judge would now differ.
func TestRejectionOfADroppedProposalIsRepeatedInTheNextEpoch(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.changesMembership = true
		var earlier *request
		s.startClusterWithConfig(committee{validatorCount: 7}, func(p *process, config *replica.Config) {
			startCall, isFirstEpoch := config.Judge, config.Log.GetEpoch() == 1
			config.Judge = func(c *justification.Case, done func(judge.Judgment, error)) {
				switch {
				case p.self != 0 || earlier == nil || c.ProposalID == earlier.proposalID:
					p.RunAfter(4*time.Second, func() { startCall(c, done) })
				case isFirstEpoch:
					startCall(c, done)
				default:
					abstention := judge.NewAbstention(pb.AbstentionReason_ABSTENTION_REASON_UNCERTAIN)
					p.RunAfter(0, func() { done(judge.Judgment{Vote: abstention}, nil) })
				}
			}
		})
		s.runFor(time.Second)
		earlier = s.submit(requestOptions{})
		s.runFor(time.Second)
		s.changeCooldown()
		s.runFor(time.Second)
		harmful := s.submit(requestOptions{Options: workload.Options{Kind: workload.Harmful}})
		verdicts := map[uint64]pb.Verdict{}
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			for _, vote := range listVotes(message.GetBallot()) {
				if vote.Verdict != pb.Verdict_VERDICT_ENDORSE && ballot.PeekValidator(message.GetBallot()) == 0 {
					verdicts[s.nodes[0].process.replica.GetGovernance().Log.GetEpoch()] = vote.Verdict
				}
			}
			return false
		}
		harmful.waitForOutcome(2 * commitDeadline)
		if verdicts[1] != pb.Verdict_VERDICT_REJECT || verdicts[2] != pb.Verdict_VERDICT_REJECT {
			s.failf("the verdicts of validator 0 by epoch are %v, expected two rejections", verdicts)
		}
		s.runFor(time.Second)
		decision := s.checker.entries[harmful.receipt.GetEntry().GetIndex()]
		texts := s.listSignedTexts(decision)
		if !slices.ContainsFunc(texts, func(text signedText) bool { return text.author.index == 0 }) {
			s.failf("the repeated rejection of validator 0 has no rationale")
		}
		s.checkRationalesAreReadable(decision)
	})
}
