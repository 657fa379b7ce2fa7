package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
)

func checkRate(result loadResult, minRate float64) error {
	if result.rate < minRate {
		return fmt.Errorf("%.0f decisions per second, expected at least %.0f", result.rate, minRate)
	}
	return nil
}

// These CPUs cannot store a full burst before it times out.
func TestOnsetOfAFloodKeepsTheGoodputOfVerySlowCPUs(t *testing.T) {
	const slowdown = 3
	const capacity = slowCPUCapacity / slowdown
	runOverloadScenario(t, committee{validatorCount: 4}, nil, func(d *loadDriver) {
		d.limitResources(resourceModel{cpuFactor: slowdown * slowCPUs.cpuFactor})
		normal := d.offerLoad(capacity*3/4, 15*time.Second)
		d.requireService(normal, capacity/2, 5*time.Second)
		d.requireService(d.offerLoad(4*capacity, 15*time.Second), minGoodput*normal.rate, 10*time.Second)
		d.requireService(d.offerLoad(4*capacity, 30*time.Second), minGoodput*capacity, 10*time.Second)
	})
}

func TestFloodAtMostDoublesTheLatencyOfAQuietClient(t *testing.T) {
	const interval = 100 * time.Millisecond
	runOverloadScenario(t, committee{validatorCount: 4, hasFloodingClient: true}, nil, func(d *loadDriver) {
		d.limitResources(slowCPUs)
		normal := d.offerLoad(10, 3*time.Second)
		for offset := time.Duration(0); offset < 5*time.Second; offset += interval {
			d.runAfter(offset, func() {
				applyFault(d.nodes, func(n *node) { n.submitFloodingProposals(slowCPUCapacity/8, 0, 10*longLifetimeMs) }, nil)
			})
		}
		var violation error
		if flooded := d.offerLoad(10, 8*time.Second); flooded.rate == 0 || flooded.maxLatency > 2*normal.maxLatency {
			violation = fmt.Errorf("%.0f decisions per second took up to %v, and %v before the flood", flooded.rate, flooded.maxLatency, normal.maxLatency)
		}
		knownbug.ExpectFailure(t, "P15", violation)
	})
}

func TestLineageOutageDuringSlowEvidenceKeepsTheGoodput(t *testing.T) {
	const rate = 150
	runOverloadScenario(t, committee{validatorCount: 16, byzantineCount: 1, hasPanels: true}, nil, func(d *loadDriver) {
		d.limitResources(resourceModel{cpuFactor: 20})
		d.offerLoad(rate, 2*time.Second)
		d.requireService(d.offerLoad(rate, 2*time.Second), minGoodput*rate, 5*time.Second)
		applyFault(d.listLineageOf(d.getLeader(d.getTerm()+2)), (*node).cutPower, nil)
		applyFault(d.listLineageOf(d.getLeader(d.getTerm()+3)), func(n *node) { n.resources.evidenceBytesPerSecond = 100_000 }, nil)
		d.offerLoad(rate, commitDeadline)
		// A third of the proposals are deletions, which wait for the lineage.
		knownbug.ExpectFailure(t, "P17", checkRate(d.offerLoad(rate, 4*time.Second), minGoodput*rate*2/3))
	})
}

func TestLineageWithAHangingModelIsWaived(t *testing.T) {
	const rate = 10
	runOverloadScenario(t, committee{validatorCount: 16, byzantineCount: 1}, func(_ *process, config *replica.Config) {
		config.GetJudgeConcurrency = func(string) int { return 8 }
	}, func(d *loadDriver) {
		d.requireService(d.offerLoad(rate, 5*time.Second), minGoodput*rate, time.Second)
		applyFault(d.listLineageOf(d.nodes[1]), func(n *node) { n.judgeLatency = time.Hour }, nil)
		d.offerLoad(rate, 20*time.Second)
		knownbug.ExpectFailure(t, "P22", checkRate(d.offerLoad(rate, 5*time.Second), rate/2))
	})
}

func TestUnchargedDrawBindsAValidatorThatMissedIt(t *testing.T) {
	runOrphanScenario(t, func(s *orphanScenario) {
		absent := s.getLeader(s.getTerm() + 8)
		absent.cutPower()
		s.orphanUnchargeableAttempt()
		absent.start()
		s.runFor(4 * time.Second)
		earlierCount := countJudgeCalls([]*node{absent})
		s.exhaustAttempts()
		var violation error
		if count, limit := countJudgeCalls([]*node{absent})-earlierCount, s.log.Parameters.GetMaxAttemptsPerChange(); count >= uint64(limit) {
			violation = fmt.Errorf("%v judged %d attempts after the orphaned one, expected %d", absent, count, limit-1)
		}
		knownbug.ExpectFailure(t, "P4", violation)
	})
}
