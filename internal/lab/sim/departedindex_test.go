package sim

import (
	"testing"
	"time"
)

func TestDepartedValidatorRebuildsItsIndex(t *testing.T) {
	runScenario(t, func(s *simulation) {
		spares := s.startGrowingCluster(committee{validatorCount: 4}, 1)
		departed, decided := s.nodes[0], s.decideLeak()
		for range 3 {
			departed.runUntilSnapshot()
		}
		s.operator.changeMembership(spares, s.nodes[:1])
		s.runUntilHandedOver()
		departed.stop()
		requireNoError(departed.disk.files.RemoveAll(departed.disk.files.PathJoin(dataDirectory, "index")))
		departed.start()
		if !departed.standby.store.IsReindexing() {
			s.failf("%v has not lost its index", departed)
		}
		s.runFor(5 * time.Second)
		decided.checkServed("after the loss of the index", s.nodes[:1], true)
	})
}
