package ledger

import "iter"

// ListPendingHeights iterates, in no order, over the heights at which the pending proposals were first admitted.
func (l *Ledger) ListPendingHeights() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for _, p := range l.pending {
			if !yield(p.firstPosition.Height) {
				return
			}
		}
	}
}
