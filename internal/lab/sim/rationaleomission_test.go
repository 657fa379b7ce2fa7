package sim

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/rationale"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const backlogDeadline = 5 * time.Second

// backlogCluster has judges with rationales whose calls take judgeDelay longer, and records the warnings of all validators.
type backlogCluster struct {
	*simulation
	judgeDelay time.Duration
	warnings   strings.Builder
}

// startBacklogCluster takes the rationale of every vote, or "" for that of addRationales.
func (s *simulation) startBacklogCluster(members committee, text string) *backlogCluster {
	c := &backlogCluster{simulation: s}
	s.startClusterWithConfig(members, func(p *process, config *replica.Config) {
		addRationales(p, config)
		judgeCase := config.Judge
		config.Judge = func(judged *justification.Case, done func(judge.Judgment, error)) {
			p.RunAfter(c.judgeDelay, func() {
				judgeCase(judged, func(judgment judge.Judgment, err error) {
					if text != "" {
						judgment.Rationale = text
					}
					done(judgment, err)
				})
			})
		}
		config.Logger = slog.New(slog.NewMultiHandler(config.Logger.Handler(), slog.NewTextHandler(&c.warnings, &slog.HandlerOptions{Level: slog.LevelWarn})))
		editParameters(func(parameters *pb.Parameters) {
			parameters.JudgeTimeoutMs, parameters.DecisionDeadlineMs = backlogDeadline.Milliseconds(), backlogDeadline.Milliseconds()
		})(p, config)
	})
	return c
}

func (c *backlogCluster) countOmittedRationales(nodes []*node) (omittedCount int) {
	for _, n := range nodes {
		omittedCount += int(n.process.replica.GetStatus().GetUsage().GetOmittedRationales())
	}
	return omittedCount
}

// requireReportedOmissions commits a proposal without rationales. Each of voters must count and log its omission once.
func (c *backlogCluster) requireReportedOmissions(voters []*node, cause string) {
	c.runFor(2 * time.Second)
	c.warnings.Reset()
	earlierCount := c.countOmittedRationales(voters)
	if _, rationaleCount := c.commitAndCountRationales(voters[0], 10*time.Minute); rationaleCount > 0 {
		c.failf("%d votes name a rationale, expected 0", rationaleCount)
	}
	c.runFor(2 * time.Second)
	omittedCount := c.countOmittedRationales(voters) - earlierCount
	if warningCount := strings.Count(c.warnings.String(), "cause="+cause+" vote_count=1\n"); omittedCount != len(voters) || warningCount != len(voters) {
		c.failf("the validators counted %d omissions and logged %d with the cause %s, expected %d: %s", omittedCount, warningCount, cause, len(voters), &c.warnings)
	}
}

// The ledger extends the deadline while more than f validators owe a verdict.
func TestVotesAfterAnExtendedDeadlineHaveRationales(t *testing.T) {
	for _, members := range []committee{{validatorCount: 4}, {validatorCount: 4, byzantineCount: 1}, {validatorCount: 16, byzantineCount: 1}} {
		for _, judgeDelay := range []time.Duration{backlogDeadline - time.Second, backlogDeadline + time.Second, 8 * backlogDeadline} {
			t.Run(fmt.Sprintf("N=%d,f=%d,%v", members.validatorCount, members.byzantineCount, judgeDelay), func(t *testing.T) {
				runWithoutHeal(t, func(s *simulation) {
					c := s.startBacklogCluster(members, "")
					c.judgeDelay = judgeDelay
					endorsementCount, rationaleCount := s.commitAndCountRationales(s.nodes[0], 10*time.Minute) // The certificate can have further votes.
					if omittedCount := c.countOmittedRationales(s.nodes); rationaleCount < endorsementCount || omittedCount > 0 {
						s.failf("%d endorsements have %d rationales, and omittedCount is %d, expected no omission", endorsementCount, rationaleCount, omittedCount)
					}
				})
			})
		}
	}
}

func TestStalledDispersalEndsBeforeTheLastExtensionOfTheDeadline(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		c := s.startBacklogCluster(committee{validatorCount: 4}, "")
		s.nodes[3].kill() // Each commit needs the three other votes.
		s.runFor(30 * time.Second)
		c.judgeDelay, s.network.dropsMessage = ledger.MaxDeadlineFactor*backlogDeadline-time.Second, isRationaleMessage
		c.requireReportedOmissions(s.nodes[:3], "decision_due")
	})
}

// The votes of the others would end the backlog, and so escalate the proposal, while one validator awaits its bundle.
func TestStalledDispersalOfANeededValidatorEscalatesNoProposalInABacklog(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		c := s.startBacklogCluster(committee{validatorCount: 16, byzantineCount: 1}, "")
		needed := s.nodes[7]
		s.nodes[15].kill()         // The lineage has no third member.
		s.runFor(30 * time.Second) // The ledger no longer expects the killed validator.
		for _, n := range s.nodes[:15] {
			n.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
				if sender == needed.validator && message.GetRationale().GetOffer() != nil {
					return nil
				}
				return message
			})
		}
		c.judgeDelay = backlogDeadline + time.Second
		if endorsementCount, rationaleCount := s.commitAndCountRationales(s.nodes[0], time.Minute); rationaleCount < endorsementCount-1 {
			s.failf("%d of %d endorsements have a rationale, expected all but one", rationaleCount, endorsementCount)
		}
		if omittedCount := c.countOmittedRationales([]*node{needed}); omittedCount != 1 {
			s.failf("omittedCount of %v is %d, expected 1", needed, omittedCount)
		}
	})
}

// No single vote of the two is needed, so both wait for their bundles while the others' votes end the backlog.
func TestStalledDispersalOfTwoNeededValidatorsEscalatesNoProposalInABacklog(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		c := s.startBacklogCluster(committee{validatorCount: 24, byzantineCount: 2}, "")
		s.nodes[23].kill() // Its lineage keeps the validators 7 and 15.
		s.runFor(30 * time.Second)
		for _, n := range s.nodes[:23] {
			n.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
				if (sender == 7 || sender == 15) && message.GetRationale().GetOffer() != nil {
					return nil
				}
				return message
			})
		}
		c.judgeDelay = backlogDeadline + time.Second
		var violation error
		submitted := s.submit(requestOptions{ingress: s.nodes[0]})
		submitted.mayEscalate = true // The expected failure reports it.
		if outcome := submitted.waitForOutcome(time.Minute); outcome != pb.Outcome_OUTCOME_COMMITTED {
			violation = fmt.Errorf("the outcome is %v, expected a commit", outcome)
		}
		s.checker.checkReplicas() // ExpectFailure ends the test before the final check.
		knownbug.ExpectFailure(t, "V5-463", violation, "ESCALATED")
	})
}

func TestOmissionOfATooLongRationaleIsReported(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startBacklogCluster(committee{validatorCount: 4}, strings.Repeat("a", rationale.MaxTextBytes+1)).requireReportedOmissions(s.nodes, "text_too_long")
	})
}

// The first votes wait for the bundle that stalls, and the later ones queue no text.
func TestOmissionsDuringAStalledDispersalAreReported(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		c := s.startBacklogCluster(committee{validatorCount: 4}, "")
		s.runFor(2 * time.Second)
		s.network.dropsMessage = isRationaleMessage
		for range 2 {
			c.requireReportedOmissions(s.nodes, "dispersal_blocked")
		}
	})
}
