package sim

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestVotesKeepTheirRationalesInALongOutageOfTheObjectStore(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startClusterWithRationales(4, 0)
		for _, n := range s.nodes[1:] {
			n.judgeLatency += 200 * time.Millisecond // Each entry has the vote of validator 0.
		}
		restart, stopLoad := s.stopBuckets(s.nodes[:1]), s.startSteadyLoad(archiveLoadInterval)
		s.runUntilEvicted(s.nodes[:1])
		stopLoad()
		s.submit(requestOptions{})
		s.runUntilAnswered()
		s.runFor(dispersalDeadline)
		s.checkRationales(s.checker.entries, s.nodes[0], s.nodes[1:2])
		restart()
	})
}

func TestUnsealedRationalesSurviveTheRemovalOfTheSuccessor(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startClusterWithRationales(10, 0)
		departed, successor := s.nodes[9], s.nodes[0]
		for _, n := range s.nodes[:9] {
			n.judgeLatency += 200 * time.Millisecond // The next entry has the vote of departed.
		}
		s.checkCommitResumes()
		decision := s.checker.entries[len(s.checker.entries)-1]
		require.Value(departed.process.store.GetRationale(sha256.Sum256([]byte(formatRationale(9, decision.ProposalID)))))
		successor.retire()
		s.operator.changeMembership(nil, []*node{departed})
		s.runUntilChanged()
		s.operator.changeMembership(nil, []*node{successor})
		s.runUntilHandedOver()
		s.runFor(time.Minute)
		if !slices.ContainsFunc(s.nodes[1:9], func(n *node) bool { return n.hasDurableRationale(decision, 9) }) {
			s.failf("no validator has the rationale of %v on entry %d", departed, decision.Index)
		}
		departed.retire()
	})
}

func TestRationalesOfAValidatorWithoutAnObjectStoreSurviveItsDeparture(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares := s.startClusterWithRationales(4, 1)
		// The next entry has the vote of validator 0.
		restoreJudges := applyFault(s.nodes[1:], func(n *node) { n.judgeLatency += 200 * time.Millisecond }, func(n *node) { n.judgeLatency -= 200 * time.Millisecond })
		s.checkCommitResumes()
		restoreJudges()
		s.checker.checkReplicas()
		decisions := s.checker.entries
		s.stopBuckets(s.nodes[:1])
		stopLoad := s.startSteadyLoad(archiveLoadInterval)
		s.runUntilEvicted(s.nodes[:1])
		stopLoad()
		s.operator.changeMembership(spares, s.nodes[:1])
		s.runUntilHandedOver()
		s.nodes[0].retire()
		s.checkRationales(decisions, s.nodes[0], spares)
	})
}
