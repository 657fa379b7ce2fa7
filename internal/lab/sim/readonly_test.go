package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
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

func TestReadOnlyValidatorReportsNoConversionOfNewRationales(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		s.runFor(time.Second)
		s.nodes[0].restartWithConfig(func(_ *process, config *replica.Config) { config.IsReadOnly = true })
		if s.runFor(time.Second); s.nodes[0].process.replica.AwaitsRationaleConversion(0) {
			s.failf("the rationales of entry 0 await a conversion, although no earlier release has run")
		}
	})
}

func TestReadOnlyValidatorCutOffFromARunningClusterFailsTheReadBarrier(t *testing.T) {
	t.Parallel()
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

func TestReadOnlyClusterServesAnEpochWithoutABlock(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		spares := s.startClusterWithRationales(4, 1)
		members := s.nodes[1:4]
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			return message.GetConsensus().GetProposal().GetBlock().GetHeader().GetEpoch() > genesis.Epoch
		}
		entryCount := uint64(len(s.checker.entries))
		s.operator.changeMembership(spares, s.nodes[:1])
		s.runFor(10 * time.Second)
		spares[0].kill()
		applyFault(members, func(n *node) {
			n.kill()
			n.editConfig = func(_ *process, config *replica.Config) {
				if config.IsReadOnly = true; config.Log.GetEpoch() == genesis.Epoch {
					s.failf("a validator has not entered the next epoch")
				}
			}
		}, (*node).start)()
		s.runFor(5 * time.Second)
		for _, n := range members {
			if logSize := n.process.replica.GetView().GetLogSize(); logSize <= entryCount {
				s.failf("the view has %d entries, expected more than %d", logSize, entryCount)
			}
		}
	})
}
