package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// On an idle chain, a broadcast certificate finalizes the snapshot's block long before the next vote.
// The evidence after the backup has only one shard left, so the run omits the final check of all evidence.
func TestBackupsCatchUpFromOneSurvivorThatCrashedAfterASnapshot(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.createGrowingCluster(committee{validatorCount: 4}, 0)
		s.startWithLocalWatermarks(nil)
		s.checkHistoryIsComplete()
		s.runFor(3 * time.Second)
		backups := map[*node]*vfs.MemFS{}
		for _, n := range s.nodes[1:] {
			backups[n] = n.disk.cloneDurableState()
		}
		s.operator.changeMembership(s.nodes[:1], nil)
		s.runUntilChanged()
		s.runFor(5 * time.Second)
		s.runUntil(time.Minute, time.Millisecond, func() error {
			if s.nodes[0].process.replica.GetStatus().GetHeight()%snapshotIntervalBlocks != 0 {
				return errors.New("node 0 has not finalized the block of a snapshot")
			}
			return nil
		})
		s.runFor(300 * time.Millisecond)
		applyFault(s.nodes, (*node).kill, nil)
		for _, n := range s.nodes[1:] {
			n.replaceDisk(backups[n])
		}
		applyFault(s.nodes, (*node).start, nil)
		s.runFor(20 * time.Second)
		s.checkCommitResumes()
	})
}
