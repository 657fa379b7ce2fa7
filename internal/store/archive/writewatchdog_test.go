package archive

import (
	"strings"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
)

// slowWriteScheduler delays the end of each job by the writeTime that its work has added.
type slowWriteScheduler struct {
	runloop.Scheduler
	writeTime time.Duration
}

func (s *slowWriteScheduler) RunJob(pool runloop.Pool, work, done func()) {
	s.Scheduler.RunJob(pool, func() { s.writeTime = 0; work() }, func() { s.RunAfter(s.writeTime, done) })
}

func TestHangingWritesAreReportedAsSoonAsHangingReads(t *testing.T) {
	t.Parallel()
	const uploadTime = time.Minute
	for _, isHanging := range []bool{false, true} {
		v := newVirtualCluster(newSealedCluster(t, 4, 20))
		v.advanceFor(environment.MaxProbeInterval)
		service, scheduler := v.services[0], &slowWriteScheduler{Scheduler: v}
		service.env.Scheduler, service.env.Bucket = scheduler, putHookBucket{service.env.Bucket, func(key string) error {
			if key == "large" || isHanging {
				scheduler.writeTime = uploadTime
			}
			return nil
		}}
		service.writer.RunWrite(func() error { return service.env.Bucket.Put("large", []byte{0}) }, func(error) {})
		for elapsed := environment.MaxProbeInterval; elapsed < uploadTime; elapsed += environment.MaxProbeInterval {
			v.advanceFor(environment.MaxProbeInterval)
			if status := service.GetStatus(); strings.Contains(status.GetObjectStoreError(), "no write") != isHanging || status.GetMissingSegments() > 0 {
				t.Fatalf("after %v with isHanging = %t, the status is {%v}", elapsed, isHanging, status)
			}
		}
		if v.advanceFor(2 * environment.MaxProbeInterval); service.getBucketError() != nil {
			t.Errorf("after the upload with isHanging = %t, the error is %v, expected none", isHanging, service.getBucketError())
		}
	}
}
