package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Two followers stop before the proposal whose checkpoint has a new entry. The other two vote on it, and lose their disks.
func TestUncertifiedVoteOnEntriesDoesNotEndTheLog(t *testing.T) {
	for byzantineCount := range 2 {
		t.Run(fmt.Sprint("f=", byzantineCount), func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.createCluster(committee{validatorCount: 4, byzantineCount: byzantineCount})
				s.startWithLocalWatermarks(nil)
				s.runFor(time.Second)
				leader := s.getLeader(s.getTerm())
				followers, logSize := s.listOthers([]*node{leader}), leader.process.replica.GetView().GetLogSize()
				s.network.dropsMessage = func(message *pb.PeerMessage) bool {
					if message.GetConsensus().GetProposal().GetBlock().GetHeader().GetCheckpoint().GetLogSize() > logSize {
						applyFault(followers[:2], (*node).kill, nil)
					}
					return false
				}
				s.submit(requestOptions{ingress: leader})
				s.runFor(2 * time.Second)
				s.network.dropsMessage = nil
				applyFault([]*node{leader, followers[2]}, (*node).eraseDisk, nil)
				applyFault(s.nodes, (*node).start, nil)
				var violation error
				if s.runFor(20 * time.Second); leader.process == nil {
					violation = fmt.Errorf("%v has exited, although two disks have every certified entry", leader)
				}
				knownbug.ExpectFailure(t, "MF6", violation)
			})
		})
	}
}
