package ledger

import (
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/protocol/ballot"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// signSealRequests returns ballots for the next block from the first requesterCount validators.
func (h *harness) signSealRequests(requesterCount int) (ballots []*pb.SignedBallot) {
	for validator := range requesterCount {
		body := &pb.Ballot{Validator: uint32(validator), Sequence: h.height + 1, TimestampMs: h.nowMs, RequestsSeal: true}
		ballots = append(ballots, ballot.Sign(h.Log.Committee.Scope, h.Validators[validator], body, nil))
	}
	return ballots
}

// countSegmentEnds executes four blocks per minSealIntervalMs for three such intervals. Each starts with the result of getBallots.
func (h *harness) countSegmentEnds(getBallots func() []*pb.SignedBallot) (endCount int) {
	for range 3 * 4 {
		isSnapshotExpected := h.ledger.GetCheckpoint().GetEndsSegment()
		h.extraBallots = getBallots()
		result := h.executeBlock(minSealIntervalMs / 4)
		if isSnapshotExpected && result.Snapshot == nil {
			h.t.Fatalf("block %d follows ends_segment, but makes no snapshot", h.height)
		}
		if result.Checkpoint.GetEndsSegment() {
			endCount++
		}
	}
	return endCount
}

// The harness compares each checkpoint with that of a restored ledger.
func TestSealRequestsAreGrantedOncePerIntervalAtAnySnapshotInterval(t *testing.T) {
	for _, intervalBlocks := range []uint64{1, 3, 12, 512} {
		t.Run(fmt.Sprint(intervalBlocks), func(t *testing.T) {
			h := newHarness(t, editParameters(func(p *pb.Parameters) { p.SnapshotIntervalBlocks = intervalBlocks }))
			h.runFor(minSealIntervalMs)
			endCount := h.countSegmentEnds(func() []*pb.SignedBallot { return h.signSealRequests(h.Log.ByzantineCount + 1) })
			requireEqual(t, "segment end count", endCount, 3)
		})
	}
}

func TestSealRequestsOfFValidatorsEndNoSegment(t *testing.T) {
	h := newHarness(t)
	requireEqual(t, "segment end count", h.countSegmentEnds(func() []*pb.SignedBallot { return h.signSealRequests(h.Log.ByzantineCount) }), 0)
}

func TestReplayedSealRequestsEndOneSegment(t *testing.T) {
	h := newHarness(t)
	ballots := h.signSealRequests(h.Log.ByzantineCount + 1)
	requireEqual(t, "segment end count", h.countSegmentEnds(func() []*pb.SignedBallot { return ballots }), 1)
}
