package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// The last burst of the fault table's row judge-overload can be 1.8 times the judges' concurrency, and the row waits for 5 s plus one call.
func TestBurstAboveTheJudgesConcurrencyIsDecidedWithinTheDrainTime(t *testing.T) {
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
		var violation error
		if duration := d.now - startedAt; duration > judgeLatency+drainTime {
			violation = fmt.Errorf("the burst took %v, expected at most %v", duration, judgeLatency+drainTime)
		}
		knownbug.ExpectFailure(t, "P15", violation, "the burst took")
	})
}
