package replica

import (
	"sync/atomic"
	"time"
)

// readLease is a read barrier that runs continually on the ballots that the replica sends anyway, such as the heartbeats of an idle log.
//
// Invariant: the replica has finalized every block that any validator had finalized at the time of confirmed.
// A ballot that is signed after that time follows those blocks, however long the network delays it.
//
//	pending  confirmed  State
//	nil      nil        This run of this epoch has executed no block
//	set      nil        It has executed no own ballot that was signed after pending, so it has no lease
//	set      set        The lease runs from confirmed, and the next such ballot moves it to pending
type readLease struct {
	pending   *leaseStart
	confirmed atomic.Pointer[leaseStart]
}

// leaseStart is a time at which the replica had signed no ballot above sequence.
type leaseStart struct {
	sequence    uint64
	elapsed     time.Duration
	wallClockMs int64
}

// renewReadLease follows the execution of a block.
func (r *Replica) renewReadLease() {
	if pending := r.readLease.pending; pending == nil || r.outbox.GetExecutedSequence() > pending.sequence {
		r.readLease.confirmed.Store(pending)
		r.readLease.pending = &leaseStart{sequence: r.outbox.GetSequence(), elapsed: r.environment.GetElapsed(), wallClockMs: r.config.Scheduler.GetWallClockMs()}
	}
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
