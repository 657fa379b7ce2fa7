package ingress

import (
	"fmt"
	"math"
)

// One validator must not stop the admission of the others, whose hot windows may be far larger. It stops following the log instead,
// but only while the others order and commit without it. They decide that, because its own ledger is stale. Liars cannot prolong the pause,
// because the honest members of a stalled or degraded quorum report 0.

// CheckOverflow returns an error while the replica must store nothing further.
func (in *Ingress) CheckOverflow() error { return in.overflowError }

func (in *Ingress) updateOverflow() {
	usage, hadOverflowed := in.config.Store.GetWindowUsage(), in.overflowError != nil
	in.overflowError = nil
	if usage.IsFull && usage.UsedBytes > usage.LimitBytes && in.monitor.reports.CountPinnedAbove(usage.GetFullBytes()) >= in.config.Log.Committee.GetQuorumSize() {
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
func (m *loadMonitor) getPinnedKib() uint32 {
	usage := m.config.Store.GetWindowUsage()
	if usage.IsFull || m.config.CheckReadiness() != nil || m.config.Speculative.IsDegraded() {
		return 0
	}
	return uint32(min(usage.UnsealedBytes>>10, math.MaxUint32))
}
