package replica

import (
	"bytes"
	"fmt"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
)

// RunReadBarrier runs done on the loop: with nil once GetGovernance and GetView reflect every block that any validator
// had finalized before the call, or else with an ErrUnavailable.
//
// It waits until the ledger has executed an own ballot that is signed after the call. That ballot's block follows all
// of those blocks, and they are finalized here even if its own execution is speculative. No clocks are compared.
func (r *Replica) RunReadBarrier(done func(error)) {
	earlierSequence, timeout, startedAt := r.outbox.sequence, 4*r.getOrderingTimeout(), r.getElapsed()
	r.requestHeartbeat()
	var checkProgress func()
	checkProgress = func() {
		if r.chain.speculated != nil {
			r.outbox.recordExecuted(r.chain.speculated.batch)
		}
		switch {
		case r.GetView() == nil || r.hasEpochEnded():
			done(errCatchingUp)
		case r.outbox.executedSequence > earlierSequence && r.GetView().getLogSize() >= r.getFinalizedCheckpoint().GetLogSize():
			done(nil)
		case r.isCutOff():
			done(fmt.Errorf("%w: no block was finalized for %v", ErrUnavailable, r.getElapsed()-r.chain.finalizedAt))
		case r.getElapsed()-startedAt > timeout:
			done(fmt.Errorf("%w: its ballot was not ordered within %v", ErrUnavailable, timeout))
		default:
			r.config.Scheduler.RunAfter(r.getBlockInterval(), checkProgress)
		}
	}
	checkProgress()
}

// recordExecuted compares signatures, because a ballot from before a restart can have any sequence.
func (o *outbox) recordExecuted(batch *ledger.Batch) {
	for _, included := range batch.Ballots {
		for _, sent := range o.inFlight {
			if included.IsValid && bytes.Equal(sent.signature, included.Signed.GetSignature()) {
				o.executedSequence = max(o.executedSequence, sent.sequence)
			}
		}
	}
}
