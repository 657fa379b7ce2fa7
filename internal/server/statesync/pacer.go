package statesync

import (
	"github.com/pilgrim-cloud/declog/internal/net/readquota"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/validatorset"
)

// readPacer runs one disk read per peer at a time, within the peer's quota.
type readPacer struct {
	scheduler runloop.Scheduler
	busyPeers validatorset.Set
	quotas    []readquota.Quota
}

func newReadPacer(scheduler runloop.Scheduler, validatorCount int) *readPacer {
	p := &readPacer{scheduler: scheduler}
	for range validatorCount {
		p.quotas = append(p.quotas, readquota.New(validatorCount-1))
	}
	return p
}

// startRead runs read outside the loop as soon as the peer's share allows, then done. read returns the size of
// its result. startRead returns false, and runs neither, if the peer's previous read has not ended.
func (p *readPacer) startRead(peer int, read func() (sizeBytes int), done func()) bool {
	if p.busyPeers.Contains(peer) {
		return false
	}
	p.busyPeers.Add(peer)
	p.scheduler.RunAfter(p.quotas[peer].GetDelay(p.scheduler.GetElapsed()), func() {
		var sizeBytes int
		p.scheduler.RunJob(runloop.PoolDisk, func() { sizeBytes = read() }, func() {
			p.quotas[peer].ChargeBytes(p.scheduler.GetElapsed(), sizeBytes)
			p.busyPeers.Remove(peer)
			done()
		})
	})
	return true
}
