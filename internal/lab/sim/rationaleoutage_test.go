package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/verify"
)

// The late first acknowledgement of the bundle that was offered during the outage must not count as a slow round.
func TestRationalesAreDurableWithinTheDeadlineAfterABriefLossOfTheQuorum(t *testing.T) {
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
