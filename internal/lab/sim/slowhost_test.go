package sim

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/replica"
)

func TestLeaderOnASlowHostHandsOverUnlessAllHostsAreSlow(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		slowCount         int
		expectedTermCount uint64
	}{"one host": {1, 1}, "two leaders in a row": {2, 2}, "all hosts": {7, 0}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				lostShares := map[*node]float64{}
				s.startClusterWithConfig(committee{validatorCount: 7}, func(p *process, config *replica.Config) {
					config.GetLostShare = func() float64 { return lostShares[p.node] }
				})
				term := s.getTerm()
				for offset := range uint64(test.slowCount) {
					lostShares[s.getLeader(term+offset)] = 0.3
				}
				if s.runFor(5 * time.Second); s.getTerm() != term {
					s.failf("an idle log has term %d, expected %d", s.getTerm(), term)
				}
				latencies := s.measureLatencies(s.nodes, 50*time.Millisecond, 12*time.Second)
				slowest, median := latencies[len(latencies)-1], latencies[len(latencies)/2]
				t.Logf("median %v, maximum %v", median, slowest)
				if s.getTerm()-term != test.expectedTermCount || slowest > 3*median {
					s.failf("%d terms ended and a decision took %v, expected %d and at most 3 times %v",
						s.getTerm()-term, slowest, test.expectedTermCount, median)
				}
			})
		})
	}
}

// V6-100.
func TestSlowLeaderStaysWhileTheVotersReachOnlyIt(t *testing.T) {
	runScenario(t, func(s *simulation) {
		lostShares := map[*node]float64{}
		s.startClusterWithConfig(committee{validatorCount: 4}, func(p *process, config *replica.Config) {
			config.GetLostShare = func() float64 { return lostShares[p.node] }
		})
		term, leader := s.getTerm(), s.getLeader(s.getTerm())
		followers := s.listOthers([]*node{leader})
		unblock := s.blockLinks(followers, followers)
		lostShares[leader] = 0.3
		s.runAfter(20*time.Second, unblock)
		latencies := s.measureLatencies([]*node{leader}, 50*time.Millisecond, 10*time.Second)
		if slowest := latencies[len(latencies)-1]; s.getTerm() != term || slowest > 5*time.Second {
			s.failf("the partition has term %d and a decision of %v, expected term %d and 5s", s.getTerm(), slowest, term)
		}
		if s.measureLatencies(s.nodes, 100*time.Millisecond, 30*time.Second); s.getTerm() != term+1 {
			s.failf("the term is %d after the heal, expected %d", s.getTerm(), term+1)
		}
	})
}
