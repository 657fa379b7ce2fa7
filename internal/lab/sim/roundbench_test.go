package sim

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var benchmarkSyncTime = flag.Duration("sim.sync-time", 2400*time.Microsecond, "median of the log-normal sync times in BenchmarkRounds")

var benchmarkUsesRelays = flag.Bool("sim.relays", false, "makes the leader of BenchmarkRounds use relays")

// BenchmarkRounds reports simulated times and the leader's traffic for 64 validators with the links of separate machines.
func BenchmarkRounds(b *testing.B) {
	const ingressCount = 25
	for _, regionCount := range []int{1, 3} {
		for _, rate := range []time.Duration{200, 2000} {
			b.Run(fmt.Sprintf("regions=%d/rate=%d", regionCount, rate), func(b *testing.B) {
				s := newSimulation(*firstSeed)
				s.startRegions(regionCount, 80*time.Millisecond)
				leader := s.getLeader(s.getTerm())
				ingresses := s.listOthers([]*node{leader})[len(s.nodes)-1-ingressCount:]
				s.measureLatencies(ingresses, 50*time.Millisecond, time.Second)
				height, sentBytes := leader.process.replica.GetStatus().GetHeight(), leader.process.usage.sentBytes
				latencies := s.measureLatencies(ingresses, time.Second/rate, time.Duration(1+regionCount)*400*time.Millisecond)
				b.ReportMetric(float64(latencies[len(latencies)/2].Milliseconds()), "p50-ms")
				b.ReportMetric(float64(latencies[len(latencies)*99/100].Milliseconds()), "p99-ms")
				blockCount, blockBytes := 0, 0
				for _, block := range s.checker.blocks {
					if block.GetHeader().GetHeight() > height {
						blockCount, blockBytes = blockCount+1, blockBytes+proto.Size(block.Block)
					}
				}
				b.ReportMetric(float64(blockBytes/blockCount), "B/block")
				b.ReportMetric(float64((leader.process.usage.sentBytes-sentBytes)/len(latencies)), "leader-B/decision")
				if testing.Verbose() {
					s.printSteps()
				}
			})
		}
	}
}

func (s *simulation) startRegions(regionCount int, roundTrip time.Duration) {
	s.durabilityCheckRate = 0
	s.startCluster(committee{validatorCount: 64, byzantineCount: 5, hasPanels: true, hasShippedPolicies: true, snapshotInterval: 512, blockIntervalMs: 10})
	if s.modelSeparateMachines(); *benchmarkUsesRelays {
		s.useRelays()
	}
	s.separateRegions(regionCount, roundTrip)
}

func (s *simulation) separateRegions(regionCount int, roundTrip time.Duration) {
	for _, sender := range s.nodes {
		for _, receiver := range s.nodes {
			if sender.index%regionCount != receiver.index%regionCount {
				s.network.links[sender.index][receiver.index].latency = roundTrip / 2
			}
		}
	}
}

func (s *simulation) modelSeparateMachines() {
	s.limitResources(resourceModel{networkFactor: 1.3})
	for _, n := range s.nodes {
		medianSyncTime := float64(*benchmarkSyncTime) * math.Exp(0.6*s.random.NormFloat64())
		n.drawSyncTime = func() time.Duration { return time.Duration(medianSyncTime * math.Exp(0.8*s.random.NormFloat64())) }
	}
}

// BenchmarkLossOfOneOfThreeZones reports simulated times before and after the loss, after which each round needs the slowest validator.
func BenchmarkLossOfOneOfThreeZones(b *testing.B) {
	s := newSimulation(*firstSeed)
	s.durabilityCheckRate = 0
	s.startClusterWithConfig(loadShippedCommittee("zone-lost-of-three"), editParameters(func(parameters *pb.Parameters) { parameters.BlockIntervalMs = 10 }))
	s.modelSeparateMachines()
	survivors := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool {
		return s.log.Validators[n.validator].GetZone() == s.log.Validators[1].GetZone()
	})
	for _, phase := range []string{"healthy", "lost"} {
		s.measureLatencies(survivors, 100*time.Millisecond, 5*time.Second)
		latencies := s.measureLatencies(survivors, 5*time.Millisecond, 2*time.Second)
		b.ReportMetric(float64(latencies[len(latencies)*99/100].Milliseconds()), phase+"-p99-ms")
		cutZonePower(s, s.listOthers(survivors))
	}
	b.ReportMetric(float64(len(survivors)), "survivors")
}

func (s *simulation) printSteps() {
	running := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.process == nil })
	for index, step := range running[0].process.replica.GetStatus().GetUsage().GetSteps() {
		count, totalSeconds := uint64(0), 0.0
		for _, n := range running {
			histogram := n.process.replica.GetStatus().GetUsage().GetSteps()[index]
			totalSeconds += histogram.GetTotalSeconds()
			for _, bucketCount := range histogram.GetBucketCounts() {
				count += bucketCount
			}
		}
		if count > 0 {
			fmt.Printf("%-24s %8d %8.1f ms\n", step.GetName(), count, 1000*totalSeconds/float64(count))
		}
	}
}
