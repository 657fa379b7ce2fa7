package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// These tests bound what a behavior costs. TestByzantineLeader and the random runs check that it breaks no promise.

func TestHarmfulLeaderIsReplaced(t *testing.T) {
	t.Parallel()
	for _, behavior := range []adversary.Behavior{adversary.SilentLeader, adversary.SlowLeader, adversary.CensoringLeader, adversary.ForgingLeader} {
		t.Run(string(behavior), func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 12, byzantineCount: 1})
				term := s.getTerm()
				s.getLeader(term).setBehaviors(behavior)
				s.startLoad(10, time.Second)
				if s.runFor(4500 * time.Millisecond); s.getTerm() != term+1 {
					s.failf("the term is %d, expected %d", s.getTerm(), term+1)
				}
			})
		})
	}
}

func TestByzantineFollowerCannotReplaceAnHonestLeader(t *testing.T) {
	t.Parallel()
	for _, behavior := range slices.Concat(floods, []adversary.Behavior{adversary.BadSignatures, adversary.FalseHeights, adversary.InconsistentShards, adversary.ForgedAttempts}) {
		t.Run(string(behavior), func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
				term := s.getTerm()
				follower := s.getLeader(term + 1)
				follower.setBehaviors(behavior)
				s.startLoad(10, 3*time.Second)
				if s.runFor(4 * time.Second); s.getTerm() != term {
					s.failf("the term went from %d to %d", term, s.getTerm())
				}
				follower.setBehaviors()
			})
		})
	}
}

// TestCensoringLeadersCannotHideADissent has consecutive leaders omit the only lineage that rejects a harmful change.
func TestCensoringLeadersCannotHideADissent(t *testing.T) {
	t.Parallel()
	for name, attack := range map[string]struct {
		censorCount uint64
		// tenure, if not 0, is the time after which each leader resigns, before any ballot is overdue.
		tenure    time.Duration
		hasPanels bool
	}{
		"one": {1, 0, false}, "three": {3, 0, false}, "three that resign": {3, 1300 * time.Millisecond, false},
		"three that resign, with panels": {3, 1300 * time.Millisecond, true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 40, byzantineCount: 3, hasPanels: attack.hasPanels})
				term := s.getTerm()
				if attack.tenure > 0 {
					s.startSteadyLoad(200 * time.Millisecond) // Frequent ballots let the steady clock keep up with real time.
				}
				target := s.log.Validators[len(s.log.Validators)-1].GetLineage()
				for offset := range attack.censorCount {
					leader := s.getLeader(term + offset)
					leader.setBehaviors(adversary.CensoringLeader)
					if attack.tenure > 0 {
						resignation := &pb.PeerMessage_Consensus{Consensus: consensus.SignComplaint(s.log.Committee, leader.process, term+offset)}
						s.runAfter(time.Duration(offset+1)*attack.tenure, func() {
							leader.process.Broadcast(runloop.LaneOrdering, &pb.PeerMessage{Body: resignation})
						})
					}
				}
				injection := &simulated.ErrorInjection{}
				for _, validator := range s.log.Validators {
					if validator.GetLineage() != target {
						injection.Validators = append(injection.Validators, validator.GetName())
					}
				}
				// While the cluster is idle, the lineage's last heartbeat ages without any ballot being overdue.
				s.runFor(500 * time.Millisecond)
				harmful := s.submit(requestOptions{Options: workload.Options{Kind: workload.Harmful, Injection: injection}, ingress: s.getLeader(term + 3)})
				s.runUntil(commitDeadline, pollInterval, func() error {
					if !harmful.isAnswered() {
						return fmt.Errorf("%v has no answer", harmful)
					}
					return nil
				})
				harmful.checkOutcome(pb.Outcome_OUTCOME_ESCALATED, pb.EscalationReason_ESCALATION_REASON_LINEAGE_DISSENT)
			})
		})
	}
}

func TestBallotFloodDoesNotFillBlocks(t *testing.T) {
	const duration, maxBytesPerSecond = 4 * time.Second, 256 << 10
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
		flooder := s.getLeader(s.getTerm() + 1)
		flooder.setBehaviors(adversary.BallotFlood)
		s.runFor(9 * time.Second) // The overdue ballots, at 640 KiB/s, use up the quota of 4 MiB at about this time.
		s.runUntil(2*time.Second, pollInterval, func() error {
			const blockCount, floodBallotBytes = 15, 32 << 10 // Until then, every fifth block has one.
			for _, id := range s.checker.finalizedIDs[len(s.checker.finalizedIDs)-blockCount:] {
				if len(s.checker.blocks[id].GetPayload()) > floodBallotBytes {
					return errors.New("the leader still orders the flood")
				}
			}
			return nil
		})
		firstIndex := len(s.checker.finalizedIDs)
		s.runFor(duration)
		flooder.setBehaviors()
		payloadBytes := 0
		for _, id := range s.checker.finalizedIDs[firstIndex:] {
			payloadBytes += len(s.checker.blocks[id].GetPayload())
		}
		if rate := payloadBytes / int(duration.Seconds()); rate > maxBytesPerSecond {
			s.failf("blocks carry %d bytes per second, expected at most %d", rate, maxBytesPerSecond)
		}
	})
}

// TestCensoringLeadersInARow leaves the 10 s deadline to the final checks. Each leader certifies blocks, so only the
// leader monitors replace it.
func TestCensoringLeadersInARow(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 64, byzantineCount: 5})
		for offset := range uint64(s.log.ByzantineCount) {
			s.getLeader(s.getTerm() + offset).setBehaviors(adversary.CensoringLeader)
		}
	})
}

// TestCatchUpDespiteLyingSources gives f of the peers of a validator with an empty disk false heights and corrupt data.
func TestCatchUpDespiteLyingSources(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 16, byzantineCount: 2})
		s.startSteadyLoad(100 * time.Millisecond)
		s.runFor(2 * time.Second)
		// A validator asks its successors first.
		for _, n := range s.nodes[11:13] {
			n.setBehaviors(adversary.FalseHeights, adversary.CorruptTransfer)
		}
		s.nodes[10].eraseDisk()
		s.nodes[10].start()
		s.nodes[10].runUntilRepaired()
	})
}

// TestForgedAttemptsGetNoEntry lets f validators, one of them the leader, forge attempts and check all of them.
// The checker fails on an entry that does not verify or that no client asked for, and on a key conflict.
func TestForgedAttemptsGetNoEntry(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 16, byzantineCount: 2})
		for offset := range uint64(s.log.ByzantineCount) {
			s.getLeader(s.getTerm()+offset).setBehaviors(adversary.ForgedAttempts, adversary.FalseConfirmations)
		}
		s.startLoad(20, 2*time.Second)
		s.runFor(2 * time.Second)
		s.runUntilAnswered()
	})
}
