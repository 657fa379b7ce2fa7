package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// startWithValidatorInEarlierEpoch leaves node 3 of 4 down and in epoch 1, so that it needs a snapshot to vote again.
func (s *simulation) startWithValidatorInEarlierEpoch() {
	s.startGrowingCluster(committee{validatorCount: 4}, 0)
	s.nodes[3].kill()
	s.operator.changeMembership(s.nodes[:1], nil)
	s.runUntilChanged()
}

// restartWithOneLostDisk makes the quorum depend on a snapshot from nodes 0 and 1, which have just restarted.
func (s *simulation) restartWithOneLostDisk() {
	applyFault(s.nodes, (*node).kill, nil)
	s.nodes[2].eraseDisk()
	s.network.dropsMessage = nil
	applyFault(s.nodes, (*node).start, nil)
}

func TestRestartBeforeTheEpochProofKeepsASnapshotAvailable(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startWithValidatorInEarlierEpoch()
		droppedCount := 0
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			header := message.GetConsensus().GetProposal().GetBlock().GetHeader()
			isDropped := header.GetCheckpoint().GetEpochEnd() != nil && header.GetRound() > 2
			if isDropped {
				droppedCount++
			}
			return isDropped
		}
		s.operator.changeMembership(s.nodes[1:2], nil)
		if s.runFor(5 * time.Second); droppedCount == 0 {
			s.failf("no proposal carried the last checkpoint of the epoch")
		}
		s.restartWithOneLostDisk()
		s.runUntilChanged()
	})
}

// No block of round 3 is certified, so each term finalizes blocks and takes snapshots that no certificate names.
func TestRestartAfterUncertifiedSnapshotsKeepsASnapshotAvailable(t *testing.T) {
	t.Parallel()
	for _, snapshotCount := range []uint64{1, 3} {
		t.Run(fmt.Sprint(snapshotCount, " snapshots"), func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.startWithValidatorInEarlierEpoch()
				s.network.dropsMessage = func(message *pb.PeerMessage) bool {
					return message.GetConsensus().GetProposal().GetBlock().GetHeader().GetRound() > 2
				}
				getHeight := func() uint64 { return s.nodes[0].process.replica.GetStatus().GetHeight() }
				snapshotHeight := (getHeight()/snapshotIntervalBlocks + snapshotCount) * snapshotIntervalBlocks
				s.runUntil(10*time.Minute, pollInterval, func() error {
					if getHeight() <= snapshotHeight+2 {
						return errors.New("the snapshots are not finalized")
					}
					return nil
				})
				s.restartWithOneLostDisk()
				applyFault(s.nodes[2:], func(n *node) { n.process.enterEpoch(s.nodes[0].process.epoch) }, nil)
				for _, n := range s.nodes { // The checker assumes that the certified checkpoint trails finality by a few blocks.
					n.process.observation.minHeight = s.checker.checkpoint.GetHeader().GetCheckpoint().GetHeight()
				}
			})
		})
	}
}

func TestRollingRestartDoesNotRepeatJudgeCalls(t *testing.T) {
	const judgeLatency = 30 * time.Second
	runWithoutHeal(t, func(s *simulation) {
		// node.judgeLatency draws each duration, so a repeated call could end before the longest first one.
		var fixedLatency time.Duration
		// The agents resume calls, which the tests of judge/remote show for the real ones.
		endTimes := map[string]time.Duration{}
		s.startClusterWithConfig(loadShippedCommitteeOfSize(4, "healthy"), func(p *process, config *replica.Config) {
			startCall := config.Judge
			config.Judge = func(c *justification.Case, done func(judge.Judgment, error)) {
				callID := fmt.Sprint(p.validator, c.ProposalID)
				if endTimes[callID] == 0 {
					endTimes[callID] = s.now + fixedLatency
				}
				p.RunAfter(max(endTimes[callID]-s.now, 0), func() { startCall(c, done) })
			}
		})
		fixedLatency = judgeLatency
		pending, submittedAt := s.submit(requestOptions{}), s.now
		s.runFor(11 * time.Second)
		for _, n := range s.nodes {
			n.process.replica.Drain()
			s.runFor(100 * time.Millisecond)
			n.kill()
			n.start()
			s.runUntil(commitDeadline, pollInterval, n.process.replica.GetIngress().CheckCapacity)
		}
		pending.waitForOutcome(judgeLatency + commitDeadline)
		pending.checkOutcome(pb.Outcome_OUTCOME_COMMITTED, pb.EscalationReason_ESCALATION_REASON_UNSPECIFIED)
		if latency, maxLatency := s.now-submittedAt, judgeLatency+3*time.Second; latency > maxLatency {
			s.failf("the commit took %v, expected at most %v", latency, maxLatency)
		}
	})
}

// An agent that cannot resume calls gives the result only to the connection that the restart has closed.
func TestRestartRepeatsAnUnresumableCallOnce(t *testing.T) {
	const judgeLatency = 10 * time.Second
	runWithoutHeal(t, func(s *simulation) {
		var callCounts map[int]int
		s.startClusterWithConfig(loadShippedCommitteeOfSize(4, "healthy"), func(p *process, config *replica.Config) {
			startCall := config.Judge
			config.Judge = func(c *justification.Case, done func(judge.Judgment, error)) {
				if callCounts == nil {
					startCall(c, done)
					return
				}
				callCounts[p.validator]++
				p.RunAfter(judgeLatency, func() { startCall(c, done) })
			}
		})
		s.runFor(time.Second)
		callCounts = map[int]int{}
		pending := s.submit(requestOptions{})
		s.runFor(judgeLatency / 2)
		applyFault(s.nodes, (*node).kill, (*node).start)()
		pending.waitForOutcome(judgeLatency + commitDeadline)
		pending.checkOutcome(pb.Outcome_OUTCOME_COMMITTED, pb.EscalationReason_ESCALATION_REASON_UNSPECIFIED)
		for _, n := range s.nodes {
			if callCounts[n.validator] != 2 {
				s.failf("%v made %d judge calls, expected 2", n, callCounts[n.validator])
			}
		}
	})
}
