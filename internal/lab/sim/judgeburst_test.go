package sim

import (
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/replica"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Each judge must make 115 calls, 64 at a time, so no admission can decide the burst in less than two call durations.
func TestBurstAboveTheJudgesConcurrencyTakesTwoCalls(t *testing.T) {
	const concurrency, burstSize, judgeLatency, drainTime = 64, 115, 9 * time.Second, 5 * time.Second
	runOverloadScenario(t, committee{validatorCount: 4}, func(_ *process, config *replica.Config) {
		config.GetJudgeConcurrency = func(string) int { return concurrency }
	}, func(d *loadDriver) {
		applyFault(d.nodes, func(n *node) { n.judgeLatency = judgeLatency }, nil)
		d.offerLoad(4, 2*judgeLatency)
		startedAt := d.now
		var waits []func(time.Duration) pb.Outcome
		for range burstSize {
			waits = append(waits, d.submit(requestOptions{}).waitForOutcome)
		}
		for index, waitForOutcome := range waits {
			if outcome := waitForOutcome(startedAt + 3*judgeLatency + drainTime - d.now); outcome != pb.Outcome_OUTCOME_COMMITTED {
				t.Fatalf("proposal %d of the burst has outcome %v after %v", index, outcome, d.now-startedAt)
			}
		}
		if duration := d.now - startedAt; duration > 2*judgeLatency+time.Second {
			t.Errorf("the burst took %v, expected two calls of at most %v", duration, judgeLatency)
		}
	})
}
