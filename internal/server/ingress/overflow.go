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
	if in.overflowError != nil && !hadOverflowed {
		in.config.Logger.Error("the hot window is too small", "error", in.overflowError)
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
