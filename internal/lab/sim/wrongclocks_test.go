package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// runWithWrongClocks runs script once with t+1 clocks that it can set, and once with all.
func runWithWrongClocks(t *testing.T, script func(s *simulation, setOffset func(time.Duration))) {
	t.Parallel()
	for _, wrongCount := range []int{6, 16} {
		t.Run(fmt.Sprint(wrongCount, " of 16"), func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 16, byzantineCount: 1})
				script(s, func(offset time.Duration) {
					applyFault(s.nodes[:wrongCount], func(n *node) { n.clockOffset = offset }, nil)
				})
			})
		})
	}
}

func TestCooldownHoldsWhenClocksJump(t *testing.T) {
	runWithWrongClocks(t, func(s *simulation, setOffset func(time.Duration)) {
		s.exceedsByzantineCount = true // Disables only the outcome check.
		options := requestOptions{Options: workload.Options{Kind: workload.Harmful}}
		source := s.generateCase(options.Options)
		submitAgain := func() *request {
			r := s.submitCase(source, options, fmt.Sprint("attempt-", len(s.requests)))
			r.waitForOutcome(commitDeadline)
			return r
		}
		for range 3 {
			submitAgain().checkOutcome(pb.Outcome_OUTCOME_REFUSED, 0)
		}
		submitAgain().checkOutcome(pb.Outcome_OUTCOME_ESCALATED, pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT)
		setOffset(3 * time.Hour)
		s.runFor(2 * time.Second)
		setOffset(0)
		s.runFor(5 * time.Second)
		submitAgain().checkOutcome(pb.Outcome_OUTCOME_ESCALATED, pb.EscalationReason_ESCALATION_REASON_ATTEMPT_LIMIT)
	})
}

func TestCommitsResumeAfterClocksThatAdvancedInSmallStepsAreRepaired(t *testing.T) {
	runWithWrongClocks(t, func(s *simulation, setOffset func(time.Duration)) {
		for step := range 30 {
			setOffset(time.Duration(step+1) * 6 * time.Second)
			s.submit(requestOptions{})
			s.runFor(1500 * time.Millisecond)
		}
		setOffset(0)
		if outcome := s.submit(requestOptions{}).waitForOutcome(commitDeadline); outcome != pb.Outcome_OUTCOME_COMMITTED {
			s.failf("outcome is %v at %v after the repair of clocks that were 180 s ahead, expected a commit", outcome, commitDeadline)
		}
	})
}

func TestOnlyNewProposalsCommitWhenRealTimeReachesACorrectedPeriod(t *testing.T) {
	runScenario(t, func(s *simulation) {
		const offset = 3 * time.Minute
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1, retention: longRetention})
		s.offsetAllClocks(offset)
		s.runFor(2 * time.Second)
		recorded, attempt := &pb.Push{}, &pb.Attempt{}
		for _, n := range s.nodes {
			n.recordFirstPush(recorded)
		}
		signedAt := s.now + offset
		replayed := s.submitAttestedAt(startTimeMs + signedAt.Milliseconds())
		s.runUntilAnswered()
		s.runFor(2 * time.Duration(s.log.Parameters.GetMaxProposalLifetimeMs()) * time.Millisecond)
		s.offsetAllClocks(0)
		s.runFor(15 * time.Second)
		replayed.runUntilKeyIsEvicted()
		if s.now > signedAt {
			s.failf("the key was evicted after the date of its signature")
		}
		s.runFor(signedAt - s.now)
		liar := s.getLeader(s.getTerm() + 3)
		liar.isByzantine = true
		requireNoError(signing.Unmarshal(recorded.GetAttempt(), attempt))
		s.orderWithoutSearch(liar, attempt, recorded)
		// The checker of the log fails on a second entry with the key.
		replayed.endorsedBy = validatorset.Set{}
		fresh := s.submit(requestOptions{ingress: s.getLeader(s.getTerm())})
		fresh.waitForOutcome(time.Second)
		fresh.checkOutcome(pb.Outcome_OUTCOME_COMMITTED, 0)
		if s.runFor(commitDeadline); replayed.endorsedBy.IsEmpty() {
			s.failf("no validator has judged the replayed attempt")
		}
	})
}
