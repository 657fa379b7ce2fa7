package replica

import "fmt"

var errDraining = fmt.Errorf("%w: it is shutting down", ErrUnavailable)

// Drain prepares for a shutdown: the replica admits no more proposals and resigns whenever it leads.
// It continues to vote, and to complete the submissions that it has admitted.
func (r *Replica) Drain() {
	r.isDraining = true
	r.ingress.updateCapacity()
	r.core.Resign()
	r.tickCore()
}
