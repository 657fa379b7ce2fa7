// Package blockstream omits from a broadcast proposal what its leader has already broadcast: the first parts of the payload
// and the parent's certificate. The layers above it see whole proposals. See journal/decisions/block-dissemination.md.
package blockstream

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// Stream holds what one validator has broadcast for its next proposal. The zero value is empty.
type Stream struct {
	payloadPrefix []byte
	certificate   *pb.QuorumCertificate
}

func (s *Stream) recordMessage(message *pb.PeerMessage) {
	if certificate := message.GetConsensus().GetUpdate().GetCertificates().GetHighestCertificate(); certificate != nil {
		s.certificate = certificate
	}
	if part := message.GetPayloadPart(); part != nil && int(part.GetOffset()) <= min(len(s.payloadPrefix), consensus.MaxPayloadBytes-len(part.GetData())) {
		s.payloadPrefix = append(s.payloadPrefix[:part.GetOffset()], part.GetData()...)
	}
}

// EncodeMessage returns what the sender broadcasts instead of message.
func (s *Stream) EncodeMessage(message *pb.PeerMessage) *pb.PeerMessage {
	proposal := message.GetConsensus().GetProposal()
	if proposal == nil {
		s.recordMessage(message)
		return message
	}
	block := proposal.GetBlock()
	remainder := &pb.Block{Header: block.GetHeader(), Payload: bytes.TrimPrefix(block.GetPayload(), s.payloadPrefix)}
	abbreviated := &pb.AbbreviatedProposal{
		Proposal:          replaceBlock(proposal, remainder),
		OmitsPayloadParts: len(remainder.GetPayload()) < len(block.GetPayload()),
		OmitsCertificate:  s.certificate != nil && s.certificate == block.GetParentCertificate(),
	}
	if *s = (Stream{}); !abbreviated.GetOmitsCertificate() {
		if !abbreviated.GetOmitsPayloadParts() {
			return message
		}
		remainder.ParentCertificate = block.GetParentCertificate()
	}
	return &pb.PeerMessage{Body: &pb.PeerMessage_AbbreviatedProposal{AbbreviatedProposal: abbreviated}}
}

// DecodeMessage reverses EncodeMessage at a receiver. It returns nil for a proposal of which a part was lost.
func (s *Stream) DecodeMessage(message *pb.PeerMessage) *pb.PeerMessage {
	abbreviated := message.GetAbbreviatedProposal()
	if abbreviated == nil {
		s.recordMessage(message)
		return message
	}
	received, remainder := *s, abbreviated.GetProposal().GetBlock()
	*s = Stream{payloadPrefix: s.payloadPrefix[:0]} // The proposal gets a copy.
	block := &pb.Block{Header: remainder.GetHeader(), ParentCertificate: remainder.GetParentCertificate(), Payload: remainder.GetPayload()}
	if abbreviated.GetOmitsCertificate() {
		block.ParentCertificate = received.certificate
		if id := signing.HashBlockHeader(received.certificate.GetHeader()); !bytes.Equal(id[:], block.GetHeader().GetParentId()) {
			return nil
		}
	}
	if abbreviated.GetOmitsPayloadParts() {
		block.Payload = slices.Concat(received.payloadPrefix, remainder.GetPayload())
		if digest := signing.HashPayload(block.GetPayload()); !bytes.Equal(digest[:], block.GetHeader().GetPayloadDigest()) {
			return nil
		}
	}
	proposal := replaceBlock(abbreviated.GetProposal(), block)
	return &pb.PeerMessage{Body: &pb.PeerMessage_Consensus{Consensus: &pb.ConsensusMessage{Body: &pb.ConsensusMessage_Proposal{Proposal: proposal}}}}
}

func replaceBlock(proposal *pb.BlockProposal, block *pb.Block) *pb.BlockProposal {
	return &pb.BlockProposal{Block: block, TimeoutCertificate: proposal.GetTimeoutCertificate()}
}

// FindCertificate returns the certificate that a leader sends with or ahead of its proposal, or nil.
// DecodeMessage keeps its address.
func FindCertificate(message *pb.PeerMessage) *pb.QuorumCertificate {
	return cmp.Or(
		message.GetConsensus().GetUpdate().GetCertificates().GetHighestCertificate(),
		findProposal(message).GetBlock().GetParentCertificate(),
	)
}

func findProposal(message *pb.PeerMessage) *pb.BlockProposal {
	return cmp.Or(message.GetConsensus().GetProposal(), message.GetAbbreviatedProposal().GetProposal())
}
