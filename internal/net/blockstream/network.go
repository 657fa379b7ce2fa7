package blockstream

import (
	"github.com/pilgrim-cloud/declog/internal/net/transport"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

type encodingNetwork struct {
	runloop.Network
	stream Stream
}

// WrapNetwork returns a network that encodes its broadcasts. It must be called on the loop.
func WrapNetwork(network runloop.Network) runloop.Network { return &encodingNetwork{Network: network} }

func (n *encodingNetwork) Broadcast(lane runloop.Lane, message *pb.PeerMessage) {
	n.Network.Broadcast(lane, n.stream.EncodeMessage(message))
}

type decodingHandler struct {
	transport.Handler
	streams []Stream
}

// WrapHandler returns a handler that decodes the messages of peerCount peers.
func WrapHandler(handler transport.Handler, peerCount int) transport.Handler {
	return decodingHandler{Handler: handler, streams: make([]Stream, peerCount)}
}

func (h decodingHandler) HandleMessage(peer int, message *pb.PeerMessage) {
	if decoded := h.streams[peer].DecodeMessage(message); decoded != nil {
		h.Handler.HandleMessage(peer, decoded)
	}
}
