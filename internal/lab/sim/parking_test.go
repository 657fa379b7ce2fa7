package sim

import (
	"reflect"
	"testing"
	"time"
)

// countReconciledTasks returns the number of tasks that the voter's next reconciliation visits.
func (n *node) countReconciledTasks() int {
	return reflect.ValueOf(n.process.replica).Elem().FieldByName("voter").Elem().FieldByName("orderedTasks").Len()
}

func TestReconciliationSkipsProposalsThatAwaitJudges(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 16, byzantineCount: 1, hasPanels: true})
		s.trackFault(applyFault(s.nodes, func(n *node) { n.judgeLatency = 3 * time.Second }, func(n *node) { n.judgeLatency = 0 }))
		for range 20 {
			s.submit(requestOptions{})
		}
		s.runFor(time.Second)
		for _, n := range s.nodes {
			if count := n.countReconciledTasks(); count > 0 {
				s.failf("%v reconciles %d tasks while all judges are busy, expected 0", n, count)
			}
		}
	})
}
