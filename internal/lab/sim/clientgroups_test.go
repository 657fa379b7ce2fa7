package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// setClientGroup returns once every validator applies the group.
func (s *simulation) setClientGroup(group *pb.ClientGroup) {
	operation := &pb.Operation{Body: &pb.Operation_SetClientGroup{SetClientGroup: group}}
	s.operator.submitChange(require.Value(s.operator.state.DraftChange("simulation", operation)))
	s.runUntil(commitDeadline, pollInterval, func() error {
		for _, n := range s.nodes {
			if len(n.process.replica.GetStatus().GetClientGroups()) == 0 {
				return errors.New("a validator lacks the group")
			}
		}
		return nil
	})
}

// startFlood offers about perSecond proposals of the flooding client to all ingresses for duration.
func (s *simulation) startFlood(perSecond int, duration time.Duration) {
	const interval = 100 * time.Millisecond
	for offset := time.Duration(0); offset < duration; offset += interval {
		s.runAfter(offset, func() {
			for _, n := range s.nodes {
				n.submitFloodingProposals(perSecond/int(time.Second/interval)/len(s.nodes), 0, 10*longLifetimeMs)
			}
		})
	}
}

func TestFloodAtMostDoublesTheLatencyOfAPriorityGroup(t *testing.T) {
	runOverloadScenario(t, committee{validatorCount: 4, hasFloodingClient: true}, nil, func(d *loadDriver) {
		d.setClientGroup(
			&pb.ClientGroup{Name: "incident", Clients: []string{genesistest.ClientName}, Weight: 1, Priority: 1},
		)
		d.limitResources(slowCPUs)
		normal, logSize := d.offerLoad(10, 3*time.Second), d.nodes[0].process.store.GetLogSize()
		d.startFlood(5*slowCPUCapacity, 8*time.Second)
		flooded := d.offerLoad(10, 8*time.Second)
		if d.requireService(flooded, 9, 2*normal.maxLatency); flooded.refusedCount > 0 {
			d.failf("%d requests of the priority group were refused, expected 0", flooded.refusedCount)
		}
		rate := (d.nodes[0].process.store.GetLogSize() - logSize) / 8
		if t.Logf("the cluster has decided %d/s", rate); rate < slowCPUCapacity/2 {
			d.failf("the cluster has decided %d/s, expected at least half of %d", rate, slowCPUCapacity)
		}
	})
}

func TestRateLimitOfAGroupHoldsAcrossIngresses(t *testing.T) {
	const maxRate = 20
	runOverloadScenario(t, committee{validatorCount: 4}, nil, func(d *loadDriver) {
		d.setClientGroup(
			&pb.ClientGroup{Name: "batch", Clients: []string{genesistest.ClientName}, Weight: 1, MaxRate: maxRate},
		)
		d.offerLoad(5*maxRate, 5*time.Second)
		if rate := d.offerLoad(5*maxRate, 8*time.Second).rate; rate < 0.9*maxRate || rate > 1.1*maxRate {
			d.failf("%.1f proposals per second were decided, expected %d", rate, maxRate)
		}
		usage := d.nodes[0].process.replica.GetStatus().GetClientGroups()[0]
		if usage.GetRate() < 0.75*maxRate || usage.GetRate() > 1.25*maxRate || usage.GetRefusalRate() < maxRate/2 {
			d.failf("the status is {%v}, expected the rate %d and as many refusals", usage, maxRate)
		}
	})
}
