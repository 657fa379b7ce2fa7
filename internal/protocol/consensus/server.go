package consensus

import (
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// maxResponseBlocks bounds the blocks of one response.
const maxResponseBlocks = 256

func (c *Core) handleBlockRequest(peer int, request *pb.BlockRequest) {
	// Recent blocks skip the disk and the bulk lane, at a bounded rate.
	if state := &c.peers.states[peer]; request.GetFirstHeight() > c.tree.root.getHeight() && c.now >= state.nextResponseAt {
		state.nextResponseAt = c.now + c.config.BlockInterval
		c.emitEffect(Send{peer, c.BuildBlockResponse(request, nil)})
	} else {
		c.emitEffect(SendBlocks{peer, request})
	}
}

// BuildBlockResponse extends the finalized blocks, which start at the request's first height, with the unfinalized ones that follow them.
func (c *Core) BuildBlockResponse(request *pb.BlockRequest, finalized []*pb.Block) *pb.ConsensusMessage {
	c.compareRootProof(request, finalized)
	firstHeight := request.GetFirstHeight()
	targetID, _ := signing.DecodeDigest(request.GetTargetId()) // The zero digest names no block.
	response := &pb.BlockResponse{Blocks: slices.Clip(finalized[:min(len(finalized), maxResponseBlocks)])}
	responseBytes := 0
	for _, block := range response.Blocks {
		responseBytes += proto.Size(block)
	}
	last := c.tree.tip
	if target := c.tree.find(targetID); target != nil && target.getView().isAfter(last.getView()) {
		last = target
	}
	for _, node := range last.listPath() {
		if node.getHeight() != firstHeight+uint64(len(response.Blocks)) {
			continue
		}
		isFull := len(response.Blocks) == maxResponseBlocks || request.GetMaxBytes() != 0 && uint64(responseBytes) >= request.GetMaxBytes()
		if responseBytes += proto.Size(node.block); isFull || responseBytes > MaxPayloadBytes && len(response.Blocks) > 0 {
			break
		}
		response.Blocks, response.Certificate = append(response.Blocks, node.block), node.certificate
	}
	return &pb.ConsensusMessage{Body: &pb.ConsensusMessage_BlockResponse{BlockResponse: response}}
}
