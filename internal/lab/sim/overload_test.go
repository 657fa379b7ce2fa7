package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/server/load"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// loadResult describes the decisions that arrived during one call of offerLoad.
type loadResult struct {
	rate                      float64
	medianLatency, maxLatency time.Duration
	refusedCount, pullCount   int
}

// loadDriver offers requests to random ingresses. Like the API, it refuses one before its evidence is read, and then drops it.
type loadDriver struct {
	*simulation
	test        *testing.T
	submittedAt map[*request]time.Duration
	pullCount   int
}

func (s *simulation) newLoadDriver(t *testing.T) *loadDriver {
	d := &loadDriver{simulation: s, test: t, submittedAt: map[*request]time.Duration{}}
	s.network.dropsMessage = func(message *pb.PeerMessage) bool {
		if message.GetEvidence().GetPullRequest() != nil {
			d.pullCount++
		}
		return false
	}
	return d
}

func (d *loadDriver) offerLoad(perSecond int, duration time.Duration) (result loadResult) {
	startedAt, firstPullCount := d.now, d.pullCount
	for ; d.now < startedAt+duration; d.runFor(time.Second / time.Duration(perSecond)) {
		if n := drawElement(d.simulation, d.nodes); n.process == nil || n.process.replica.GetIngress().CheckSubmission(genesistest.ClientName, 0, load.NoTimeout) != nil {
			result.refusedCount++
		} else {
			d.submittedAt[d.submit(requestOptions{ingress: n, hedgeDelay: time.Minute})] = d.now
		}
	}
	latencies := append([]time.Duration{0}, d.collectLatencies()...)
	result.rate, result.pullCount = float64(len(latencies)-1)/duration.Seconds(), d.pullCount-firstPullCount
	result.medianLatency, result.maxLatency = latencies[len(latencies)/2], latencies[len(latencies)-1]
	d.test.Logf("%d/s for %v: %.0f/s decided, latency %v, at most %v, %d refused, %d pulls, %d waiting",
		perSecond, duration, result.rate, result.medianLatency, result.maxLatency, result.refusedCount, result.pullCount, len(d.submittedAt))
	return result
}

// collectLatencies requires that the requests decided since its last call are committed, and returns their sorted latencies.
func (d *loadDriver) collectLatencies() (latencies []time.Duration) {
	for r, submittedAt := range d.submittedAt {
		if r.receipt != nil {
			r.checkOutcome(pb.Outcome_OUTCOME_COMMITTED, pb.EscalationReason_ESCALATION_REASON_UNSPECIFIED)
			latencies = append(latencies, r.decidedAt-submittedAt)
			delete(d.submittedAt, r)
		}
	}
	slices.Sort(latencies)
	return latencies
}

func (d *loadDriver) requireService(result loadResult, minRate float64, maxLatency time.Duration) {
	if result.rate < minRate || result.maxLatency > maxLatency {
		d.failf("%.0f decisions per second took up to %v, expected at least %.0f within %v", result.rate, result.maxLatency, minRate, maxLatency)
	}
}

// runOverloadScenario has slow links, because fewer rounds are cheaper to simulate.
func runOverloadScenario(t *testing.T, members committee, editConfig func(*process, *replica.Config), script func(*loadDriver)) {
	runWithoutHeal(t, func(s *simulation) {
		s.network.baseLatency = 20 * time.Millisecond
		s.createCluster(members)
		applyFault(s.nodes, func(n *node) { n.editConfig = editConfig }, nil)
		s.startNodes()
		s.checkCommitResumes()
		script(s.newLoadDriver(t))
	})
}

// Four validators with slowCPUs decide about slowCPUCapacity requests per second.
var slowCPUs = resourceModel{cpuFactor: 40}

const slowCPUCapacity = 110

// minGoodput is the share of its capacity that an overloaded cluster must decide.
const minGoodput = 0.9

func TestGradualOverloadDoesNotGrowTheQueue(t *testing.T) {
	runOverloadScenario(t, committee{validatorCount: 4}, nil, func(d *loadDriver) {
		d.limitResources(slowCPUs)
		d.offerLoad(slowCPUCapacity*5/4, 6*time.Second)
		d.requireService(d.offerLoad(slowCPUCapacity*5/4, 14*time.Second), minGoodput*slowCPUCapacity, 5*time.Second)
	})
}

