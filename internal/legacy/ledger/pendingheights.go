package ledger

import "iter"

// ListPendingHeights iterates, in no order, over the heights at which the pending proposals were first admitted.
// The second value is true for an observation.
func (l *Ledger) ListPendingHeights() iter.Seq2[uint64, bool] {
	return func(yield func(uint64, bool) bool) {
		for _, p := range l.pending {
			if !yield(p.firstPosition.Height, p.isObservation()) {
				return
			}
		}
	}
}
