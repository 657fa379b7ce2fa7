package consensus

import (
	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// adversary changes the traffic of a node that runs the real Core.
type adversary struct {
	// rewrite returns the message to send instead, or nil.
	rewrite func(node *simulatedNode, peer int, message *pb.ConsensusMessage) *pb.ConsensusMessage
	// react sees each received message.
	react func(node *simulatedNode, peer int, message *pb.ConsensusMessage)
}

var (
	// twinAdversary runs on two nodes with one key. It votes for every proposal, and hides its lock.
	twinAdversary = &adversary{rewrite: hideLock, react: voteForEveryProposal}

	silentAdversary = &adversary{rewrite: func(*simulatedNode, int, *pb.ConsensusMessage) *pb.ConsensusMessage { return nil }}

	// equivocatingAdversary sends a conflicting version of each proposal to a random third of the peers.
	equivocatingAdversary = &adversary{
		react: voteForEveryProposal,
		rewrite: func(node *simulatedNode, peer int, message *pb.ConsensusMessage) *pb.ConsensusMessage {
			if message.GetProposal() == nil || node.cluster.random.IntN(3) > 0 {
				return hideLock(node, peer, message)
			}
			conflicting := proto.CloneOf(message)
			setPayload(conflicting.GetProposal().GetBlock(), []byte("conflicting"))
			return conflicting
		},
	}

	// forkingAdversary starts its term on an ancestor of the locked block.
	forkingAdversary = &adversary{rewrite: proposeOnAncestor, react: voteForEveryProposal}

	// stallingAdversary leads until just before its first new checkpoint, which uses up the whole start timeout.
	stallingAdversary = &adversary{rewrite: func(_ *simulatedNode, _ int, message *pb.ConsensusMessage) *pb.ConsensusMessage {
		if message.GetProposal().GetBlock().GetHeader().GetRound() >= firstCheckpointRound || message.GetComplaint() != nil {
			return nil
		}
		return message
	}}

	// withholdingAdversary answers probes and takes part in changes of the term, but neither proposes nor votes.
	withholdingAdversary = &adversary{rewrite: func(_ *simulatedNode, _ int, message *pb.ConsensusMessage) *pb.ConsensusMessage {
		if message.GetVote() != nil || message.GetProposal() != nil {
			return nil
		}
		return message
	}}

	// starvingAdversary serves only the quorum with the lowest indexes.
	starvingAdversary = &adversary{rewrite: func(node *simulatedNode, peer int, message *pb.ConsensusMessage) *pb.ConsensusMessage {
		if peer >= node.cluster.committee.GetQuorumSize() {
			return nil
		}
		return message
	}}

	// forgingAdversary sends invalid signatures, false heights, and blocks that nobody certified.
	forgingAdversary = &adversary{rewrite: forgeMessage}

	// complainingAdversary answers all gossip with a complaint.
	complainingAdversary = &adversary{react: func(node *simulatedNode, peer int, message *pb.ConsensusMessage) {
		if report := message.GetProgress(); report != nil {
			node.Broadcast(SignComplaint(node.cluster.committee, node, report.GetTerm()))
		}
	}}

	allAdversaries = []*adversary{
		twinAdversary, silentAdversary, equivocatingAdversary, forkingAdversary,
		stallingAdversary, starvingAdversary, forgingAdversary, complainingAdversary,
	}
)

func setPayload(block *pb.Block, payload []byte) {
	digest := signing.HashPayload(payload)
	block.Payload, block.Header.PayloadDigest = payload, digest[:]
}

func voteForEveryProposal(node *simulatedNode, peer int, message *pb.ConsensusMessage) {
	if header := message.GetProposal().GetBlock().GetHeader(); header != nil {
		node.Send(peer, SignVote(node.cluster.committee, node, signing.HashBlockHeader(header)))
	}
}

// hideLock claims in each timeout that no block is certified.
func hideLock(node *simulatedNode, _ int, message *pb.ConsensusMessage) *pb.ConsensusMessage {
	if timeout := message.GetTimeout(); timeout != nil {
		return SignTimeout(node.cluster.committee, node, timeout.GetComplaintCertificate(), nil)
	}
	return message
}

func proposeOnAncestor(node *simulatedNode, peer int, original *pb.ConsensusMessage) *pb.ConsensusMessage {
	if original.GetProposal().GetBlock().GetHeader().GetRound() != 1 {
		return hideLock(node, peer, original)
	}
	message := proto.CloneOf(original)
	block, c := message.GetProposal().GetBlock(), node.cluster
	for range 1 + c.random.IntN(2) {
		if block.GetHeader().GetHeight() > 2 {
			parent := c.checker.blocks[c.committee.BuildBlockVoteMessage(signing.Digest(block.GetHeader().GetParentId()))].block
			block.ParentCertificate = parent.GetParentCertificate()
			block.Header.Height, block.Header.ParentId = parent.GetHeader().GetHeight(), parent.GetHeader().GetParentId()
			block.Header.Checkpoint = block.GetParentCertificate().GetHeader().GetCheckpoint()
		}
	}
	return message
}

func forgeMessage(_ *simulatedNode, _ int, original *pb.ConsensusMessage) *pb.ConsensusMessage {
	message, invalidSignature := proto.CloneOf(original), make([]byte, signing.SignatureSize)
	switch body := message.GetBody().(type) {
	case *pb.ConsensusMessage_Vote:
		body.Vote.Signature = invalidSignature
	case *pb.ConsensusMessage_Complaint:
		body.Complaint.Signature = invalidSignature
	case *pb.ConsensusMessage_Timeout:
		body.Timeout.Signature = invalidSignature
	case *pb.ConsensusMessage_Progress:
		body.Progress.CertifiedView.Round = 1 << 60
	case *pb.ConsensusMessage_Update:
		body.Update.Certificates = nil
	case *pb.ConsensusMessage_BlockResponse:
		if blocks := body.BlockResponse.GetBlocks(); len(blocks) > 0 {
			setPayload(blocks[len(blocks)-1], []byte("forged"))
		}
	}
	return message
}
