package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// runUntilSnapshot returns once the node has finalized the block of the next snapshot.
func (n *node) runUntilSnapshot() {
	expectedHeight := (n.process.replica.GetStatus().GetHeight()/snapshotIntervalBlocks + 1) * snapshotIntervalBlocks
	n.runUntil(time.Minute, time.Millisecond, func() error {
		if height := n.process.replica.GetStatus().GetHeight(); height < expectedHeight {
			return fmt.Errorf("%v has height %d, expected %d", n, height, expectedHeight)
		}
		return nil
	})
}

// The evidence after the backup has only one shard left, so the run omits the final check of all evidence.
func TestBackupsCatchUpFromOneSurvivorThatCrashedAfterASnapshot(t *testing.T) {
	t.Parallel()
	for name, takeSnapshot := range map[string]func(s *simulation, survivor *node){
		// On an idle chain, a broadcast certificate finalizes the snapshot's block long before the next vote.
		"certified without a later vote": func(_ *simulation, survivor *node) { survivor.runUntilSnapshot() },
		"before round 3": func(s *simulation, survivor *node) {
			survivor.runUntilSnapshot()
			s.runFor(snapshotIntervalBlocks / 2 * time.Second) // The last certified checkpoint stays within maxCatchUpLag.
			s.network.dropsMessage = func(message *pb.PeerMessage) bool {
				return message.GetConsensus().GetProposal().GetBlock().GetHeader().GetRound() >= 3
			}
			survivor.runUntilSnapshot()
		},
		"before the epoch proof": func(s *simulation, _ *node) {
			hasEpochEnded := false
			s.network.dropsMessage = func(message *pb.PeerMessage) bool {
				checkpoint := message.GetConsensus().GetProposal().GetBlock().GetHeader().GetCheckpoint()
				hasEpochEnded = hasEpochEnded || checkpoint.GetEpochEnd() != nil
				return hasEpochEnded && message.GetConsensus().GetVote() != nil
			}
			s.operator.changeMembership(s.nodes[:1], nil)
			s.runUntil(time.Minute, time.Millisecond, func() error {
				if !hasEpochEnded {
					return errors.New("no proposal has a checkpoint with epoch_end")
				}
				return nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.createGrowingCluster(committee{validatorCount: 4}, 0)
				s.startUntilCommit()
				s.checkHistoryIsComplete()
				s.runFor(3 * time.Second)
				backups := map[*node]*vfs.MemFS{}
				for _, n := range s.nodes[1:] {
					backups[n] = n.disk.cloneDurableState()
				}
				s.operator.changeMembership(s.nodes[:1], nil)
				s.runUntilChanged()
				s.runFor(5 * time.Second)
				takeSnapshot(s, s.nodes[0])
				s.runFor(300 * time.Millisecond)
				applyFault(s.nodes, (*node).kill, nil)
				for _, n := range s.nodes[1:] {
					n.replaceDisk(backups[n])
				}
				s.network.dropsMessage = nil
				applyFault(s.nodes, (*node).start, nil)
				s.runFor(20 * time.Second)
				s.checkCommitResumes()
			})
		})
	}
}
