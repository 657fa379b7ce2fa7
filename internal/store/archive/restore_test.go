package archive

import (
	"syscall"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
	"github.com/pilgrim-cloud/declog/internal/store/archive/repair"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
)

// failedDiskBucket fails every read, and every write unless acceptsWrites is set.
type failedDiskBucket struct {
	objectstore.Bucket
	acceptsWrites bool
	putCount      int
}

func (*failedDiskBucket) Get(string) ([]byte, error) { return nil, syscall.EIO }

func (*failedDiskBucket) GetRange(string, uint64, uint64) ([]byte, error) { return nil, syscall.EIO }

func (b *failedDiskBucket) Put(key string, data []byte) error {
	if b.putCount++; !b.acceptsWrites {
		return syscall.EIO
	}
	return b.Bucket.Put(key, data)
}

func TestFailedDiskCausesFewRebuilds(t *testing.T) {
	const step = 200 * time.Millisecond
	// The scrub makes two passes over the two objects before its first interval.
	for acceptsWrites, maxRebuildCount := range map[bool]int{true: 4, false: 16} {
		cluster := newVirtualCluster(newSealedCluster(t, 4, 20))
		service := cluster.services[0]
		bucket := &failedDiskBucket{Bucket: service.env.Bucket, acceptsWrites: acceptsWrites}
		service.env.Bucket, service.env.ScrubInterval = bucket, 24*time.Hour
		for range 10 * time.Minute / step {
			service.repairer.Reconciler.ReconcileObjects()
			cluster.runFor(step)
		}
		if bucket.putCount == 0 || bucket.putCount > maxRebuildCount {
			t.Errorf("%d rebuilds in 10 minutes with acceptsWrites = %t, expected 1 to %d", bucket.putCount, acceptsWrites, maxRebuildCount)
		}
	}
}

func TestScrubPassOverThreeYearsTakesThirtyDays(t *testing.T) {
	const objectBytes, objectCount, day = 16 << 20, 8_164_800, 24 * time.Hour
	for rate, expected := range map[uint64]time.Duration{0: 30 * day, repair.MinScrubRate: 189 * day} {
		if passTime := repair.GetScrubPeriod((environment.Options{ScrubRate: rate}), objectBytes, objectCount) * objectCount; passTime.Round(time.Minute) != expected {
			t.Errorf("a pass with ScrubRate %d takes %v, expected %v", rate, passTime, expected)
		}
	}
	if period := repair.GetScrubPeriod((environment.Options{}), objectBytes, 1000); period != 2*time.Second {
		t.Errorf("an object of a small archive takes %v, expected 2s", period)
	}
}

func TestRebuildSlowsDownButContinuesWhileEvidenceWaitsForACore(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 20))
	env := v.services[0].env
	env.Scheduler = latencyScheduler{v, 10 * time.Millisecond}
	idle, busy := v.measureRebuild(0), v.measureRebuild(10*time.Millisecond)
	if busy <= 4*idle || busy > 17*idle {
		t.Errorf("the rebuild took %v with a queue and %v without, expected 4 to 17 times as long", busy, idle)
	}
}

// V5-137: on saturated cores each job waits, and the jobs of evidence wait for seconds. Neither wait is work of the rebuild.
func TestRebuildDoesNotPauseForTheTimeThatItsJobsWait(t *testing.T) {
	t.Parallel()
	v := newVirtualCluster(newSealedCluster(t, 4, 20))
	env := v.services[0].env
	env.Scheduler = latencyScheduler{v, 100 * time.Millisecond}
	if idle, busy := v.measureRebuild(0), v.measureRebuild(time.Second); busy <= idle || busy > 2*idle {
		t.Errorf("the rebuild took %v with a queue and %v without, expected 1 to 2 times as long", busy, idle)
	}
}

// measureRebuild returns the duration of validator 0's rebuild of the first segment, while jobs of evidence take queueTime.
func (v *virtualCluster) measureRebuild(queueTime time.Duration) (duration time.Duration) {
	service, startedAt := v.services[0], v.now
	v.decodeTime = queueTime
	service.repairer.Reconciler.Restorer.RestoreObject(service.env.GetCatalog()[0], func(err error) {
		duration = require.Value(v.now-startedAt, err)
	})
	v.runFor(time.Minute)
	return duration
}
