package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"
)

// measureWorstLatency returns the longest time to a decision among the requests of the next two seconds.
func (s *simulation) measureWorstLatency() (worst time.Duration) {
	submittedAt := map[*request]time.Duration{}
	for range 20 {
		submittedAt[s.submit(requestOptions{})] = s.now
		s.runFor(100 * time.Millisecond)
	}
	s.runUntil(10*time.Second, pollInterval, func() error {
		for r, at := range submittedAt {
			if r.receipt == nil {
				return fmt.Errorf("%v has no receipt", r)
			}
			worst = max(worst, r.decidedAt-at)
		}
		return nil
	})
	return worst
}

// TestDelayingLeadersAreReplaced has f leaders in a row whose delay reaches no timeout.
func TestDelayingLeadersAreReplaced(t *testing.T) {
	t.Parallel()
	for name, applyDelay := range map[string]func(*node){
		"proposals by 200 ms": func(n *node) { n.proposalDelay = 200 * time.Millisecond },
		"proposals by 340 ms": func(n *node) { n.proposalDelay = 340 * time.Millisecond },
		"ballots by 1 s":      func(n *node) { n.ballotDelay = time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 16, byzantineCount: 2})
				firstTerm := s.getTerm()
				for offset := range uint64(2) {
					s.getLeader(firstTerm + offset).isByzantine = true
					applyDelay(s.getLeader(firstTerm + offset))
				}
				s.startSteadyLoad(100 * time.Millisecond)
				s.runFor(6 * time.Second)
				if latency, term := s.measureWorstLatency(), s.getTerm(); latency > 250*time.Millisecond || term != firstTerm+2 {
					s.failf("a decision takes %v in term %d, expected at most 250 ms in term %d", latency, term, firstTerm+2)
				}
			})
		})
	}
}

func TestSlowDisksCostNoLeader(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
		firstTerm := s.getTerm()
		for _, n := range s.nodes {
			n.diskLatency = 200 * time.Millisecond
		}
		s.startSteadyLoad(200 * time.Millisecond)
		s.runFor(20 * time.Second)
		if term := s.getTerm(); term != firstTerm {
			s.failf("the term went from %d to %d", firstTerm, term)
		}
	})
}

func TestSlowNetworkCostsFewLeaders(t *testing.T) {
	t.Parallel()
	for latency, maxLeaderChanges := range map[time.Duration]uint64{40 * time.Millisecond: 0, 130 * time.Millisecond: 2} {
		t.Run(fmt.Sprint(latency), func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
				firstTerm := s.getTerm()
				s.network.baseLatency = latency
				s.startSteadyLoad(200 * time.Millisecond)
				s.runFor(30 * time.Second)
				if changes := s.getTerm() - firstTerm; changes > maxLeaderChanges {
					s.failf("the leader changed %d times, expected at most %d", changes, maxLeaderChanges)
				}
			})
		})
	}
}

func TestLeaderCannotKeepTheDelayOfASlowPeriod(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
		usualLatency := s.network.baseLatency
		s.network.baseLatency = 170 * time.Millisecond
		s.startSteadyLoad(100 * time.Millisecond)
		s.runFor(30 * time.Second)
		term := s.getTerm()
		s.network.baseLatency = usualLatency
		s.getLeader(term).isByzantine, s.getLeader(term).proposalDelay = true, 200*time.Millisecond
		if s.runFor(2 * time.Second); s.getTerm() != term+1 {
			s.failf("the term is %d, expected %d", s.getTerm(), term+1)
		}
	})
}

func TestBurstsOfLatencyCostFewLeaders(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
		firstTerm, usualLatency := s.getTerm(), s.network.baseLatency
		s.startSteadyLoad(50 * time.Millisecond)
		for range 6 {
			s.runFor(5 * time.Second)
			s.network.baseLatency = 150 * time.Millisecond
			s.runFor(3 * time.Second)
			s.network.baseLatency = usualLatency
		}
		if changes := s.getTerm() - firstTerm; changes > 3 {
			s.failf("the leader changed %d times in 6 bursts, expected at most 3", changes)
		}
	})
}

func TestSlowLeaderIsReplacedDuringTheRecoveryFromAnOutage(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 7, byzantineCount: 1})
		s.startSteadyLoad(100 * time.Millisecond)
		heal := s.partition(s.nodes[:3])
		s.runFor(2 * time.Second)
		heal()
		s.runFor(time.Second)
		term := s.getTerm()
		s.getLeader(term).isByzantine, s.getLeader(term).proposalDelay = true, 200*time.Millisecond
		for _, duration := range []time.Duration{2 * time.Second, 10 * time.Second} {
			if s.runFor(duration); s.getTerm() != term+1 {
				s.failf("the term is %d, expected %d", s.getTerm(), term+1)
			}
		}
	})
}

// TestSlowLeadersDoNotRenewTheWaitForASilentLineage heals a partition into a slow network, while one lineage
// keeps its connections and sends no ballot.
func TestSlowLeadersDoNotRenewTheWaitForASilentLineage(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 64, byzantineCount: 5})
		lineage := s.listLineageOf(s.getLeader(s.getTerm() + 7))
		others := s.listOthers(lineage)
		s.waiveLineageOf(lineage[0])
		s.runFor(time.Second)
		s.network.baseLatency = 150 * time.Millisecond
		s.trackFault(applyFault(lineage, func(n *node) { n.diskLatency = time.Hour }, (*node).cutPower))
		heal := s.partition(others[:28])
		s.runFor(6 * time.Second)
		heal()
		earlierCount := len(s.requests)
		s.runUntil(10*time.Second, 400*time.Millisecond, func() error {
			if s.hasOutageEntry() && slices.ContainsFunc(s.requests[earlierCount:], func(r *request) bool { return r.receipt != nil }) {
				return nil
			}
			s.submit(requestOptions{ingress: others[40]})
			return errors.New("the outage is not logged, or no request since the heal has a receipt")
		})
		for _, n := range lineage {
			n.diskLatency = 0
		}
	})
}
