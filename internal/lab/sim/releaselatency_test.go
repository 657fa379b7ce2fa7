package sim

import (
	"fmt"
	"testing"
	"time"
)

// BenchmarkDecisionLatency reports simulated time from submission to receipt. A judge takes between half of judgeLatency and all of it.
func BenchmarkDecisionLatency(b *testing.B) {
	const roundTrip = 80 * time.Millisecond
	for _, regionCount := range []int{1, 3} {
		for _, judgeLatency := range []time.Duration{0, 100 * time.Millisecond, 600 * time.Millisecond, 2 * time.Second} {
			b.Run(fmt.Sprintf("regions=%d/judge=%v", regionCount, judgeLatency), func(b *testing.B) {
				s := newSimulation(*firstSeed)
				s.durabilityCheckRate = 0
				s.startCluster(committee{validatorCount: 16, byzantineCount: 1})
				for _, sender := range s.nodes {
					sender.judgeLatency = judgeLatency
					for _, receiver := range s.nodes {
						if sender.index%regionCount != receiver.index%regionCount {
							s.network.links[sender.index][receiver.index].latency = roundTrip / 2
						}
					}
				}
				s.measureLatencies(s.nodes, 100*time.Millisecond, 2*time.Second)
				latencies := s.measureLatencies(s.nodes, 17*time.Millisecond, 4*time.Second)
				b.ReportMetric(float64(latencies[len(latencies)/2].Milliseconds()), "p50-ms")
				b.ReportMetric(float64(latencies[len(latencies)*99/100].Milliseconds()), "p99-ms")
			})
		}
	}
}
