package blockstream

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/protocol/consensus"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const partBytes = 1000

func wrapPart(offset int, data []byte) *pb.PeerMessage {
	return &pb.PeerMessage{Body: &pb.PeerMessage_PayloadPart{PayloadPart: &pb.PayloadPart{Offset: uint32(offset), Data: data}}}
}

// listRoundMessages returns two parts, the parent's certificate and the proposal.
func listRoundMessages(height byte) []*pb.PeerMessage {
	payload := bytes.Repeat([]byte{height}, 2*partBytes+1)
	certificate := &pb.QuorumCertificate{Header: &pb.BlockHeader{Height: uint64(height)}, Signatures: make([]byte, partBytes)}
	parentID, digest := signing.HashBlockHeader(certificate.GetHeader()), signing.HashPayload(payload)
	block := &pb.Block{Header: &pb.BlockHeader{ParentId: parentID[:], PayloadDigest: digest[:]}, ParentCertificate: certificate, Payload: payload}
	messages := []*pb.PeerMessage{wrapPart(0, payload[:partBytes]), wrapPart(partBytes, payload[partBytes:2*partBytes])}
	for _, message := range []*pb.ConsensusMessage{
		{Body: &pb.ConsensusMessage_Update{Update: &pb.CertificateUpdate{Certificates: &pb.CertificateSet{HighestCertificate: certificate}}}},
		{Body: &pb.ConsensusMessage_Proposal{Proposal: &pb.BlockProposal{Block: block, TimeoutCertificate: &pb.TimeoutCertificate{Term: 1}}}},
	} {
		messages = append(messages, &pb.PeerMessage{Body: &pb.PeerMessage_Consensus{Consensus: message}})
	}
	return messages
}

func TestProposalOmitsExactlyWhatWasBroadcast(t *testing.T) {
	var sender, receiver Stream
	for round, sentIndexes := range [][]int{{0, 1, 2}, {}, {0}, {2}, {0, 1}} {
		messages := listRoundMessages(byte(round + 1))
		for _, index := range sentIndexes {
			receiver.DecodeMessage(sender.EncodeMessage(messages[index]))
		}
		encoded := sender.EncodeMessage(messages[3])
		if partCount := proto.Size(encoded) / partBytes; partCount != 3-len(sentIndexes) || !proto.Equal(receiver.DecodeMessage(encoded), messages[3]) {
			t.Errorf("after messages %v, the proposal has %d bytes or decodes to another", sentIndexes, proto.Size(encoded))
		}
	}
}

func TestLostMessageCostsOnlyItsOwnProposal(t *testing.T) {
	for lostIndex := range 4 {
		var sender, receiver Stream
		var proposals []*pb.PeerMessage
		messages := slices.Concat(listRoundMessages(1), listRoundMessages(2))
		for index, message := range messages {
			if encoded := sender.EncodeMessage(message); index != lostIndex {
				if decoded := receiver.DecodeMessage(encoded); decoded.GetConsensus().GetProposal() != nil {
					proposals = append(proposals, decoded)
				}
			}
		}
		if len(proposals) != 1 || !proto.Equal(proposals[0], messages[7]) {
			t.Errorf("%d proposals arrived after the loss of message %d, expected only the second", len(proposals), lostIndex)
		}
	}
}

func TestPartsBeyondThePayloadLimitAreDropped(t *testing.T) {
	var receiver Stream
	receiver.DecodeMessage(wrapPart(0, make([]byte, consensus.MaxPayloadBytes)))
	for _, offset := range []int{consensus.MaxPayloadBytes, 1<<32 - 1} {
		if receiver.DecodeMessage(wrapPart(offset, []byte{1})); len(receiver.payloadPrefix) != consensus.MaxPayloadBytes {
			t.Errorf("stream holds %d bytes, expected %d", len(receiver.payloadPrefix), consensus.MaxPayloadBytes)
		}
	}
}

func TestFoundCertificateIsThatOfTheDecodedProposal(t *testing.T) {
	for _, sentIndexes := range [][]int{{3}, {0, 3}, {2, 3}, {0, 1, 2, 3}} {
		var sender, receiver Stream
		var found []*pb.QuorumCertificate
		var decoded *pb.PeerMessage
		messages := listRoundMessages(1)
		for _, index := range sentIndexes {
			received := proto.CloneOf(sender.EncodeMessage(messages[index]))
			if certificate := FindCertificate(received); certificate != nil {
				found = append(found, certificate)
			}
			decoded = receiver.DecodeMessage(received)
		}
		if len(found) != 1 || found[0] != decoded.GetConsensus().GetProposal().GetBlock().GetParentCertificate() {
			t.Errorf("messages %v have %d certificates, expected one with the address of the proposal's",
				sentIndexes, len(found))
		}
	}
}