func TestFloodKeepsTheGoodputAndEndsWithoutBacklog(t *testing.T) {
	runOverloadScenario(t, committee{validatorCount: 4}, nil, func(d *loadDriver) {
		d.limitResources(slowCPUs)
		normal := d.offerLoad(slowCPUCapacity/2, 3*time.Second)
		d.offerLoad(5*slowCPUCapacity, 10*time.Second) // The allowance for bursts is 7 s of work for these CPUs.
		d.requireService(d.offerLoad(5*slowCPUCapacity, 10*time.Second), minGoodput*slowCPUCapacity, 4*time.Second)
		d.offerLoad(slowCPUCapacity/2, 5*time.Second)
		d.requireService(d.offerLoad(slowCPUCapacity/2, 3*time.Second), normal.rate, 2*normal.maxLatency)
	})
}

// measurePushBytes returns the mean size of the pushes that one validator of a healthy cluster receives per request.
func measurePushBytes(members committee) int {
	const requestCount = 300
	s, byteCount := newSimulation(0), 0
	s.startCluster(members)
	s.network.dropsMessage = func(message *pb.PeerMessage) bool {
		if message.GetEvidence().GetPushBatch() != nil {
			byteCount += proto.Size(message)
		}
		return false
	}
	for range requestCount {
		s.submit(requestOptions{})
	}
	s.runUntilAnswered()
	return byteCount / requestCount / members.validatorCount
}

func TestFloodOnFullLinksCausesNoPullStorm(t *testing.T) {
	const capacity = 100
	runOverloadScenario(t, committee{validatorCount: 4}, nil, func(d *loadDriver) {
		bytesPerSecond := capacity * measurePushBytes(d.committee)
		t.Logf("each link carries %d bytes per second", bytesPerSecond)
		applyFault(d.nodes, func(n *node) { n.resources.evidenceBytesPerSecond = bytesPerSecond }, nil)
		d.requireService(d.offerLoad(5*capacity, 15*time.Second), minGoodput*capacity, 10*time.Second)
	})
}

