package archive

import (
	"errors"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// orphanBlocks of a validator's highest blocks may differ from the finalized ones.
const orphanBlocks = 3

// lateBallots are a departed validator's ballots with rationales in the blocks of segment below endHeight.
type lateBallots struct {
	segment   *pb.Segment
	endHeight uint64
	ballots   []*pb.SignedBallot
}

// findLateBallots searches a prefix of heights, which must start at a sealed block.
func (r *Reader) findLateBallots(heights numberRange, peer int) (found lateBallots, err error) {
	if found.segment, err = r.findSegmentByHeight(heights.first); err != nil {
		return found, err
	}
	blocks, err := r.GetBlocks(heights.first, min(heights.end, found.segment.GetEndHeight()))
	for _, block := range blocks {
		ballots, _ := findRationaleBallots(r.env, block, peer)
		found.ballots = append(found.ballots, ballots...)
	}
	found.endHeight = heights.first + uint64(len(blocks))
	return found, err
}

// copyLateTexts sends the peer its ballots that were ordered after it stopped, because it finds a text only by its digest.
func (h *rationaleHandover) copyLateTexts() {
	if len(h.late.ballots) > 0 {
		request := &pb.SegmentReadRequest{Number: h.late.segment.GetNumber(), RationaleSet: pb.RationaleSet_RATIONALE_SET_HOT, EndHeight: 1, Ballots: h.late.ballots}
		h.copyPart(request, true, func(response *pb.SegmentReadResponse) {
			if h.textOffset = response.GetNextTextOffset(); h.countPart(h.late.segment, response) || len(response.GetData()) == 0 || !response.GetHasNextTexts() {
				h.lateHeights.first, h.late, h.textOffset = h.late.endHeight, lateBallots{}, 0
			}
			h.resumeAfter(checkPause)
		})
		return
	}
	h.isBusy, h.isInJob = true, true
	heights := h.lateHeights
	runRead(h.readers, func(r *Reader) (lateBallots, error) { return r.findLateBallots(heights, h.peer) }, func(found lateBallots, err error) {
		delay := checkPause
		switch {
		case errors.Is(err, ErrPruned):
			h.lateHeights.first, delay = heights.first+1, 0
		case err != nil:
			delay = retryDelay
		case len(found.ballots) == 0:
			h.lateHeights.first, delay = found.endHeight, 0
		default:
			h.late = found
		}
		h.resumeAfter(delay)
	})
}
