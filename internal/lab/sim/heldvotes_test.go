package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Three of nine validators vote on a new entry, and recover without their safety files from five witnesses.
// Two of those then complete the quorum of the partitioned leader, and the other six try to end its term.
func TestReinstalledVotersDoNotDropABlockThatTheLeaderCertifiesLater(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 9, byzantineCount: 1})
		s.runFor(time.Second)
		term := s.getTerm()
		leader := s.getLeader(term)
		followers, logSize := s.listOthers([]*node{leader}), leader.process.replica.GetView().GetLogSize()
		reinstalled, lateVoters, witnesses := followers[:3], followers[3:5], followers[3:]
		entryHeight, isHolding := uint64(0), true
		for _, n := range witnesses {
			n.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
				header := message.GetConsensus().GetProposal().GetBlock().GetHeader()
				if entryHeight == 0 && header.GetCheckpoint().GetLogSize() > logSize {
					entryHeight = header.GetHeight()
				}
				if isHolding && sender == leader.validator && (entryHeight != 0 || message.GetConsensus().GetUpdate() != nil) {
					return nil
				}
				return message
			})
		}
		s.submit(requestOptions{ingress: leader})
		for deadline := s.now + commitDeadline; entryHeight == 0 && s.now < deadline; {
			s.runFor(time.Millisecond)
		}
		s.runFor(30 * time.Millisecond)
		healPartition := s.partition([]*node{leader})
		for _, n := range reinstalled {
			n.reinstallHost(vfs.NewCrashableMem())
		}
		s.runFor(200 * time.Millisecond)
		healPartition()
		healPartition, isHolding = s.partition(slices.Concat(lateVoters, []*node{leader})), false
		s.network.dropsMessage = func(message *pb.PeerMessage) bool {
			if header := message.GetConsensus().GetProposal().GetBlock().GetHeader(); header.GetTerm() > term && header.GetHeight() < entryHeight {
				s.failf("term %d replaces the finalized block at height %d", header.GetTerm(), header.GetHeight())
			}
			return false
		}
		if s.runFor(300 * time.Millisecond); leader.process.replica.GetView().GetLogSize() == logSize {
			s.failf("the leader has not certified the entry with the forgotten votes")
		}
		s.runFor(10 * time.Second)
		healPartition()
		s.checkCommitResumes()
	})
}
