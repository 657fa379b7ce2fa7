package sim

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
)

// The final checks require the expected outcome of each case, including the refusals that need confirmations.
func TestJudgeCallsHoldNoDecompressedBundleWhileMemoryIsScarce(t *testing.T) {
	const memoryBytes = 2 << 30
	runScenario(t, func(s *simulation) {
		freeBytes, callCounts := int64(0), map[bool]int{}
		s.startClusterWithConfig(committee{validatorCount: 7, byzantineCount: 1}, func(p *process, config *replica.Config) {
			startCall := config.Judge
			p.judgeLatency, config.MemoryBytes, config.GetFreeMemoryBytes = time.Second, memoryBytes, func() int64 { return freeBytes }
			config.Judge = func(judged *justification.Case, done func(judge.Judgment, error)) {
				callCounts[judged.Bundle == nil]++
				startCall(judged, done)
			}
		})
		for _, isScarce := range []bool{true, false} {
			if freeBytes = memoryBytes / 3; isScarce {
				freeBytes = memoryBytes / 8
			}
			s.runFor(3 * time.Second)
			clear(callCounts)
			s.startLoad(60, time.Second)
			s.runFor(2 * time.Second)
			if s.runUntilAnswered(); callCounts[isScarce] == 0 || callCounts[!isScarce] > 0 {
				s.failf("with %d free bytes, %d calls had a bundle and %d had none", freeBytes, callCounts[false], callCounts[true])
			}
		}
	})
}
