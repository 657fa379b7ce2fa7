package repair

import (
	"math"
	"time"

	"github.com/pilgrim-cloud/declog/internal/store/archive/environment"
)

const (
	// maxObjectMemoryBytes bounds the objects that are being rebuilt, and maxWindowBytes the spans that are requested and not yet decoded.
	maxObjectMemoryBytes = 112 << 20
	maxWindowBytes       = 64 << 20
	// A span that takes maxQueueDelay longer than the fastest indicates a queue on the link.
	maxQueueDelay = 250 * time.Millisecond
	// maxFallbackCount keeps the rebuilds that fetch single runs within the peers' quotas for reads.
	maxFallbackCount = 2
)

// throttle bounds the memory, bandwidth and cores of all rebuilds together.
type throttle struct {
	env                             *environment.Environment
	memory, window, cores, fallback semaphore
	// nextSpanAt enforces the repair rate.
	nextSpanAt time.Duration
	minDelay   time.Duration
}

func newThrottle(env *environment.Environment) *throttle {
	return &throttle{
		env: env, memory: semaphore{capacity: maxObjectMemoryBytes}, cores: semaphore{capacity: uint64(env.RepairCoreCount)},
		fallback: semaphore{capacity: maxFallbackCount}, minDelay: math.MaxInt64,
	}
}

// admitSpan calls fetch once the window and the repair rate allow byteCount more bytes.
func (t *throttle) admitSpan(byteCount uint64, fetch func(release func())) {
	t.window.acquireWeight(byteCount, func(release func()) {
		now := t.env.Scheduler.GetElapsed()
		startAt := max(t.nextSpanAt, now)
		t.nextSpanAt = startAt + environment.GetTransferTime(byteCount, t.env.RepairRate)
		t.env.Scheduler.RunAfter(startAt-now, func() { fetch(release) })
	})
}

// resizeWindow takes the time in which a span of byteCount bytes has arrived.
func (t *throttle) resizeWindow(byteCount uint64, delay time.Duration) {
	if t.minDelay = min(t.minDelay, delay); delay-t.minDelay > maxQueueDelay {
		t.window.capacity -= min(t.window.capacity, byteCount/2)
	} else {
		t.window.capacity = min(t.window.capacity+byteCount, maxWindowBytes)
	}
}
