package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/verify"
)

// The late first acknowledgement of the bundle that was offered during the outage must not count as a slow round.
func TestRationalesAreDurableWithinTheDeadlineAfterABriefLossOfTheQuorum(t *testing.T) {
	t.Parallel()
	for _, outage := range []time.Duration{1500 * time.Millisecond, 2500 * time.Millisecond, 3500 * time.Millisecond, 5 * time.Second} {
		t.Run(fmt.Sprint(outage), func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.startClusterWithFastJudge()
				s.decideOne() // Its text waits for the next bundle.
				for _, n := range s.nodes[1:4] {
					n.kill()
				}
				s.runFor(outage)
				for _, n := range s.nodes[1:4] {
					n.start()
				}
				s.checkCommitResumes()
				decision := s.decideOne()
				s.runFor(dispersalDeadline)
				s.nodes[0].eraseDisk()
				s.checkRationales([]*verify.Decision{decision}, s.nodes[0], s.nodes[4:5])
			})
		})
	}
}

func TestTextsGoInlineAtTheLimitOfUnsealedBatches(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.createCluster(committee{validatorCount: 4, snapshotInterval: 512})
		applyFault(s.nodes, func(n *node) { n.hotBytes = 1 << 30 }, nil)
		s.startNodes()
		s.checkCommitResumes()
		restart := s.stopBuckets(s.nodes)
		interval := s.log.GetBlockInterval()
		latencies := s.measureLatencies(s.nodes, interval, (ledger.MaxUnsealedRationaleBatches+500)*interval)
		if worst := slices.Max(latencies); worst > 500*time.Millisecond {
			s.failf("the slowest decision took %v, expected at most 500ms", worst)
		}
		if inlineCount := s.requireCommitWithAllRationales(s.nodes[0], time.Second); inlineCount == 0 {
			s.failf("no text is inline after %d decisions without a seal", len(s.checker.entries))
		}
		s.checkRationalesAreReadable(s.checker.entries[1], s.checker.entries[len(s.checker.entries)-1])
		restart()
		s.runFor(15 * time.Second)
		s.requireCommitFromBatches(s.nodes[0], time.Second)
	})
}
