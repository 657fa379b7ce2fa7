package sim

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var (
	benchmarkRate      = flag.Int("sim.rate", 200, "proposals per second in the benchmarks with stolen CPU time")
	benchmarkRoundTrip = flag.Duration("sim.round-trip", 80*time.Millisecond, "round trip between the regions of those benchmarks")
	benchmarkPauseTime = flag.Duration("sim.pause-time", 100*time.Millisecond, "median of the log-normal pauses in those benchmarks")
)

// stealCPUTime pauses n for the fraction stolenShare of the time, until the returned function is called.
func (n *node) stealCPUTime(medianPause time.Duration, stolenShare float64) (stop func()) {
	const sigma, maxPauseFactor = 0.8, 6
	isStopped := false
	var setPaused func(bool)
	setPaused = func(isPaused bool) {
		duration := float64(medianPause) * min(math.Exp(sigma*n.random.NormFloat64()), maxPauseFactor)
		if !isPaused {
			duration *= (1 - stolenShare) / stolenShare
		}
		if n.setPaused(isPaused && !isStopped); !isStopped {
			n.runAfter(time.Duration(duration), func() { setPaused(!isPaused) })
		}
	}
	setPaused(false)
	return func() { isStopped = true }
}

// phaseResult describes the proposals of one phase of a load. A proposal without a commit counts as a minute.
type phaseResult struct {
	p50, p99, maxCommitGap time.Duration
	// timelyShare committed within 3 s.
	timelyShare                     float64
	attemptsPerProposal, judgeCalls float64
	termCount                       uint64
}

// loadPhase sends runs of valid proposals to its ingresses in turn.
type loadPhase struct {
	start     func()
	duration  time.Duration
	ingresses []*node
}

func (s *simulation) measurePhases(rate int, phases ...loadPhase) (results []phaseResult) {
	const runLength = 4
	interval, requests, startTimes := time.Second/time.Duration(rate), make([][]*request, len(phases)), []time.Duration{s.now}
	for index, phase := range phases {
		if phase.start != nil {
			phase.start()
		}
		running := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.process == nil })
		term, callCount := s.getTerm(), countJudgeCalls(running)
		for range phase.duration / interval {
			r := s.submit(requestOptions{ingress: phase.ingresses[len(s.requests)/runLength%len(phase.ingresses)], hedgeDelay: 3 * time.Second})
			requests[index], r.ingress = append(requests[index], r), drawElement(s, phase.ingresses)
			s.runFor(interval)
		}
		results = append(results, phaseResult{termCount: s.getTerm() - term, judgeCalls: float64(countJudgeCalls(running)-callCount) / float64(len(requests[index]))})
		startTimes = append(startTimes, s.now)
	}
	s.runUntilAnswered()
	var commitTimes []time.Duration
	for index := range phases {
		var latencies []time.Duration
		result, attemptCount := &results[index], 0
		for offset, r := range requests[index] {
			latency := time.Minute
			if attemptCount += r.attemptCount; r.receipt.GetEntry().GetDecision().GetOutcome() == pb.Outcome_OUTCOME_COMMITTED {
				latency, commitTimes = r.decidedAt-startTimes[index]-time.Duration(offset)*interval, append(commitTimes, r.decidedAt)
			}
			latencies = append(latencies, latency.Round(time.Millisecond))
		}
		slices.Sort(latencies)
		timelyCount, _ := slices.BinarySearch(latencies, 3*time.Second)
		result.p50, result.p99 = latencies[len(latencies)/2], latencies[len(latencies)*99/100]
		result.timelyShare, result.attemptsPerProposal = float64(timelyCount)/float64(len(latencies)), float64(attemptCount)/float64(len(latencies))
	}
	slices.Sort(commitTimes)
	for offset, commitTime := range commitTimes[1:] {
		index, _ := slices.BinarySearch(startTimes[1:], commitTimes[offset])
		if index < len(results) {
			results[index].maxCommitGap = max(results[index].maxCommitGap, (min(commitTime, startTimes[len(phases)]) - commitTimes[offset]).Round(time.Millisecond))
		}
	}
	return results
}

func printPhases(results []phaseResult) {
	for _, result := range results {
		fmt.Printf("p50 %v, p99 %v, gap %v, within 3 s %.3f, terms %d, attempts %.2f, judge calls %.1f\n",
			result.p50, result.p99, result.maxCommitGap, result.timelyShare, result.termCount, result.attemptsPerProposal, result.judgeCalls)
	}
}

// measureZoneLossWithStolenTime returns the phases before the loss of the leader's zone, of its first zoneSettlingTime, and after that.
// Five of the 43 survivors lose 60% of their CPU time throughout.
func (s *simulation) measureZoneLossWithStolenTime(rate int, medianPause, settledTime time.Duration) []phaseResult {
	s.durabilityCheckRate = 0
	s.startClusterWithConfig(loadShippedCommittee("zone-lost-of-three"), editParameters(func(parameters *pb.Parameters) { parameters.BlockIntervalMs = 10 }))
	s.modelSeparateMachines()
	zone := s.log.Validators[s.getLeader(s.getTerm()).validator].GetZone()
	survivors := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return s.log.Validators[n.validator].GetZone() == zone })
	s.random.Shuffle(len(survivors), func(a, b int) { survivors[a], survivors[b] = survivors[b], survivors[a] })
	for _, n := range survivors[:5] {
		defer n.stealCPUTime(medianPause, 0.6)()
	}
	ingresses := survivors[5:21]
	return s.measurePhases(rate, loadPhase{duration: 2 * time.Second, ingresses: ingresses},
		loadPhase{start: func() { cutZonePower(s, s.listOthers(survivors)) }, duration: zoneSettlingTime, ingresses: ingresses},
		loadPhase{duration: settledTime, ingresses: ingresses})
}

func TestPausingSurvivorsOfAZoneLossEndNoTerm(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		settled := s.measureZoneLossWithStolenTime(20, 100*time.Millisecond, 20*time.Second)[2]
		// One of the pausing validators may lead, and is then rightly replaced.
		if t.Logf("%+v", settled); settled.termCount > 1 || settled.maxCommitGap > 2*time.Second || settled.timelyShare < 0.99 {
			s.failf("result is %+v, expected at most 1 term, no gap above 2 s and 99%% of the commits within 3 s", settled)
		}
	})
}

// BenchmarkZoneLossWithStolenTime prints simulated times.
func BenchmarkZoneLossWithStolenTime(*testing.B) {
	s := newTracedSimulation(*firstSeed)
	if printPhases(s.measureZoneLossWithStolenTime(*benchmarkRate, *benchmarkPauseTime, 5*time.Second)); testing.Verbose() {
		s.printSteps()
	}
}

// BenchmarkRegionsWithStolenTime prints simulated times for three regions, in which a quarter of the validators lose 30% of their CPU time.
func BenchmarkRegionsWithStolenTime(*testing.B) {
	s := newTracedSimulation(*firstSeed)
	s.startRegions(3, *benchmarkRoundTrip)
	for _, index := range s.random.Perm(len(s.nodes))[:len(s.nodes)/4] {
		s.nodes[index].stealCPUTime(*benchmarkPauseTime/5, 0.3)
	}
	ingresses := s.listOthers([]*node{s.getLeader(s.getTerm())})[:18]
	if printPhases(s.measurePhases(*benchmarkRate, loadPhase{duration: 3 * time.Second, ingresses: ingresses}, loadPhase{duration: 4 * time.Second, ingresses: ingresses})); testing.Verbose() {
		s.printSteps()
	}
}
