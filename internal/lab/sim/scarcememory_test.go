package sim

import (
	"reflect"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
)

func (n *node) getSpoolBytes() uint64 {
	service := reflect.ValueOf(n.process.replica).Elem().FieldByName("evidence").Elem()
	return service.FieldByName("spool").Elem().FieldByName("fileBytes").Uint()
}

// The final checks require the expected outcome of each case, including the refusals that need confirmations.
func TestEvidenceOfSlowJudgesLeavesMemory(t *testing.T) {
	const memoryBytes = 4 << 20
	runScenario(t, func(s *simulation) {
		callCounts := map[bool]int{}
		s.startClusterWithConfig(committee{validatorCount: 7, byzantineCount: 1}, func(_ *process, config *replica.Config) {
			startCall := config.Judge
			config.MemoryBytes = memoryBytes
			config.Judge = func(judged *justification.Case, done func(judge.Judgment, error)) {
				callCounts[judged.Bundle == nil]++
				startCall(judged, done)
			}
		})
		for _, isSlow := range []bool{true, false} {
			for _, n := range s.nodes {
				if n.judgeLatency = 0; isSlow {
					n.judgeLatency = 12 * time.Second
				}
			}
			clear(callCounts)
			s.startLoad(200, 4*time.Second)
			s.runFor(5 * time.Second)
			for _, n := range s.nodes {
				if hasSpool := n.getSpoolBytes() > 0; hasSpool != isSlow {
					s.failf("%v has %d bytes in its spool with judges of %v", n, n.getSpoolBytes(), n.judgeLatency)
				}
			}
			// Slow judges get the first bundles unpacked, and a burst can exceed that share beside fast ones.
			maxPercent := map[bool]int{true: 15, false: 2}[isSlow]
			if s.runUntilAnswered(); 100*callCounts[!isSlow] >= maxPercent*callCounts[isSlow] {
				s.failf("with slow judges %t, %d calls had a bundle and %d had none", isSlow, callCounts[false], callCounts[true])
			}
		}
	})
}
