package statesync

import (
	"time"

	"github.com/pilgrim-cloud/declog/internal/server/runloop"
	"github.com/pilgrim-cloud/declog/validatorset"
)

const (
	// clusterReadRate is the rate, in bytes per second, at which one validator can read history from all others
	// together. It asks them in turn, so each grants an equal share.
	clusterReadRate = 256 << 20
	// readBurstTime is the time for which a peer can save up its share.
	readBurstTime = 2 * time.Second
)

// readPacer runs one disk read per peer at a time, at a bounded rate, so that a faulty peer's requests
// take neither the disk nor the network from the others.
type readPacer struct {
	scheduler runloop.Scheduler
	busyPeers validatorset.Set
	// paidUntil holds, by peer, the time by which its share covers all earlier reads.
	paidUntil []time.Duration
}

func newReadPacer(config Config) *readPacer {
	return &readPacer{scheduler: config.Scheduler, paidUntil: make([]time.Duration, config.Log.Committee.GetSize())}
}

// startRead runs read outside the loop as soon as the peer's share allows, then done. read returns the size of
// its result. startRead returns false, and runs neither, if the peer's previous read has not ended.
func (p *readPacer) startRead(peer int, read func() (sizeBytes int), done func()) bool {
	if p.busyPeers.Contains(peer) {
		return false
	}
	p.busyPeers.Add(peer)
	p.scheduler.RunAfter(max(p.paidUntil[peer]-readBurstTime-p.scheduler.GetElapsed(), 0), func() {
		var sizeBytes int
		p.scheduler.RunJob(runloop.PoolDisk, func() { sizeBytes = read() }, func() {
			cost := time.Duration(sizeBytes) * time.Second / clusterReadRate * time.Duration(len(p.paidUntil)-1)
			p.paidUntil[peer] = max(p.paidUntil[peer], p.scheduler.GetElapsed()) + cost
			p.busyPeers.Remove(peer)
			done()
		})
	})
	return true
}
