package client

import (
	"cmp"
	"time"

	"github.com/pilgrim-cloud/declog/internal/net/rpc"
)

const (
	// defaultStorageDelay applies until a hint has one.
	defaultStorageDelay = 300 * time.Millisecond
	minReceiptTimeout   = 30 * time.Millisecond
	minStorageTimeout   = 60 * time.Millisecond
	// sendTimePerSubmission is the client's own time for one submission of a burst.
	sendTimePerSubmission = 500 * time.Microsecond
	// smallUploadBytes get no transfer time, because sending them twice costs little.
	smallUploadBytes = 256 << 10
	// maxTimeoutExtension bounds how long the progress of other requests postpones a timeout, because an ingress may hold back one.
	maxTimeoutExtension = baseHedgeDelay / 2
)

// phase is the progress that a validator has reported for one request of a submission. Each phase has one timeout,
// after which the client asks another validator about the proposal.
//
//	Progress  The request awaits                  Timeout
//	Sent      Its receipt, or a lookup's answer   A third of the storage delay, and the transfer
//	Received  Storage by a quorum                 Twice the storage delay
//	Stored    The decision                        Twice the mean latency, because the report is unverified
type phase struct {
	progress    rpc.Progress
	startedAt   time.Time
	uploadBytes uint64
}

// recordProgress returns the phase that begins now.
func (p *pool) recordProgress(target *endpoint, progress rpc.Progress) *phase {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target.reportedAt[progress] = time.Now()
	return &phase{progress: progress, startedAt: target.reportedAt[progress]}
}

// getPhaseDeadline returns the end of the timeout of a submission's request.
// A burst shares a connection and the ingress's queues, so the timeout restarts whenever another request there leaves the same phase.
func (p *pool) getPhaseDeadline(pending *sentRequest) time.Time {
	current := cmp.Or(pending.responder.phase.Load(), &phase{startedAt: pending.startedAt})
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state := &p.current.Load().steering
	storageDelay, burstTime := cmp.Or(state.hint.storageDelay, defaultStorageDelay), time.Duration(p.unstoredCount)*sendTimePerSubmission
	timeout := min(max(2*storageDelay, minStorageTimeout)+burstTime, baseHedgeDelay)
	switch current.progress {
	case rpc.ProgressStored:
		return current.startedAt.Add(min(max(2*time.Duration(p.meanLatency), timeout), maxProgressDelay))
	case rpc.ProgressSent: // A new connection takes three round trips.
		timeout = min(max(storageDelay/3, minReceiptTimeout)+3*state.roundTrip+burstTime, baseHedgeDelay) +
			getTransferTime(max(current.uploadBytes, smallUploadBytes)-smallUploadBytes)
	}
	extension := pending.target.reportedAt[current.progress+1].Sub(current.startedAt)
	return current.startedAt.Add(timeout + min(max(extension, 0), timeout, maxTimeoutExtension))
}
