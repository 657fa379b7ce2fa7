package sim

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/server/rationale"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

const backlogDeadline = 5 * time.Second

// backlogCluster has judges whose calls take judgeDelay longer, and records the warnings of all validators.
type backlogCluster struct {
	*simulation
	judgeDelay time.Duration
	warnings   strings.Builder
}

// startBacklogCluster takes the rationale of every vote, or "" for the usual one.
func (s *simulation) startBacklogCluster(members committee, text string) *backlogCluster {
	c := &backlogCluster{simulation: s}
	s.startClusterWithConfig(members, func(p *process, config *replica.Config) {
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

// The ledger extends the deadline while more than f validators owe a verdict.
func TestVotesAfterAnExtendedDeadlineHaveRationales(t *testing.T) {
	t.Parallel()
	for _, members := range []committee{{validatorCount: 4}, {validatorCount: 4, byzantineCount: 1}, {validatorCount: 16, byzantineCount: 1}} {
		for _, judgeDelay := range []time.Duration{backlogDeadline - time.Second, backlogDeadline + time.Second, 8 * backlogDeadline} {
			t.Run(fmt.Sprintf("N=%d,f=%d,%v", members.validatorCount, members.byzantineCount, judgeDelay), func(t *testing.T) {
				runWithoutHeal(t, func(s *simulation) {
					c := s.startBacklogCluster(members, "")
					c.judgeDelay = judgeDelay
					s.requireCommitWithAllRationales(s.nodes[0], 10*time.Minute)
					s.checkRationalesAreReadable(s.checker.entries...)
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
		c.judgeDelay, s.network.dropsMessage = ledger.MaxDeadlineFactor*backlogDeadline-time.Second, isRationalePush
		s.requireCommitWithAllRationales(s.nodes[0], 10*time.Minute)
		s.checkRationalesAreReadable(s.checker.entries...)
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
				if sender == needed.validator && isRationalePush(message) {
					return nil
				}
				return message
			})
		}
		c.judgeDelay = backlogDeadline + time.Second
		if inlineCount := s.requireCommitWithAllRationales(s.nodes[0], time.Minute); inlineCount == 0 {
			s.failf("no text is inline, expected that of %v", needed)
		}
		s.checkRationalesAreReadable(s.checker.entries...)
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
				if (sender == 7 || sender == 15) && isRationalePush(message) {
					return nil
				}
				return message
			})
		}
		c.judgeDelay = backlogDeadline + time.Second
		s.requireCommitWithAllRationales(s.nodes[0], time.Minute)
		s.checkRationalesAreReadable(s.checker.entries...)
	})
}

func TestTruncationOfATooLongRationaleIsReported(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.allowsTruncatedTexts = true
		s.startBacklogCluster(committee{validatorCount: 4}, strings.Repeat("a", rationale.MaxTextBytes+1))
		s.runFor(2 * time.Second)
		for _, content := range s.checkRationalesAreReadable(s.checker.entries[0]) {
			if len(content) != rationale.MaxTextBytes || !strings.HasSuffix(string(content), rationale.TruncationMarker) {
				s.failf("a text has %d bytes, expected %d that end with the marker", len(content), rationale.MaxTextBytes)
			}
		}
		for _, n := range s.nodes {
			if count := n.process.replica.GetStatus().GetUsage().GetTruncatedRationales(); count != 1 {
				s.failf("%v counts %d truncated texts, expected 1", n, count)
			}
		}
	})
}

// The first votes wait for the batch that stalls, and the later ones are inline at once.
func TestStalledDispersalIsReportedOnce(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		c := s.startBacklogCluster(committee{validatorCount: 4}, "")
		s.runFor(2 * time.Second)
		s.network.dropsMessage = isRationalePush
		for _, timeout := range []time.Duration{3 * time.Second, time.Second} {
			s.requireCommitWithAllRationales(s.nodes[0], timeout)
			s.runFor(2 * time.Second)
		}
		if warningCount := strings.Count(c.warnings.String(), "so ballots carry the texts"); warningCount != len(s.nodes) {
			s.failf("the validators logged %d warnings, expected %d: %s", warningCount, len(s.nodes), &c.warnings)
		}
		s.checkRationalesAreReadable(s.checker.entries...)
	})
}
