package sim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/replica"
)

var (
	benchmarkValidatorCount = flag.Int("sim.validators", 128, "size of the committee in BenchmarkScale")
	benchmarkRegionCount    = flag.Int("sim.regions", 1, "regions of BenchmarkScale")
	benchmarkLinkRate       = flag.Float64("sim.link-rate", 300e6, "bytes per second of the links in BenchmarkScale")
	benchmarkPhaseTime      = flag.Duration("sim.phase-time", time.Second, "length of each phase of BenchmarkScale")
)

// BenchmarkScale prints simulated times with the relays and round trips of a real process, for a load that starts at
// once, its steady state, and a change of the leader. It models links and syncs, but no CPU time.
func BenchmarkScale(*testing.B) {
	s := newTracedSimulation(*firstSeed)
	s.durabilityCheckRate = 0
	validatorCount := *benchmarkValidatorCount
	s.startClusterWithConfig(committee{
		validatorCount: validatorCount, byzantineCount: validatorCount * 5 / 64, hasPanels: true, hasShippedPolicies: true,
		snapshotInterval: 512, blockIntervalMs: 10,
	}, func(p *process, config *replica.Config) { config.GetRoundTrip = p.getRoundTrip })
	s.modelSeparateMachines()
	s.limitResources(resourceModel{networkFactor: linkBytesPerSecond / *benchmarkLinkRate})
	s.separateRegions(*benchmarkRegionCount, *benchmarkRoundTrip)
	s.useRelays().linkBoundBytes = 0
	leaders := s.listLeaders(2)
	ingresses := s.listOthers(leaders)[:24]
	s.measureLatencies(ingresses, 100*time.Millisecond, time.Duration(*benchmarkRegionCount)*time.Second)
	printLeaderTraffic := func() {
		fmt.Printf("%v: the leader has sent %d MiB\n", s.now, leaders[0].process.usage.sentBytes>>20)
	}
	phases := []loadPhase{{start: printLeaderTraffic}, {start: printLeaderTraffic}, {start: func() {
		printLeaderTraffic()
		if testing.Verbose() {
			s.printSteps()
		}
		leaders[0].kill()
	}}}
	for index := range phases {
		phases[index].duration, phases[index].ingresses = *benchmarkPhaseTime, ingresses
	}
	printPhases(s.measurePhases(*benchmarkRate, phases...))
}
