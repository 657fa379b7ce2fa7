package runloop

import (
	"container/heap"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/internal/clock"
)

const (
	// maxBulkBatch is the number of bulk callbacks that run before the loop returns to ordering callbacks and
	// timers. It bounds the delay of ordering, and keeps a flood of ordering messages from starving bulk data.
	maxBulkBatch = 16
	// minOrderingWorkers keeps a worker free for computation while others block in fsync.
	minOrderingWorkers = 4
	minEvidenceWorkers = 2
	diskWorkers        = 8
	archiveWorkers     = 16
	// LookupWorkers is the size of PoolLookup.
	LookupWorkers = 32
)

// Loop is the Scheduler of a validator process: one goroutine for callbacks, and workers for jobs.
type Loop struct {
	getElapsed func() time.Duration
	timers     timerHeap
	pools      [PoolWatermark + 1]*workerPool
	observe    func(Interval, time.Duration)

	mutex  sync.Mutex
	posted [LaneBulk + 1][]func()
	// completed holds the completions of LaneBulk. They get up to three quarters of each batch. Otherwise a verdict
	// would wait for the whole backlog of messages again after each job on its bundle, and after its judge call.
	completed []func()
	wakeup    chan struct{}
	// firstPostedAt is the time of the first callback in posted.
	firstPostedAt [LaneBulk + 1]time.Duration

	isStopped  atomic.Bool
	stopped    chan struct{}
	goroutines sync.WaitGroup
}

// Start starts a loop and its workers.
func Start() *Loop { return StartWithClock(clock.StartStopwatch()) }

// StartWithClock is Start with another source of GetElapsed, such as the fake clock of a test.
func StartWithClock(getElapsed func() time.Duration) *Loop {
	l := &Loop{getElapsed: getElapsed, wakeup: make(chan struct{}, 1), stopped: make(chan struct{}), observe: func(Interval, time.Duration) {}}
	coreCount := GetCoreCount()
	// Go polls the network promptly only on an idle core, so evidence must leave one to ordering.
	l.pools[PoolEvidence] = startWorkerPool(l, max(coreCount-1, minEvidenceWorkers))
	l.pools[PoolVerdict] = l.pools[PoolEvidence]
	l.pools[PoolOrdering] = startWorkerPool(l, max(coreCount, minOrderingWorkers))
	l.pools[PoolDisk] = startWorkerPool(l, diskWorkers)
	l.pools[PoolArchive] = startWorkerPool(l, archiveWorkers)
	l.pools[PoolLookup] = startWorkerPool(l, LookupWorkers)
	l.pools[PoolWatermark] = startWorkerPool(l, 1)
	l.goroutines.Go(l.run)
	return l
}

// GetElapsed implements Scheduler. Any goroutine may call it.
func (l *Loop) GetElapsed() time.Duration { return l.getElapsed() }

// GetWallClockMs implements Scheduler.
func (l *Loop) GetWallClockMs() int64 { return time.Now().UnixMilli() }

// RunAfter implements Scheduler. Timers have the priority of LaneOrdering.
func (l *Loop) RunAfter(delay time.Duration, callback func()) {
	l.timers.add(l.GetElapsed()+max(delay, 0), callback)
}

// RunJob implements Scheduler. Completions of PoolOrdering and PoolVerdict have the priority of LaneOrdering.
func (l *Loop) RunJob(pool Pool, work, done func()) {
	l.pools[pool].add(job{work: work, done: done, pool: pool})
}

// Post runs callback on the loop, after the earlier callbacks of the same lane. LaneOrdering has priority.
// Any goroutine may call it. It never blocks, so the caller bounds its outstanding callbacks.
// After Stop, it drops the callback.
func (l *Loop) Post(lane Lane, callback func()) {
	if l.isStopped.Load() {
		return
	}
	l.mutex.Lock()
	if len(l.posted[lane]) == 0 {
		l.firstPostedAt[lane] = l.GetElapsed()
	}
	l.posted[lane] = append(l.posted[lane], callback)
	l.mutex.Unlock()
	l.wakeLoop()
}

