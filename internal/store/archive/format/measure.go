package format

import (
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// MeasureStripes returns the compressed size of encoded entries and of blocks in a segment, before erasure coding.
func MeasureStripes(entries [][]byte, blocks []*pb.Block) (size int) {
	var packer Packer
	for len(entries) > 0 {
		stripe, stripeBytes := &pb.EntryRange{}, 0
		for ; len(entries) > 0 && stripeBytes < MaxEntryStripeBytes; entries = entries[1:] {
			stripe.Entries, stripeBytes = append(stripe.Entries, entries[0]), stripeBytes+len(entries[0])
		}
		size += len(packer.PackMessage(stripe))
	}
	for len(blocks) > 0 {
		stripe, stripeBytes := &pb.BlockList{}, 0
		for ; len(blocks) > 0 && stripeBytes < MaxBlockStripeBytes; blocks = blocks[1:] {
			block := &pb.Block{Header: blocks[0].GetHeader(), Payload: blocks[0].GetPayload()}
			stripe.Blocks, stripeBytes = append(stripe.Blocks, block), stripeBytes+len(block.GetPayload())
		}
		size += len(packer.PackMessage(stripe))
	}
	return size
}