// TestBacklogAfterAnOutageDrainsAtFullRate offers the backlog of the waiting clients at five times the capacity.
func TestBacklogAfterAnOutageDrainsAtFullRate(t *testing.T) {
	t.Parallel()
	for name, runOutage := range map[string]func(*loadDriver){
		"partition": func(d *loadDriver) {
			defer d.partition(d.nodes[:2])()
			d.offerLoad(slowCPUCapacity/2, 20*time.Second)
		},
		"power loss during an overload": func(d *loadDriver) {
			d.offerLoad(slowCPUCapacity*3/2, 6*time.Second)
			defer applyFault(d.nodes, (*node).cutPower, (*node).start)()
			d.runFor(5 * time.Second)
			for _, r := range d.requests { // Their connections are lost.
				if r.receipt == nil {
					r.sendAttempt()
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOverloadScenario(t, committee{validatorCount: 4}, nil, func(d *loadDriver) {
				d.limitResources(slowCPUs)
				d.offerLoad(slowCPUCapacity/2, 3*time.Second)
				runOutage(d)
				d.collectLatencies()
				d.requireService(d.offerLoad(5*slowCPUCapacity, 3*time.Second), 1, time.Minute)
				d.requireService(d.offerLoad(5*slowCPUCapacity, 8*time.Second), 0.8*slowCPUCapacity, time.Minute) // Lost pushes and shards take the rest.
			})
		})
	}
}

func TestHealthyBurstsAreNotRefused(t *testing.T) {
	const burstSize = 300
	runOverloadScenario(t, committee{validatorCount: 4}, nil, func(d *loadDriver) {
		d.limitResources(resourceModel{cpuFactor: 10})
		for range 4 {
			if count := d.offerLoad(100*burstSize, 10*time.Millisecond).refusedCount + d.offerLoad(50, 1500*time.Millisecond).refusedCount; count > 0 {
				d.failf("%d requests were refused, expected 0", count)
			}
		}
	})
}

// In starvedCommittee, each lineage has three members and the minimum 1.
var starvedCommittee = committee{validatorCount: 12, byzantineCount: 1, lineageCount: 4}

func TestAdmissionFollowsALineageWithSlowLinks(t *testing.T) {
	const capacity = 11
	runOverloadScenario(t, starvedCommittee, nil, func(d *loadDriver) {
		applyFault(d.listLineageOf(d.nodes[1]), func(n *node) { n.resources.evidenceBytesPerSecond = 30_000 }, nil)
		d.offerLoad(5*capacity, 30*time.Second)
		d.requireService(d.offerLoad(5*capacity, 15*time.Second), minGoodput*capacity, 10*time.Second)
		d.requireAllCommitted(10 * time.Second)
	})
}

func TestLiarsCannotHideTheOverloadOfTheirLineage(t *testing.T) {
	const capacity = 5
	runOverloadScenario(t, committee{validatorCount: 16, byzantineCount: 2, lineageCount: 4}, func(p *process, config *replica.Config) {
		switch p.index {
		case 1, 13: // They report free slots, and never vote.
			config.Judge = func(*justification.Case, func(judge.Judgment, error)) {}
		case 5, 9:
			p.judgeLatency, config.GetJudgeConcurrency = 500*time.Millisecond, func(string) int { return 2 }
		}
	}, func(d *loadDriver) {
		d.offerLoad(5*capacity, 35*time.Second)
		d.requireService(d.offerLoad(5*capacity, 10*time.Second), minGoodput*capacity, 10*time.Second)
	})
}

// The lineage's minimum is 2 of 3, so a commit needs the slow member unless the liar votes.
func TestLiarAndASlowMemberOfItsLineageDoNotThrottleTheCluster(t *testing.T) {
	runOverloadScenario(t, starvedCommittee, func(p *process, config *replica.Config) {
		switch p.index {
		case 1:
			config.GetFreeMemoryBytes = func() int64 { return 0 }
		case 5:
			p.judgeLatency, config.GetJudgeConcurrency = 5*time.Second, func(string) int { return 2 }
		}
	}, func(d *loadDriver) {
		var violation error
		if count := d.offerLoad(100, 4*time.Second).refusedCount; count > 0 {
			violation = fmt.Errorf("%d requests were refused, expected 0", count)
		}
		knownbug.ExpectFailure(t, "V5-172", violation, "requests were refused")
	})
}

// The rejection budget is 6 of 8, so the other two members of the lineage reach its minimum.
func TestLiarsAndASlowMemberOfTheirLineageDoNotThrottleTheCluster(t *testing.T) {
	runOverloadScenario(t, committee{validatorCount: 64, byzantineCount: 5, hasPanels: true}, func(p *process, config *replica.Config) {
		switch p.index {
		case 1, 9, 17, 25, 33:
			config.GetFreeMemoryBytes = func() int64 { return 0 }
		case 41:
			p.judgeLatency, config.GetJudgeConcurrency = 5*time.Second, func(string) int { return 2 }
		}
	}, func(d *loadDriver) {
		if count := d.offerLoad(100, 4*time.Second).refusedCount; count > 0 {
			d.failf("%d requests were refused, expected 0", count)
		}
	})
}

// The capacity falls after the admission, so no window can prevent a wait beyond the decision deadline of 30 s.
func TestBacklogOfAdmittedProposalsDoesNotEscalate(t *testing.T) {
	t.Parallel()
	for name, starveNode := range map[string]func(*node){
		"slow links":  func(n *node) { n.resources.evidenceBytesPerSecond = 4000 },
		"slow judges": func(n *node) { n.judgeLatency = 2 * time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			runOverloadScenario(t, starvedCommittee, func(_ *process, config *replica.Config) {
				config.GetJudgeConcurrency = func(string) int { return 2 }
			}, func(d *loadDriver) {
				d.offerLoad(10, 2*time.Second)
				applyFault(d.listLineageOf(d.nodes[1]), starveNode, nil)
				d.offerLoad(1000, 100*time.Millisecond)
				d.requireAllCommitted(200 * time.Second)
				if longest := slices.Max(d.collectLatencies()); longest < 35*time.Second {
					d.failf("the longest wait is %v, expected one beyond the deadline", longest)
				}
			})
		})
	}
}
