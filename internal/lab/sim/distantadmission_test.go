package sim

import (
	"math"
	"testing"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// The smallest window carries far less than rate at this distance, so a window that the false credits kept from growing would refuse.
func TestDistantClusterWithFalseCreditsRefusesNothingBeforeOrAfterABurst(t *testing.T) {
	const rate, burstRate = 200, 25_000
	runOverloadScenario(t, committee{validatorCount: 7, byzantineCount: 1}, nil, func(d *loadDriver) {
		d.network.baseLatency = 40 * time.Millisecond
		liar := d.getLeader(d.getTerm() + 3)
		d.forgeCredits(&pb.Credit{StorageDelayMs: 1, JudgeTimeMs: math.MaxUint32, Overloaded: true}, liar)
		requireNoRefusal := func() loadResult {
			result := d.offerLoad(rate, 2*time.Second)
			if result.refusedCount > 0 {
				d.failf("%d submissions were refused, expected 0", result.refusedCount)
			}
			return result
		}
		normal := requireNoRefusal()
		if d.offerLoad(burstRate, 200*time.Millisecond).refusedCount == 0 {
			d.failf("the burst caused no refusal, expected an overload")
		}
		d.offerLoad(rate, 8*time.Second)
		d.requireService(requireNoRefusal(), minGoodput*rate, 2*normal.maxLatency)
	})
}
