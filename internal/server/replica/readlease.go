package replica

import (
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/governance"
)

// maxPendingConfirmations bounds the memory of a replica whose ballots are not ordered.
const maxPendingConfirmations = 64

// readLease is a read barrier that runs continually on the ballots that the replica sends anyway, such as the heartbeats of an idle log.
//
// Invariant: the replica has finalized every block that any validator had finalized at the time of confirmed.
// A ballot that is signed after that time follows those blocks, however long the network delays it.
type readLease struct {
	// next belongs to a ballot that is not yet signed, pending to unexecuted ones, and confirmed to the last executed one.
	next      atomic.Pointer[Confirmation]
	pending   []*Confirmation
	confirmed atomic.Pointer[Confirmation]
	// reads have the lease, and await a ballot that needs no clock.
	reads readQueue
}

// Confirmation is a time before the replica signed its ballot with sequence, and the result of that ballot's execution.
type Confirmation struct {
	sequence    uint64
	elapsed     time.Duration
	wallClockMs int64
	state       atomic.Pointer[governance.State]
}

// GetNextConfirmation returns the confirmation of the next own ballot, without requesting one. It is safe for concurrent use.
func (r *Replica) GetNextConfirmation() *Confirmation { return r.readLease.next.Load() }

// GetGovernance returns a state that reflects every block that any validator had finalized before the call of GetNextConfirmation,
// or nil until the ballot is executed. It depends on no clock, and is safe for concurrent use.
func (c *Confirmation) GetGovernance() *governance.State { return c.state.Load() }

// startConfirmation precedes the signature of the ballot with sequence.
func (r *Replica) startConfirmation(sequence uint64) {
	l := &r.readLease
	c := l.next.Swap(&Confirmation{})
	c.sequence, c.elapsed, c.wallClockMs = sequence, r.environment.GetElapsed(), r.config.Scheduler.GetWallClockMs()
	if len(l.pending) < maxPendingConfirmations {
		l.pending = append(l.pending, c)
	}
}

// renewReadLease follows the execution of a block.
func (r *Replica) renewReadLease() {
	for l := &r.readLease; len(l.pending) > 0 && r.outbox.GetExecutedSequence() >= l.pending[0].sequence; l.pending = l.pending[1:] {
		l.pending[0].state.Store(new(r.GetGovernance()))
		l.confirmed.Store(l.pending[0])
	}
	r.readLease.reads.releaseReads(r)
}

// HasReadLease reports whether GetGovernance reflects every block that was finalized more than duration ago.
// A read-only replica always has the lease, because operators have chosen to serve its state, however old. It is safe for concurrent use.
//
// Either clock ends the lease: the monotonic one stops while a machine is suspended, and the wall clock can be set back.
func (r *Replica) HasReadLease(duration time.Duration) bool {
	start := r.readLease.confirmed.Load()
	return r.config.IsReadOnly || start != nil && r.environment.GetElapsed()-start.elapsed < duration &&
		r.config.Scheduler.GetWallClockMs()-start.wallClockMs < duration.Milliseconds()
}
