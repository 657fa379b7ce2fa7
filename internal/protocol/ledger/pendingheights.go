package ledger

import (
	"iter"
	"slices"
)

// ListPendingHeights iterates, in no order, over heights at which pending proposals were first admitted. They include
// the lowest and the highest of all, and those of the observations, for which the second value is true.
func (l *Ledger) ListPendingHeights() iter.Seq2[uint64, bool] {
	mayHaveObservations := slices.ContainsFunc(l.domains, l.isObserved)
	return func(yield func(uint64, bool) bool) {
		for p := range l.proposalOrder.listValues() {
			if len(p.attempts) == 0 {
				continue
			}
			if !yield(p.firstPosition.Height, p.isObservation()) {
				return
			}
			if !mayHaveObservations { // A status request must not walk a backlog.
				break
			}
		}
		for p := range l.proposalOrder.listValuesBackward() {
			if len(p.attempts) > 0 {
				yield(p.firstPosition.Height, p.isObservation())
				return
			}
		}
	}
}
