package sim

import (
	"reflect"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func (n *node) getSpool() reflect.Value {
	return reflect.ValueOf(n.process.replica).Elem().FieldByName("evidence").Elem().FieldByName("spool").Elem()
}

func (n *node) getSpoolBytes() uint64 { return n.getSpool().FieldByName("fileBytes").Uint() }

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

// V6-191. Without a limit on the calls, the checks of the verdicts read the spool. With one, the queued calls do too.
func TestUnreadableSpoolsChangeNoOutcome(t *testing.T) {
	runScenario(t, func(s *simulation) {
		concurrency := 0
		s.startClusterWithConfig(committee{validatorCount: 4}, func(p *process, config *replica.Config) {
			p.judgeLatency, p.disk.hasUnreadableSpool, config.MemoryBytes = 6*time.Second, true, 2<<20
			config.GetJudgeConcurrency = func(string) int { return concurrency }
		})
		for _, concurrency = range []int{0, 80} {
			firstIndex := len(s.requests)
			for range 80 {
				s.submit(requestOptions{})
				s.submit(requestOptions{Options: workload.Options{Kind: workload.Harmful}})
				s.runFor(50 * time.Millisecond)
			}
			s.runFor(25 * time.Second) // The deadline is 30 s.
			for index, r := range s.requests[firstIndex:] {
				r.checkOutcome([]pb.Outcome{pb.Outcome_OUTCOME_COMMITTED, pb.Outcome_OUTCOME_REFUSED}[index%2],
					pb.EscalationReason_ESCALATION_REASON_UNSPECIFIED)
			}
		}
		for _, n := range s.nodes {
			if count := n.getSpool().FieldByName("unreadableCount").Int(); count < 10 {
				s.failf("%d bundles were unreadable in the spool of %v, expected at least 10", count, n)
			}
		}
	})
}
