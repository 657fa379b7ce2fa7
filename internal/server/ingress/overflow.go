package ingress

import (
	"fmt"
	"math"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// One validator must not stop the admission of the others, whose hot windows may be far larger. It stops following the log instead,
// but only while the others order and commit without it. They decide that, because its own ledger is stale. Liars cannot prolong the pause,
// because the honest members of a stalled or degraded quorum report 0.

// CheckOverflow returns an error while the replica must store nothing further.
func (in *Ingress) CheckOverflow() error { return in.overflowError }

// HandleLoadReport records the report of a member of the committee.
func (in *Ingress) HandleLoadReport(peer int, report *pb.LoadReport) {
	in.pinnedSizes.RecordSize(peer, report.GetPinnedKib(), in.config.GetElapsed())
}

func (in *Ingress) updateOverflow() {
	if sizeKib := in.getPinnedKib(); in.pinnedSizes.UpdateOwn(sizeKib, in.config.GetElapsed()) {
		report := &pb.PeerMessage_LoadReport{LoadReport: &pb.LoadReport{PinnedKib: sizeKib}}
		in.config.Network.Broadcast(runloop.LaneOrdering, &pb.PeerMessage{Body: report})
	}
	usage, hadOverflowed := in.config.Store.GetWindowUsage(), in.overflowError != nil
	in.overflowError = nil
	if usage.IsFull && usage.UsedBytes > usage.LimitBytes && in.pinnedSizes.CountAbove(usage.GetFullBytes()) >= in.config.Log.Committee.GetQuorumSize() {
		in.overflowError = fmt.Errorf("%w: it has stopped following the log, because the other validators keep more data than its hot_window_bytes of %d", ErrUnavailable, usage.LimitBytes)
	}
	// This pause holds even if the others need the validator, because a full disk would outlast the outage. Its own upload ends it, which needs no block.
	if usage.KeepsIrreplaceable && usage.UsedBytes > usage.LimitBytes {
		in.overflowError = fmt.Errorf("%w: it has stopped following the log, because its hot window of %d bytes is full of shards of an earlier committee that too few object stores hold; repair its object store",
			ErrUnavailable, usage.LimitBytes)
	}
	if in.overflowError != nil && !hadOverflowed {
		in.config.Logger.Error("the hot window has overflowed", "error", in.overflowError)
	}
}

// getPinnedKib returns the field of pb.LoadReport.
func (in *Ingress) getPinnedKib() uint32 {
	usage := in.config.Store.GetWindowUsage()
	if usage.IsFull || in.config.CheckReadiness() != nil || in.config.Speculative.IsDegraded() {
		return 0
	}
	return uint32(min(usage.UnsealedBytes>>10, math.MaxUint32))
}
