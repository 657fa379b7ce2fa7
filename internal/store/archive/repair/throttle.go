package repair

import (
	"math"
	"sync"
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
)

const (
	// maxObjectMemoryBytes bounds the objects that are being rebuilt, and maxWindowBytes the spans that are requested and not yet decoded.
	maxObjectMemoryBytes = 160 << 20
	maxWindowBytes       = 64 << 20
	// A span that takes maxQueueDelay longer than the fastest indicates a queue on the link.
	maxQueueDelay = 250 * time.Millisecond
	// maxFallbackCount keeps the rebuilds that fetch single runs within the peers' quotas for reads.
	maxFallbackCount = 2
	// After decodingSlice of work, a core pauses for as long once for each queueTimePerPause that proposals wait for a core,
	// and at most maxPauseFactor times. See journal/decisions/rebuild-priority.md.
	decodingSlice     = 5 * time.Millisecond
	queueTimePerPause = 250 * time.Microsecond
	maxPauseFactor    = 15
)

// throttle bounds the memory, bandwidth and cores of the own rebuilds and the help with those of peers together.
type throttle struct {
	env                             *environment.Environment
	memory, window, cores, fallback semaphore
	// nextTransferAt enforces the repair rate.
	nextTransferAt time.Duration
	minDelay       time.Duration
	// decodingTime is the work since the last measurement of the queue time.
	decodingTime time.Duration
}

func newThrottle(env *environment.Environment) *throttle {
	return &throttle{
		env: env, memory: semaphore{capacity: maxObjectMemoryBytes}, cores: semaphore{capacity: uint64(env.RepairCoreCount)},
		fallback: semaphore{capacity: maxFallbackCount}, minDelay: math.MaxInt64,
	}
}

// admitSpan calls fetch once the window and the repair rate allow byteCount more bytes.
func (t *throttle) admitSpan(byteCount uint64, fetch func(release func())) {
	t.window.acquireWeight(byteCount, func(release func()) { t.admitTransfer(byteCount, func() { fetch(release) }) })
}

// admitTransfer calls fetch once the repair rate allows byteCount more bytes.
func (t *throttle) admitTransfer(byteCount uint64, fetch func()) {
	now := t.env.Scheduler.GetElapsed()
	startAt := max(t.nextTransferAt, now)
	t.nextTransferAt = startAt + environment.GetTransferTime(byteCount, t.env.RepairRate)
	t.env.Scheduler.RunAfter(startAt-now, fetch)
}

// resizeWindow takes the time in which a span of byteCount bytes has arrived.
func (t *throttle) resizeWindow(byteCount uint64, delay time.Duration) {
	if t.minDelay = min(t.minDelay, delay); delay-t.minDelay > maxQueueDelay {
		t.window.capacity -= min(t.window.capacity, byteCount/2)
	} else {
		t.window.capacity = min(t.window.capacity+byteCount, maxWindowBytes)
	}
}

// runDecoding runs decode in a job, and then done on the loop. The pace of decoding also limits fetches and uploads.
func (t *throttle) runDecoding(decode, done func()) {
	scheduler := t.env.Scheduler
	t.cores.acquireWeight(1, func(release func()) {
		startedAt := scheduler.GetElapsed()
		var workTime time.Duration
		scheduler.RunJob(runloop.PoolArchive, func() {
			workStartedAt := scheduler.GetElapsed()
			decode()
			workTime = scheduler.GetElapsed() - workStartedAt
		}, func() {
			// The waits for a worker and for the loop count only up to decodingSlice, because on saturated cores they far exceed the work.
			if t.decodingTime += max(workTime, min(scheduler.GetElapsed()-startedAt, decodingSlice)); t.decodingTime < decodingSlice {
				release()
			} else {
				t.yieldCore(release)
			}
			done()
		})
	})
}

// yieldCore times an empty job in the pool of the proposals' evidence, and calls release after the resulting pause.
// The longest pause does not wait for that job.
func (t *throttle) yieldCore(release func()) {
	scheduler := t.env.Scheduler
	queuedAt, decodingTime := scheduler.GetElapsed(), t.decodingTime
	t.decodingTime = 0
	release = sync.OnceFunc(release)
	scheduler.RunAfter(min(maxPauseFactor*decodingTime, environment.RetryDelay), release)
	scheduler.RunJob(runloop.PoolEvidence, func() {}, func() {
		if factor := int64((scheduler.GetElapsed() - queuedAt) / queueTimePerPause); factor < maxPauseFactor {
			scheduler.RunAfter(time.Duration(factor)*decodingTime, release)
		}
	})
}
