package sim

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// stopAfterUncertifiedVote stops two of four validators before the first proposal whose checkpoint isLast, and the others after their votes on it.
func (s *simulation) stopAfterUncertifiedVote(isLast func(*pb.Checkpoint) bool) (leader, follower *node) {
	leader, hasProposed := s.getLeader(s.getTerm()), false
	followers := s.listOthers([]*node{leader})
	s.network.dropsMessage = func(message *pb.PeerMessage) bool {
		if isLast(message.GetConsensus().GetProposal().GetBlock().GetHeader().GetCheckpoint()) {
			applyFault(followers[:2], (*node).kill, nil)
			hasProposed = true
		}
		return false
	}
	if s.runFor(commitDeadline); !hasProposed {
		s.failf("no proposal had the expected checkpoint")
	}
	s.network.dropsMessage = nil
	applyFault(s.nodes, (*node).kill, nil)
	return leader, followers[2]
}

func (s *simulation) stopAfterUncertifiedVoteOnEntry() (leader, follower *node) {
	s.runFor(time.Second)
	logSize := s.nodes[0].process.replica.GetView().GetLogSize()
	s.submit(requestOptions{ingress: s.getLeader(s.getTerm())})
	return s.stopAfterUncertifiedVote(func(checkpoint *pb.Checkpoint) bool { return checkpoint.GetLogSize() > logSize })
}

func TestUncertifiedVoteOnEntriesDoesNotEndTheLog(t *testing.T) {
	t.Parallel()
	for byzantineCount := range 2 {
		t.Run(fmt.Sprint("f=", byzantineCount), func(t *testing.T) {
			runWithoutHeal(t, func(s *simulation) {
				s.startCluster(committee{validatorCount: 4, byzantineCount: byzantineCount})
				leader, follower := s.stopAfterUncertifiedVoteOnEntry()
				applyFault([]*node{leader, follower}, (*node).eraseDisk, nil)
				s.startNodes()
				s.checkCommitResumes()
			})
		})
	}
}

func TestUncertifiedVoteOnEntriesDoesNotBlockAQuorum(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4})
		leader, follower := s.stopAfterUncertifiedVoteOnEntry()
		follower.eraseDisk()
		applyFault(s.listOthers([]*node{leader}), (*node).start, nil)
		s.checkCommitResumes()
	})
}

func TestUncertifiedVoteOnAnEpochEndDoesNotEndTheLog(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.createGrowingCluster(committee{validatorCount: 4}, 0)
		s.startUntilCommit()
		s.runFor(time.Second)
		s.operator.changeMembership(s.nodes[:1], nil)
		leader, follower := s.stopAfterUncertifiedVote(func(checkpoint *pb.Checkpoint) bool { return checkpoint.GetEpochEnd() != nil })
		applyFault([]*node{leader, follower}, (*node).eraseDisk, nil)
		s.startNodes()
		s.runUntilChanged()
		s.checkCommitResumes()
	})
}
