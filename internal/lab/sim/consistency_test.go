package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Three of four validators are rolled back with all their files. The fourth returns when they serve it only a snapshot.
func TestHolderOfTheFirstHistoryInstallsNoSnapshotOfTheSecond(t *testing.T) {
	t.Parallel()
	const lostCount = 2
	for _, second := range []struct{ entryCount, epochCount int }{{lostCount - 1, 1}, {lostCount, 1}, {lostCount + 3, 1}, {lostCount, 2}} {
		t.Run(fmt.Sprintf("%d entries in %d epochs", second.entryCount, second.epochCount), func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				members := committee{validatorCount: 4}
				if second.epochCount > 1 {
					members.snapshotInterval = 512 // The holder's stored snapshot must precede the lost entries.
				}
				s.createGrowingCluster(members, 0)
				s.startUntilCommit()
				s.checkCommitResumes()
				holder, restored, backups, safetyBackups := s.nodes[3], s.nodes[:3], cloneDisks(s.nodes), map[*node]safetyDisk{}
				for _, n := range restored {
					safetyBackups[n] = n.safetyDisk.cloneDurableState()
				}
				for range lostCount {
					s.submit(requestOptions{})
					s.runUntilAnswered()
				}
				s.runFor(time.Second)
				holder.kill()
				for _, n := range restored {
					n.replaceDisk(backups[n])
					n.replaceSafetyDisk(safetyBackups[n])
					n.eraseBucket()
				}
				for _, n := range s.nodes {
					n.isByzantine = true // The checker would end the run at the second history.
				}
				applyFault(restored, (*node).start, nil)
				for range second.entryCount {
					s.submit(requestOptions{})
				}
				if second.epochCount > 1 {
					s.runFor(5 * time.Second)
					s.operator.changeMembership(s.nodes[:1], nil)
				}
				if s.runFor(time.Minute); restored[0].process.epoch.GetEpoch() != uint64(second.epochCount) {
					s.failf("the second history is in epoch %d, expected %d", restored[0].process.epoch.GetEpoch(), second.epochCount)
				}

				failure := errors.New("the holder has not stopped")
				holder.editConfig = func(_ *process, config *replica.Config) { config.Fail = func(err error) { failure = err } }
				if holder.start(); second.epochCount > 1 { // pollEpochs asks no node with isByzantine.
					holder.process.enterEpoch(restored[0].process.epoch)
				}
				holder.dropReceived(func(message *pb.PeerMessage) bool { return message.GetConsensus().GetBlockResponse() != nil })
				if s.runFor(commitDeadline); !errors.Is(failure, consensus.ErrForked) || !strings.Contains(failure.Error(), "the snapshot at height") {
					s.failf("error is %q, expected the refusal of the snapshot", failure)
				}
			})
		})
	}
}
