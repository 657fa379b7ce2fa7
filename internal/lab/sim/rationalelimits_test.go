package sim

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestVotesKeepTheirRationalesInALongOutageOfTheObjectStore(t *testing.T) {
	var readErr error
	runScenario(t, func(s *simulation) {
		s.startClusterWithRationales(4, 0)
		for _, n := range s.nodes[1:] {
			n.judgeLatency += 200 * time.Millisecond // Each entry has the vote of validator 0.
		}
		store := s.nodes[0].process.store
		restart := s.stopBuckets(s.nodes[:1])
		require.NoError(t, store.GetRationaleSpool().Put("000000000000-part", make([]byte, tinyHotBytes/4)))
		s.sealEntries(10)
		s.runFor(10 * time.Second)
		probe := s.submit(requestOptions{})
		s.runUntilAnswered()
		_, readErr = store.GetRationale(sha256.Sum256([]byte(formatRationale(0, probe.proposalID))))
		restart()
	})
	knownbug.ExpectFailure(t, "OA10", readErr)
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
		if !slices.ContainsFunc(s.nodes[1:9], func(n *node) bool { return n.hasArchivedRationale(decision, 9) }) {
			s.failf("no validator has the rationale of %v on entry %d", departed, decision.Index)
		}
		departed.retire()
	})
}
