package transport

import (
	"bytes"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// A leader can send a payload before it knows the header. The connection then carries the proposal without it.
// All layers above see complete proposals. See journal/tail-latency.md.

// maxEarlyPayloadBytes bounds the memory that a peer can occupy with a payload that it never proposes.
const maxEarlyPayloadBytes = 1 << 20

// omitEarlyPayload returns message, or a proposal without the payload that the peer has been sent.
func (c *connection) omitEarlyPayload(message *pb.PeerMessage) *pb.PeerMessage {
	if payload := message.GetEarlyPayload(); len(payload) > 0 && len(payload) <= maxEarlyPayloadBytes {
		c.sentPayload = payload
	}
	proposal := message.GetConsensus().GetProposal()
	if proposal == nil || c.sentPayload == nil {
		return message
	}
	block, sentPayload := proposal.GetBlock(), c.sentPayload
	c.sentPayload = nil // A retransmission is complete, in case the payload was dropped.
	if !bytes.Equal(block.GetPayload(), sentPayload) {
		return message
	}
	return &pb.PeerMessage{Body: &pb.PeerMessage_ProposalWithoutPayload{ProposalWithoutPayload: &pb.BlockProposal{
		Block:              &pb.Block{Header: block.GetHeader(), ParentCertificate: block.GetParentCertificate()},
		TimeoutCertificate: proposal.GetTimeoutCertificate(),
	}}}
}

// restoreEarlyPayload returns the message to deliver. That is nil for a payload, and for a proposal whose payload was dropped.
func (c *connection) restoreEarlyPayload(message *pb.PeerMessage) *pb.PeerMessage {
	switch body := message.GetBody().(type) {
	case *pb.PeerMessage_EarlyPayload:
		if len(body.EarlyPayload) <= maxEarlyPayloadBytes {
			c.receivedPayload = body.EarlyPayload
		}
		return nil
	case *pb.PeerMessage_ProposalWithoutPayload:
		proposal, payload := body.ProposalWithoutPayload, c.receivedPayload
		c.receivedPayload = nil
		if digest := signing.HashPayload(payload); !bytes.Equal(digest[:], proposal.GetBlock().GetHeader().GetPayloadDigest()) {
			return nil
		}
		proposal.Block.Payload = payload
		return &pb.PeerMessage{Body: &pb.PeerMessage_Consensus{Consensus: &pb.ConsensusMessage{Body: &pb.ConsensusMessage_Proposal{Proposal: proposal}}}}
	default:
		return message
	}
}
