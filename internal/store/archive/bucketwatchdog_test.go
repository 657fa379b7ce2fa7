package archive

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/repair"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
)

// hangingScheduler queues the jobs of runloop.PoolArchive, as if all its workers waited for the object store.
type hangingScheduler struct {
	runloop.Scheduler
	queued *[]func()
}

func (s hangingScheduler) RunJob(pool runloop.Pool, work, done func()) {
	if pool == runloop.PoolArchive {
		*s.queued = append(*s.queued, func() { s.Scheduler.RunJob(pool, work, done) })
	} else {
		s.Scheduler.RunJob(pool, work, done)
	}
}

func TestHangingObjectStoresCountAsNoHolders(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	var queued []func()
	for _, service := range v.services[1:] {
		service.env.Scheduler = hangingScheduler{v, &queued}
	}
	if v.advanceFor(environment.MaxProbeInterval); v.services[1].GetStatus().GetObjectStoreError() == "" {
		t.Errorf("object_store_error is empty after %v", environment.MaxProbeInterval)
	}
	v.advanceFor(repair.ReportInterval)
	if redundancy := v.services[0].GetStatus().GetLeastRedundancy(); redundancy != -1 || v.services[0].repairer.Availability.AreReadable(format.NumberRange{First: 0, End: 1}) {
		t.Errorf("least_redundancy is %d, expected -1 and an unreadable segment 0", redundancy)
	}
	for _, service := range v.services {
		service.env.Scheduler = v
	}
	for _, runJob := range queued {
		runJob()
	}
	v.advanceFor(2 * repair.ReportInterval)
	if status := v.services[1].GetStatus(); status.GetObjectStoreError() != "" || status.GetLeastRedundancy() != 2 {
		t.Errorf("the status after the outage is {%v}, expected no error and least_redundancy 2", status)
	}
}

func TestOneReadThatNeverEndsIsReported(t *testing.T) {
	t.Parallel()
	v := newDispersedCluster(t, 4)
	service := v.services[0]
	service.env.Scheduler, service.repairer.Reconciler.Probe.DueAt = hangingScheduler{v, new([]func())}, 0
	service.repairer.Reconciler.ReconcileObjects()
	v.runFor(0)
	service.env.Scheduler = v
	if v.advanceFor(objectstore.S3TransferTimeout + 2*environment.MaxProbeInterval); service.GetStatus().GetObjectStoreError() == "" || service.GetStatus().GetMissingSegments() == 0 {
		t.Errorf("the status is {%v}, expected an error and missing segments", service.GetStatus())
	}
}
