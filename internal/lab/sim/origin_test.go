package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// buildUncertifiedProposal continues the view numbers of the previous epoch. Its parent certificate is the header of
// that epoch's last block, without any signature.
func (s *simulation) buildUncertifiedProposal(epoch *genesis.Log) *pb.BlockProposal {
	originID, payloadDigest := epoch.Committee.GetOriginID(), signing.HashPayload(nil)
	origin := s.checker.blocks[originID].GetHeader()
	return &pb.BlockProposal{Block: &pb.Block{
		Header: &pb.BlockHeader{
			Version: signing.ProtocolVersion, Epoch: epoch.GetEpoch(), Term: origin.GetTerm(), Round: origin.GetRound() + 1,
			Height: origin.GetHeight() + 1, ParentId: originID[:], PayloadDigest: payloadDigest[:], Checkpoint: buildOriginCheckpoint(epoch),
		},
		ParentCertificate: &pb.QuorumCertificate{Header: origin},
	}}
}

func buildOriginCheckpoint(epoch *genesis.Log) *pb.Checkpoint {
	origin := epoch.Committee.Origin
	return &pb.Checkpoint{Height: origin.Height, LogSize: origin.LogSize, LogRoot: origin.LogRoot, SnapshotHeight: origin.SnapshotHeight, SnapshotDigest: origin.SnapshotDigest}
}

// TestUnsignedOriginCertificateGetsNoVote has one Byzantine validator, the last leader of an epoch, during a key rotation.
func TestUnsignedOriginCertificateGetsNoVote(t *testing.T) {
	runScenario(t, func(s *simulation) {
		s.startGrowingCluster(committee{validatorCount: 16, byzantineCount: 2}, 0)
		for s.getTerm() < 4 {
			leader := s.getLeader(s.getTerm())
			leader.kill()
			leader.start()
			s.checkCommitResumes()
		}
		proposer := s.getLeader(s.getTerm())
		proposer.isByzantine = true
		s.operator.changeMembership(s.listOthers([]*node{proposer})[:1], nil)
		for proposer.process.epoch.GetEpoch() == 1 {
			s.runFor(100 * time.Microsecond)
		}
		proposal := s.buildUncertifiedProposal(proposer.process.epoch)
		blockID := signing.HashBlockHeader(proposal.GetBlock().GetHeader())
		hasFirstProposal := false
		proposer.filterMessages(func(sender int, message *pb.PeerMessage) *pb.PeerMessage {
			hasFirstProposal = hasFirstProposal || message.GetConsensus().GetProposal() != nil
			if slices.Equal(message.GetConsensus().GetVote().GetBlockId(), blockID[:]) {
				s.failf("validator %d voted for a block whose parent certificate has no signature", sender)
			}
			return message
		})
		// Followers have no certificate of the new epoch for one block interval after its first proposal.
		for !hasFirstProposal {
			s.runFor(100 * time.Microsecond)
		}
		for range 10 { // A vote goes to the real leader, but a repeated proposal gets a copy.
			proposer.process.Broadcast(runloop.LaneOrdering, wrapProposal(proposal))
			s.runFor(5 * time.Millisecond)
		}
	})
}

// TestMutationSeeds changes the term and the epoch repeatedly while one validator mutates its messages.
func TestMutationSeeds(t *testing.T) {
	runSeeds(t, func(s *simulation) {
		s.startGrowingCluster(committee{validatorCount: 7, byzantineCount: 1}, 0)
		s.allowsUndrained = true
		s.getLeader(s.random.Uint64N(4)).setBehaviors(adversary.MutatedMessages)
		for range 4 {
			if s.drawChance(0.5) {
				applyFault([]*node{s.getLeader(s.getTerm())}, (*node).kill, (*node).start)()
				s.checkCommitResumes()
			}
			s.operator.changeMembership(drawSubset(s, s.listHonestNodes(), 1), nil)
			s.runUntilChanged()
		}
	}, max(*seedCount/4, 1))
}
