package read

import (
	"bytes"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// maxInlinePageBlocks bounds the work and the memory of one call of FindInlineRationales.
const maxInlinePageBlocks = 64

// InlineRationales is the result of a search of some blocks for the ciphertexts inside a ballot.
type InlineRationales struct {
	Sections []byte
	// NextEndHeight is the endHeight with which the search continues, or 0 if it has ended.
	NextEndHeight uint64
}

// FindInlineRationales searches the last blocks below endHeight in which the proposal of a decision was pending.
// stripped is the body of a ballot in its certificate.
func (r *Reader) FindInlineRationales(entry *pb.Entry, stripped []byte, endHeight uint64) (InlineRationales, error) {
	heights, voter := format.GetVoteHeights(entry), ballot.PeekValidator(&pb.SignedBallot{Body: stripped})
	endHeight = min(endHeight, heights.End)
	firstHeight := max(heights.First+maxInlinePageBlocks, endHeight) - maxInlinePageBlocks
	for height := firstHeight; height < endHeight; {
		blocks, err := r.GetBlocks(height, endHeight)
		if err != nil {
			return InlineRationales{}, err
		}
		for _, block := range blocks {
			signedBallots, _ := ballot.DecodePayload(block.GetHeader().GetVersion(), block.GetPayload()) // A malformed payload has no ballots.
			for _, signed := range signedBallots {
				if ballot.PeekValidator(signed) != voter ||
					!bytes.Equal(ballot.StripCiphertexts(signed).GetBody(), stripped) {
					continue
				}
				if body, err := ballot.Decode(signed); err == nil {
					return InlineRationales{
						Sections: slices.Clone(body.GetRationaleCiphertexts()),
					}, nil // The copy frees the block.
				}
			}
		}
		height += uint64(len(blocks))
	}
	if firstHeight == heights.First {
		return InlineRationales{}, nil
	}
	return InlineRationales{NextEndHeight: firstHeight}, nil
}
