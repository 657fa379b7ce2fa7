package ingress

import (
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/environment"
	"github.com/pilgrim-cloud/declog/internal/server/load"
)

// queueProbeInterval applies until queueProbeIdleTimeout after the last proposal.
const queueProbeInterval, queueProbeIdleTimeout = 25 * time.Millisecond, time.Second

// queueProbe measures how long work on evidence waits for this validator's CPUs. A probe is an empty job, and so passes
// a timer, the workers' queue and the loop's bulk lane. One is due or in flight at any time.
type queueProbe struct {
	scheduler  runloop.Scheduler
	controller *load.Controller
	// getEvidenceQueueTime returns the wait ahead of the workers' queue.
	getEvidenceQueueTime func() time.Duration
	// dueAt is the scheduled start of the current probe, and activeUntil the end of queueProbeIdleTimeout.
	dueAt, activeUntil time.Duration
}

func (p *queueProbe) scheduleProbe(queueTime time.Duration) {
	now, interval := p.scheduler.GetElapsed(), environment.MaintenanceInterval
	if now < p.activeUntil {
		interval = max(p.dueAt+queueProbeInterval-now, 0)
	}
	p.dueAt = now + interval
	p.controller.RecordQueueTime(queueTime, interval)
	p.scheduler.RunAfter(interval, func() { p.scheduler.RunJob(runloop.PoolEvidence, func() {}, p.finishProbe) })
}

func (p *queueProbe) finishProbe() {
	p.scheduleProbe(p.scheduler.GetElapsed() - p.dueAt + p.getEvidenceQueueTime())
}

func (p *queueProbe) recordActivity() {
	p.activeUntil = p.scheduler.GetElapsed() + queueProbeIdleTimeout
}