// PostCompletion is Post for the result of work that the loop has started. It overtakes other bulk callbacks.
func (l *Loop) PostCompletion(lane Lane, done func()) {
	if lane == LaneOrdering || l.isStopped.Load() {
		l.Post(lane, done)
		return
	}
	l.mutex.Lock()
	l.completed = append(l.completed, done)
	l.mutex.Unlock()
	l.wakeLoop()
}

func (l *Loop) wakeLoop() {
	select {
	case l.wakeup <- struct{}{}:
	default:
	}
}

// Stop drops all queued callbacks, timers and jobs. It does not block, so a callback may call it.
func (l *Loop) Stop() {
	if l.isStopped.Swap(true) {
		return
	}
	close(l.stopped)
	for _, pool := range l.pools {
		pool.wakeWorkers()
	}
}

// GetStopped returns a channel that Stop closes.
func (l *Loop) GetStopped() <-chan struct{} { return l.stopped }

// Wait blocks until Stop was called and the running callback and jobs have returned.
func (l *Loop) Wait() { l.goroutines.Wait() }

func (l *Loop) run() {
	alarm := time.NewTimer(0)
	defer alarm.Stop()
	var alarmTimer *timer
	var ordering, completed, remainingCompleted, bulk, remainingBulk []func()
	var wokenAt time.Duration
	for !l.isStopped.Load() {
		now := l.GetElapsed()
		l.mutex.Lock()
		l.observeWait(LaneOrdering, now)
		ordering, l.posted[LaneOrdering] = l.posted[LaneOrdering], ordering[:0]
		if len(remainingBulk) == 0 {
			l.observeWait(LaneBulk, now)
			bulk, l.posted[LaneBulk] = l.posted[LaneBulk], bulk[:0]
			remainingBulk = bulk
		}
		if len(remainingCompleted) == 0 {
			completed, l.completed = l.completed, completed[:0]
			remainingCompleted = completed
		}
		l.mutex.Unlock()

		// Messages precede timers, so that a delayed loop sees a message before the timeout that it prevents.
		l.runCallbacks(ordering)
		l.runExpiredTimers()
		if len(remainingCompleted)+len(remainingBulk) > 0 {
			completedCount := min(len(remainingCompleted), maxBulkBatch-min(len(remainingBulk), maxBulkBatch/4))
			bulkCount := min(len(remainingBulk), maxBulkBatch-completedCount)
			l.runCallbacks(remainingCompleted[:completedCount])
			l.runCallbacks(remainingBulk[:bulkCount])
			remainingCompleted, remainingBulk = remainingCompleted[completedCount:], remainingBulk[bulkCount:]
			continue
		}

		now = l.GetElapsed()
		l.observe(IntervalBusy, now-wokenAt)
		if first := l.timers.getFirst(); first != nil && first != alarmTimer {
			alarmTimer = first
			alarm.Reset(first.deadline - now)
		}
		select {
		case <-l.wakeup:
		case <-alarm.C:
			alarmTimer = nil
		case <-l.stopped:
		}
		wokenAt = l.GetElapsed()
		l.observe(IntervalIdle, wokenAt-now)
	}
}

func (l *Loop) runCallbacks(callbacks []func()) {
	for index, callback := range callbacks {
		if l.isStopped.Load() {
			return
		}
		callbacks[index] = nil
		callback()
	}
}

// runExpiredTimers skips the timers that it causes, so one that re-arms itself without delay cannot block the loop.
func (l *Loop) runExpiredTimers() {
	now, endSequence := l.GetElapsed(), l.timers.nextSequence
	for !l.isStopped.Load() {
		if first := l.timers.getFirst(); first == nil || first.deadline > now || first.sequence >= endSequence {
			return
		}
		heap.Pop(&l.timers).(*timer).callback()
	}
}
