package blockstream

import (
	"github.com/pilgrim-cloud/declog/internal/net/transport"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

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
