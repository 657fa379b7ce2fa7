package sim

import (
	"slices"
	"testing"
	"time"
)

// These tests bound how long the loss and the return of a lineage delay commits.

func (s *simulation) listLineageOf(member *node) []*node {
	lineage := s.log.Validators[member.validator].GetLineage()
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return s.log.Validators[n.validator].GetLineage() != lineage })
}

func TestKilledLineageWithTheLeaderIsAwaitedForOneWindow(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 40, byzantineCount: 3})
		term := s.getTerm()
		s.checkCommitResumes()
		for _, n := range s.listLineageOf(s.getLeader(term)) {
			n.kill()
		}
		window := time.Duration(s.log.Parameters.GetResponsiveWindowMs()) * time.Millisecond
		s.startSteadyLoad(100 * time.Millisecond)
		if delay := s.checkCommitResumes(); delay < window-time.Second || delay > window+time.Second/2 {
			s.failf("the first commit took %v, expected about the responsive window of %v", delay, window)
		}
	})
}

func TestLineageThatCatchesUpDoesNotDelayCommits(t *testing.T) {
	const blockDelay, maxLatency = 2 * time.Second, 400 * time.Millisecond
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 40, byzantineCount: 3})
		lineage := s.listLineageOf(s.getLeader(s.getTerm() + 1))
		ingress := s.getLeader(s.getTerm())
		s.startSteadyLoad(100 * time.Millisecond)
		s.runFor(time.Second)
		others := s.listOthers(lineage)
		unblockOutgoing := s.blockLinks(lineage, others)
		s.runFor(500 * time.Millisecond) // Blocks without its ballots make those overdue within the lineage.
		unblockIncoming := s.blockLinks(others, lineage)
		s.runFor(6 * time.Second)
		for _, n := range lineage {
			n.blockDelay = blockDelay
		}
		unblockOutgoing() // The lineage reaches the leader before it learns that it is behind.
		s.runFor(1500 * time.Millisecond)
		unblockIncoming()
		probe := s.submit(requestOptions{ingress: ingress})
		if s.runFor(maxLatency); !probe.isAnswered() {
			s.failf("%v has no answer after %v", probe, maxLatency)
		}
		for _, n := range lineage {
			n.blockDelay = 0
		}
	})
}
