// Package environment holds what all parts of a replica share: identity, clock, network, store and protocol timeouts.
package environment

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/protocol/probe"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/trace"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	"github.com/pilgrim-cloud/declog/signing"
)

// MaintenanceInterval is the period of timeout checks, retransmission and background repair.
const MaintenanceInterval = probe.TickInterval

// Environment is immutable for the life of a replica, except for Trace and Timelines.
type Environment struct {
	// Log is the start of the epoch in which the replica runs.
	Log       *genesis.Log
	Self      int
	Signer    signing.Signer
	Store     *storage.Store
	Scheduler runloop.Scheduler
	Network   runloop.Network
	// IsReceivingBulk, if not nil, reports whether evidence is arriving on any connection.
	IsReceivingBulk func() bool
	// Nonce differs on every start.
	Nonce [32]byte
	// NewSalt is nil except in the simulator.
	NewSalt func() [32]byte
	Logger  *slog.Logger
	// Fail stops the replica.
	Fail      func(error)
	Trace     trace.Trace
	Timelines trace.Timelines
}

// RecordStepSince counts a step that ends now. It must be called on the loop.
func (e *Environment) RecordStepSince(step trace.Step, startedAt time.Duration) {
	e.Trace.RecordStep(step, e.GetElapsed()-startedAt)
}

// GetElapsed returns the monotonic time since the start of the loop.
func (e *Environment) GetElapsed() time.Duration { return e.Scheduler.GetElapsed() }

// GetBlockInterval is genesis.Log.GetBlockInterval.
func (e *Environment) GetBlockInterval() time.Duration { return e.Log.GetBlockInterval() }

// GetLeaderTimeout is genesis.Log.GetLeaderTimeout.
func (e *Environment) GetLeaderTimeout() time.Duration { return e.Log.GetLeaderTimeout() }

// GetResponsiveWindow returns responsive_window_ms.
func (e *Environment) GetResponsiveWindow() time.Duration {
	return time.Duration(e.Log.Parameters.GetResponsiveWindowMs()) * time.Millisecond
}

// GetOrderingTimeout returns the time in which a leader must finalize a ballot. Finality takes more than
// two rounds, so a leader that stays just under the leader timeout in each round exceeds it.
func (e *Environment) GetOrderingTimeout() time.Duration { return 2 * e.GetLeaderTimeout() }

// GetStaggerDelay returns this validator's offset within period.
func (e *Environment) GetStaggerDelay(period time.Duration) time.Duration {
	return period * time.Duration(e.Self) / time.Duration(e.Log.Committee.GetSize())
}

// RunWrite runs write outside the loop, then done. If write fails, it stops the replica instead.
func (e *Environment) RunWrite(pool runloop.Pool, operation string, write func() error, done func()) {
	var err error
	e.Scheduler.RunJob(pool, func() { err = write() }, func() {
		if err != nil {
			e.Fail(fmt.Errorf("%s: %w", operation, err))
			return
		}
		done()
	})
}
