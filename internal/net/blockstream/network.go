package blockstream

import (
	"github.com/pilgrim-cloud/declog/internal/net/transport"
	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// This prototype relays each part through one follower. It trusts the relays, and so shows the most that relaying can gain.

const maxHeldParts = 64

type encodingNetwork struct {
	runloop.Network
	stream               Stream
	self, validatorCount int
	firstPart, endPart   uint64
}

// WrapNetwork returns a network that encodes its broadcasts. It must be called on the loop.
func WrapNetwork(network runloop.Network, self, validatorCount int) runloop.Network {
	return &encodingNetwork{Network: network, self: self, validatorCount: validatorCount}
}

func (n *encodingNetwork) Broadcast(lane runloop.Lane, message *pb.PeerMessage) {
	message = n.stream.EncodeMessage(message)
	if part := message.GetPayloadPart(); part != nil && n.validatorCount > 1 {
		n.endPart++
		part.Origin, part.Number = uint32(n.self), n.endPart
		n.Send((n.self+1+int(n.endPart)%(n.validatorCount-1))%n.validatorCount, lane, message)
		return
	}
	if proposal := message.GetAbbreviatedProposal(); proposal != nil {
		proposal.FirstPart, proposal.EndPart, n.firstPart = n.firstPart+1, n.endPart+1, n.endPart
	}
	n.Network.Broadcast(lane, message)
}

type relayedStream struct {
	Stream
	parts    [maxHeldParts]*pb.PeerMessage
	proposal *pb.PeerMessage
}

type decodingHandler struct {
	transport.Handler
	network runloop.Network
	streams []relayedStream
}

// WrapHandler returns a handler that decodes the messages of peerCount peers, and relays parts to network.
func WrapHandler(handler transport.Handler, network runloop.Network, peerCount int) transport.Handler {
	return decodingHandler{Handler: handler, network: network, streams: make([]relayedStream, peerCount)}
}

func (h decodingHandler) HandleMessage(peer int, message *pb.PeerMessage) {
	switch part := message.GetPayloadPart(); {
	case part.GetNumber() != 0 && int(part.GetOrigin()) < len(h.streams):
		if peer == int(part.GetOrigin()) {
			h.network.Broadcast(runloop.LaneOrdering, message)
		}
		h.streams[part.GetOrigin()].parts[part.GetNumber()%maxHeldParts] = message
		h.deliverProposal(int(part.GetOrigin()))
	case message.GetAbbreviatedProposal() != nil:
		h.streams[peer].proposal = message
		h.deliverProposal(peer)
	default:
		h.deliverMessage(peer, message)
	}
}

// deliverProposal does nothing until all parts have arrived.
func (h decodingHandler) deliverProposal(leader int) {
	stream := &h.streams[leader]
	message, proposal := stream.proposal, stream.proposal.GetAbbreviatedProposal()
	for number := proposal.GetFirstPart(); number < proposal.GetEndPart(); number++ {
		if stream.parts[number%maxHeldParts].GetPayloadPart().GetNumber() != number {
			return
		}
		stream.recordMessage(stream.parts[number%maxHeldParts])
	}
	if stream.proposal = nil; message != nil {
		h.deliverMessage(leader, message)
	}
}

func (h decodingHandler) deliverMessage(peer int, message *pb.PeerMessage) {
	if decoded := h.streams[peer].DecodeMessage(message); decoded != nil {
		h.Handler.HandleMessage(peer, decoded)
	}
}
