// Package runloop defines the seam between a replica's single-threaded logic and time, threads and the network.
// A validator process and the deterministic simulator each implement it.
package runloop

import (
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Pool selects the workers that run a job.
type Pool int

const (
	// PoolEvidence runs computation on bundles, on all cores but one.
	PoolEvidence Pool = iota
	// PoolVerdict runs the stages between an unpacked bundle and its verdict, which is due within a round.
	// It has the workers of PoolEvidence, and its jobs start first.
	PoolVerdict
	// PoolOrdering runs computation and writes that ordering waits for. It never queues behind another pool.
	PoolOrdering
	// PoolDisk runs blocking reads and background writes.
	PoolDisk
	// PoolArchive runs requests to the object store, which can be slow or hang until their timeout.
	PoolArchive
	// PoolLookup runs the reads of the search index, so that many searches delay no job of PoolArchive.
	PoolLookup
	// PoolWatermark runs the requests for the watermark in the object store, which must not queue behind those of PoolArchive.
	PoolWatermark
)

// Scheduler runs callbacks one at a time on the loop. Its methods are called only on the loop,
// and they never run a callback before they return.
type Scheduler interface {
	// GetElapsed returns monotonic time since the start of the loop. Timeouts use it. As an exception, a job may call it too.
	GetElapsed() time.Duration
	// GetWallClockMs returns Unix time, which may be skewed and may jump. Only ballot timestamps use it.
	GetWallClockMs() int64
	// RunAfter runs callback on the loop after delay.
	RunAfter(delay time.Duration, callback func())
	// RunJob runs work outside the loop, then done on the loop. The caller bounds its outstanding jobs.
	RunJob(pool Pool, work, done func())
}

// Lane is a separate connection and queue per peer, so that ordering never waits behind bulk data.
type Lane int

const (
	// LaneOrdering carries consensus messages and ballots.
	LaneOrdering Lane = iota
	// LaneBulk carries evidence and state transfer.
	LaneBulk
)

// Network sends messages to other validators without blocking. It may drop any message.
// A message must not be modified after it is sent or received.
type Network interface {
	Send(peer int, lane Lane, message *pb.PeerMessage)
	// Broadcast sends to every validator except the sender.
	Broadcast(lane Lane, message *pb.PeerMessage)
}
