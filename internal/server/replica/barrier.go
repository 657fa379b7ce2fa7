package replica

import (
	"fmt"

	"github.com/pilgrim-cloud/declog/internal/server/ingress"
)

// RunReadBarrier runs done on the loop: with nil once GetGovernance and GetView reflect every block that any validator
// had finalized before the call, or else with an ingress.ErrUnavailable.
//
// It waits until the ledger has executed an own ballot that is signed after the call. That ballot's block follows all
// of those blocks, and they are finalized here even if its own execution is speculative. No clocks are compared.
// A read-only replica signs no ballot. It passes once it follows no chain and too few validators can sign to continue one,
// because it then serves a backup, however old.
func (r *Replica) RunReadBarrier(done func(error)) {
	earlierSequence, timeout, startedAt := r.outbox.GetSequence(), 4*r.environment.GetOrderingTimeout(), r.environment.GetElapsed()
	r.requestHeartbeat()
	var checkProgress func()
	checkProgress = func() {
		switch {
		case r.config.IsReadOnly && r.GetView() != nil && r.finalized.IsCutOff():
			err := r.core.CheckReadOnlyPeers()
			if err != nil {
				err = fmt.Errorf("%w: %w", ingress.ErrUnavailable, err)
			}
			done(err)
		case r.GetView() == nil || r.finalized.HasEpochEnded():
			done(ingress.ErrCatchingUp)
		case r.hasPassedBarrier(earlierSequence):
			done(nil)
		case r.finalized.IsCutOff():
			done(fmt.Errorf("%w: no block was finalized for %v", ingress.ErrUnavailable, r.finalized.GetStallDuration()))
		case r.environment.GetElapsed()-startedAt > timeout:
			done(fmt.Errorf("%w: its ballot was not ordered within %v", ingress.ErrUnavailable, timeout))
		default:
			r.config.Scheduler.RunAfter(r.environment.GetBlockInterval(), checkProgress)
		}
	}
	checkProgress()
}

// hasPassedBarrier reports whether the ledger has executed an own ballot after the one with earlierSequence,
// and the view covers the finalized entries.
func (r *Replica) hasPassedBarrier(earlierSequence uint64) bool {
	view := r.GetView()
	return r.outbox.GetExecutedSequence() > earlierSequence && view != nil && !r.finalized.HasEpochEnded() &&
		view.GetLogSize() >= r.finalized.GetCheckpoint().GetLogSize()
}

// IsReadOnly is safe for concurrent use.
func (r *Replica) IsReadOnly() bool { return r.config.IsReadOnly }
