package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/replica"
)

func TestReadOnlyClusterPassesTheReadBarrier(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		applyFault(s.nodes, func(n *node) {
			n.kill()
			n.editConfig = func(_ *process, config *replica.Config) { config.IsReadOnly = true }
		}, (*node).start)()
		s.runFor(5 * time.Second)
		result := errors.New("the read barrier has not ended")
		s.nodes[0].process.replica.RunReadBarrier(func(err error) { result = err })
		s.runUntil(commitDeadline, pollInterval, func() error { return result })
	})
}
