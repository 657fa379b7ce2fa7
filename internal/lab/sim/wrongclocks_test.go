package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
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
