package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
)

// floods cost far more to simulate than other behaviors, so random runs enable them only briefly.
var floods = []adversary.Behavior{adversary.RequestFlood, adversary.BallotFlood, adversary.PushFlood, adversary.ViewFlood, adversary.JudgeFlood}

// setBehaviors makes the node Byzantine. The behaviors outlast restarts and, within f, the heal.
func (n *node) setBehaviors(behaviors ...adversary.Behavior) {
	n.tracef("%v: behaviors = %v", n, behaviors)
	n.isByzantine, n.behaviors = true, behaviors
	if n.process != nil {
		n.process.adversary.SetBehaviors(behaviors)
	}
}

// addTwin creates a second node with the key of n. Each of the two runs the honest code.
func (n *node) addTwin() *node {
	twin := n.addNode(n.validator)
	n.isByzantine, twin.isByzantine = true, true
	return twin
}

// drawBehaviors returns up to four behaviors other than floods.
func (s *simulation) drawBehaviors() []adversary.Behavior {
	candidates := slices.DeleteFunc(adversary.ListBehaviors(), func(behavior adversary.Behavior) bool {
		return behavior == adversary.LyingServer || slices.Contains(floods, behavior) // The simulation has no API server.
	})
	return drawSubset(s, candidates, 1+s.random.IntN(4))
}

// TestByzantineLeader gives each behavior to the leader, which is also the ingress of each kind of case.
func TestByzantineLeader(t *testing.T) {
	t.Parallel()
	for _, behavior := range adversary.ListBehaviors() {
		if behavior == adversary.LyingServer {
			continue
		}
		t.Run(string(behavior), func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
				leader := s.getLeader(s.getTerm())
				leader.setBehaviors(behavior)
				s.runFor(300 * time.Millisecond)
				for kind := workload.Valid; kind <= workload.Uncalibrated; kind++ {
					s.submit(requestOptions{Options: workload.Options{Kind: kind}, ingress: leader})
				}
				s.checkCommitResumes()
			})
		})
	}
}

func TestUnconfirmedCitationsDoNotCount(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 16, byzantineCount: 2})
		for _, n := range s.nodes[:2] {
			n.setBehaviors(adversary.BadJustifications, adversary.FalseConfirmations)
		}
		s.submit(requestOptions{})
		s.submit(requestOptions{Options: workload.Options{Kind: workload.Unsupported}})
		s.runUntilAnswered()
		for _, decision := range s.checker.entries[1:] {
			if decision.Endorsers.Contains(0) || decision.Endorsers.Contains(1) {
				s.failf("entry %d counts an endorsement that only f validators confirmed", decision.Index)
			}
		}
	})
}

// TestFaultyLeadersInARow heals a partition into the terms of f Byzantine leaders.
func TestFaultyLeadersInARow(t *testing.T) {
	t.Parallel()
	for _, behavior := range []adversary.Behavior{adversary.SilentLeader, adversary.SlowLeader} {
		t.Run(string(behavior), func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 64, byzantineCount: 5})
				s.trackFault(s.partition(s.nodes[:32]))
				s.runFor(2 * time.Second)
				for offset := range uint64(s.log.ByzantineCount) {
					s.getLeader(s.getTerm() + 1 + offset).setBehaviors(behavior)
				}
			})
		})
	}
}

// startWithTwinLeader duplicates t keys, replaces leaders until one of those keys leads, and returns the twins.
func (s *simulation) startWithTwinLeader() (twins []*node) {
	const twinTerm = 4 // Start-up uses the earlier terms.
	s.createCluster(committee{validatorCount: 7, byzantineCount: 1})
	s.exceedsByzantineCount = true
	twins = []*node{s.getLeader(twinTerm).addTwin(), s.getLeader(twinTerm + 1).addTwin()}
	s.startNodes()
	for s.checkCommitResumes(); !s.getLeader(s.getTerm()).isByzantine; s.checkCommitResumes() {
		term := s.getTerm()
		if term > 10*uint64(len(s.log.Leaders)) { // Twins can lose their terms at once, by proposing different blocks.
			s.failf("term %d has an honest leader, expected a twin", term)
		}
		leader := s.getLeader(term)
		leader.setPaused(true)
		s.runUntil(commitDeadline, pollInterval, func() error {
			if s.getTerm() == term {
				return fmt.Errorf("the paused leader of term %d is not replaced", term)
			}
			return nil
		})
		leader.setPaused(false)
	}
	return twins
}

// TestTwinLeadersInSeparatePartitions gives each side the leader's key, one side a quorum and the other one key less.
func TestTwinLeadersInSeparatePartitions(t *testing.T) {
	runScenario(t, func(s *simulation) {
		twins := s.startWithTwinLeader()
		s.trackFault(s.partition(append(twins, s.listHonestNodes()[:2]...)))
		s.startLoad(10, 3*time.Second)
		s.runFor(5 * time.Second)
	})
}

// TestTwinLeadersOnOneNetwork lets every validator receive both blocks of each view, in either order.
func TestTwinLeadersOnOneNetwork(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.network.baseLatency = 20 * time.Millisecond
		s.startWithTwinLeader()
		s.startSteadyLoad(50 * time.Millisecond)
		s.runFor(2 * time.Second)
	})
}
