package sim

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestSilentValidatorDoesNotBlockReinstalledValidators(t *testing.T) {
	for _, validatorCount := range []int{7, 16} {
		t.Run(fmt.Sprint(validatorCount), func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.createCluster(committee{validatorCount: validatorCount, byzantineCount: 1})
				watermarks := s.startWithLocalWatermarks(nil)
				s.checkHistoryIsComplete()
				s.nodes[validatorCount-1].kill()
				for _, n := range s.nodes[:s.log.Committee.GetFaultTolerance()] {
					watermarks.reinstall(n, vfs.NewCrashableMem())
				}
				s.runUntil(commitDeadline, pollInterval, s.nodes[0].process.replica.GetIngress().CheckCapacity)
			})
		})
	}
}

func TestCorruptLocalWatermarkNeedsMoreThanTRecoveredPeers(t *testing.T) {
	for _, members := range []committee{{validatorCount: 4}, {validatorCount: 7, byzantineCount: 1}} {
		t.Run(fmt.Sprint(members.validatorCount), func(t *testing.T) {
			runScenario(t, func(s *simulation) {
				s.createCluster(members)
				watermarks, damaged := s.startWithLocalWatermarks(nil), s.nodes[0]
				applyFault(s.nodes[:s.log.Committee.GetFaultTolerance()+1], (*node).kill, nil)
				bucket := watermarks.openBucket(damaged)
				keys := require.Value(bucket.List(require.Value(bucket.List(""))[0]))
				requireNoError(bucket.Put(keys[0], []byte("bad checksum")))
				damaged.start()
				s.runUntil(commitDeadline, pollInterval, damaged.process.replica.GetIngress().CheckCapacity)
			})
		})
	}
}
