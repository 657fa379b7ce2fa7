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
	const lostCount = 2
	for _, secondCount := range []int{lostCount - 1, lostCount, lostCount + 3} {
		t.Run(fmt.Sprint(secondCount, " entries"), func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 4})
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
				for range secondCount {
					s.submit(requestOptions{})
				}
				s.runFor(time.Minute)

				failure := errors.New("the holder has not stopped")
				holder.editConfig = func(_ *process, config *replica.Config) { config.Fail = func(err error) { failure = err } }
				holder.start()
				holder.dropReceived(func(message *pb.PeerMessage) bool { return message.GetConsensus().GetBlockResponse() != nil })
				if s.runFor(commitDeadline); !errors.Is(failure, consensus.ErrForked) || !strings.Contains(failure.Error(), "the snapshot at height") {
					s.failf("error is %q, expected the refusal of the snapshot", failure)
				}
			})
		})
	}
}
