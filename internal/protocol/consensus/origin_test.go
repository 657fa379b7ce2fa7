package consensus

import (
	"testing"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// newReplicaAtOrigin returns a recovered replica of epoch 2 without a certified block, and the last block of epoch 1.
func newReplicaAtOrigin(t *testing.T) (*scriptedReplica, *pb.Block) {
	r := newScriptedReplica(t)
	origin := r.buildBlock(r.buildBlock(nil, 5, ""), 5, "")
	originID := signing.HashBlockHeader(origin.GetHeader())
	r.checkpoint = r.results[originID]
	r.committee.Epoch++
	r.committee.Origin = &pb.Checkpoint{Height: origin.GetHeader().GetHeight(), EpochEnd: &pb.EpochEnd{BlockId: originID[:]}}
	r.core = New(r.core.config, Base{Header: origin.GetHeader(), Checkpoint: r.checkpoint})
	r.completeRecovery(nil)
	return r, origin
}

func TestCertificateForTheOriginIsRefused(t *testing.T) {
	for name, buildMessage := range map[string]func(*scriptedReplica, *pb.Block) *pb.ConsensusMessage{
		"proposal": func(r *scriptedReplica, origin *pb.Block) *pb.ConsensusMessage {
			block := r.buildBlock(origin, 5, "")
			block.ParentCertificate = &pb.QuorumCertificate{Header: origin.GetHeader()}
			return wrapProposal(block, nil)
		},
		// Its view would enter the timeout certificate as a lock that no block of the epoch satisfies.
		"timeout": func(r *scriptedReplica, origin *pb.Block) *pb.ConsensusMessage {
			return SignTimeout(r.committee, r.signers[1], r.buildComplaintCertificate(0), &pb.QuorumCertificate{Header: origin.GetHeader()})
		},
		"update": func(_ *scriptedReplica, origin *pb.Block) *pb.ConsensusMessage {
			return wrapUpdate(&pb.CertificateSet{HighestCertificate: &pb.QuorumCertificate{Header: origin.GetHeader()}}, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, origin := newReplicaAtOrigin(t)
			r.deliver(1, buildMessage(r, origin))
			if isPenalized := r.core.peers.states[1].ignoredUntil > r.now; !isPenalized || len(r.stored) > 0 {
				t.Errorf("sender is penalized: %t, and %d blocks are stored; expected true and 0", isPenalized, len(r.stored))
			}
		})
	}
}
