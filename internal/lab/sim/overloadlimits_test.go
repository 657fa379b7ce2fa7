package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/operator/domains"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
)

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
		if flooded := d.offerLoad(10, 8*time.Second); flooded.rate == 0 {
			d.failf("the quiet client got no decision during the flood")
		} else if flooded.maxLatency > 2*normal.maxLatency {
			violation = fmt.Errorf("%.0f decisions per second took up to %v, and %v before the flood", flooded.rate, flooded.maxLatency, normal.maxLatency)
		}
		knownbug.ExpectFailure(t, "P15", violation, "before the flood")
	})
}

func TestLineageOutageDuringSlowEvidenceKeepsTheGoodput(t *testing.T) {
	const rate, linkBytesPerSecond = 150, 100_000
	runOverloadScenario(t, committee{validatorCount: 16, byzantineCount: 1, hasPanels: true}, nil, func(d *loadDriver) {
		d.limitResources(resourceModel{cpuFactor: 20})
		d.offerLoad(rate, 2*time.Second)
		d.requireService(d.offerLoad(rate, 2*time.Second), minGoodput*rate, 5*time.Second)
		d.waiveLineageOf(d.getLeader(d.getTerm()+2), domains.Access, domains.Firewall)
		applyFault(d.listLineageOf(d.getLeader(d.getTerm()+2)), (*node).cutPower, nil)
		applyFault(d.listLineageOf(d.getLeader(d.getTerm()+3)), func(n *node) { n.resources.evidenceBytesPerSecond = linkBytesPerSecond }, nil)
		d.offerLoad(rate, commitDeadline)
		// A third of the proposals are deletions, which wait for the lineage.
		var violation error
		if result, minRate := d.offerLoad(rate, 4*time.Second), minGoodput*rate*2/3; result.rate < minRate {
			violation = fmt.Errorf("%.0f decisions per second, expected at least %.0f", result.rate, minRate)
		}
		// That rate also needs smaller pushes to the slow lineage, whose links carry less. Admission must at least use most of them.
		capacity := float64(linkBytesPerSecond / measurePushBytes(d.committee))
		t.Logf("the links carry %.0f proposals per second", capacity)
		settled := d.offerLoad(rate, 12*time.Second)
		d.requireService(settled, 0.8*capacity*2/3, 30*time.Second)
		t.Run("use of the links", func(t *testing.T) {
			var violation error
			if settled.rate < 0.8*capacity {
				violation = fmt.Errorf("%.0f decisions per second, expected at least %.0f", settled.rate, 0.8*capacity)
			}
			knownbug.ExpectFailure(t, "V5-172", violation, "decisions per second, expected at least")
		})
		knownbug.ExpectFailure(t, "P17", violation, "decisions per second, expected at least")
	})
}

// measureSlowEvidenceBesideAWaiver returns the settled service, and the rate that uses most of the slow links.
// Calibration gives 16 validators no panels, and this waiver covers every domain.
func (d *loadDriver) measureSlowEvidenceBesideAWaiver() (settled loadResult, minRate float64) {
	const rate, linkBytesPerSecond = 150, 100_000
	d.limitResources(resourceModel{cpuFactor: 20})
	d.offerLoad(rate, 2*time.Second)
	d.requireService(d.offerLoad(rate, 2*time.Second), minGoodput*rate, 5*time.Second)
	d.waiveLineageOf(d.getLeader(d.getTerm() + 2))
	applyFault(d.listLineageOf(d.getLeader(d.getTerm()+2)), (*node).cutPower, nil)
	applyFault(d.listLineageOf(d.getLeader(d.getTerm()+3)), func(n *node) { n.resources.evidenceBytesPerSecond = linkBytesPerSecond }, nil)
	d.offerLoad(rate, commitDeadline)
	d.offerLoad(rate, 4*time.Second)
	return d.offerLoad(rate, 12*time.Second), 0.8 * float64(linkBytesPerSecond/measurePushBytes(d.committee))
}

func TestSlowEvidenceBesideAWaivedLineageUsesMostOfTheLinks(t *testing.T) {
	runOverloadScenario(t, committee{validatorCount: 16, byzantineCount: 1}, nil, func(d *loadDriver) {
		settled, minRate := d.measureSlowEvidenceBesideAWaiver()
		d.requireService(settled, minRate, 30*time.Second)
	})
}

// Until it answers, a slow model looks like one that hangs.
func TestLineageWithAHangingModelStopsCommitsUntilOperatorsWaiveIt(t *testing.T) {
	const rate = 10
	runOverloadScenario(t, committee{validatorCount: 16, byzantineCount: 1}, func(_ *process, config *replica.Config) {
		config.GetJudgeConcurrency = func(string) int { return 8 }
	}, func(d *loadDriver) {
		d.requireService(d.offerLoad(rate, 5*time.Second), minGoodput*rate, time.Second)
		applyFault(d.listLineageOf(d.nodes[1]), func(n *node) { n.judgeLatency = time.Hour }, nil)
		d.offerLoad(rate, 20*time.Second)
		if blocked := d.offerLoad(rate, 5*time.Second); blocked.rate > 0 || blocked.refusedCount == 0 {
			d.failf("%.1f proposals per second were decided and %d refused, expected only refusals while all wait for the lineage's minimum", blocked.rate, blocked.refusedCount)
		}
		d.waiveLineageOf(d.nodes[1])
		d.offerLoad(rate, 5*time.Second)
		d.requireService(d.offerLoad(rate, 5*time.Second), minGoodput*rate, time.Second)
	})
}
