package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/ingress"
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

func TestReadOnlyValidatorCutOffFromARunningClusterFailsTheReadBarrier(t *testing.T) {
	for _, initialReadOnlyCount := range []int{1, 4} {
		t.Run(fmt.Sprint(initialReadOnlyCount), func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 4})
				restartNodes := func(nodes []*node, isReadOnly bool) {
					applyFault(nodes, func(n *node) {
						n.kill()
						n.editConfig = func(_ *process, config *replica.Config) { config.IsReadOnly = isReadOnly }
					}, (*node).start)()
					s.runFor(5 * time.Second)
				}
				restartNodes(s.nodes[:initialReadOnlyCount], true)
				s.partition(s.nodes[:1])
				restartNodes(s.nodes[1:], false)
				s.checkCommitResumes()
				result := errors.New("the read barrier has not ended")
				s.nodes[0].process.replica.RunReadBarrier(func(err error) { result = err })
				if s.runFor(commitDeadline); !errors.Is(result, ingress.ErrUnavailable) {
					s.failf("the result of the read barrier is %v, expected ErrUnavailable", result)
				}
			})
		})
	}
}
