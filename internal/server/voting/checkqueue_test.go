package voting

import (
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
)

// checkFixture runs one job at a time, those of PoolVerdict first.
type checkFixture struct {
	runloop.Scheduler
	queue    *checkQueue
	now      time.Duration
	jobs     map[runloop.Pool][]func()
	finished []string
}

func newCheckFixture() *checkFixture {
	f := &checkFixture{jobs: map[runloop.Pool][]func(){}}
	f.queue = newCheckQueue(f, 2)
	return f
}

func (f *checkFixture) GetElapsed() time.Duration { return f.now }

func (f *checkFixture) RunAfter(_ time.Duration, callback func()) {
	f.RunJob(runloop.PoolVerdict, callback, func() {})
}

func (f *checkFixture) RunJob(pool runloop.Pool, work, done func()) {
	f.jobs[pool] = append(f.jobs[pool], func() { work(); done() })
}

func (f *checkFixture) addChecks(client string, count int, estimatedTime, duration time.Duration) {
	for range count {
		f.queue.runCheck(check{
			client: client, estimatedTime: estimatedTime,
			work: func() { f.now += duration }, done: func() { f.finished = append(f.finished, client) },
		})
	}
}

func (f *checkFixture) runJobs() (finished []string) {
	for {
		pool := runloop.PoolVerdict
		if len(f.jobs[pool]) == 0 {
			pool = runloop.PoolEvidence
		}
		if len(f.jobs[pool]) == 0 {
			finished, f.finished = f.finished, nil
			return finished
		}
		job := f.jobs[pool][0]
		f.jobs[pool] = f.jobs[pool][1:]
		job()
	}
}

func TestCostlyChecksDelayOnlyTheirClient(t *testing.T) {
	t.Parallel()
	f := newCheckFixture()
	f.addChecks("large", 100, time.Millisecond, 10*time.Millisecond)
	f.addChecks("medium", 5, time.Millisecond, time.Millisecond)
	f.addChecks("small", 2, time.Microsecond, time.Microsecond)
	expected := []string{"small", "small", "large", "medium", "medium", "medium", "medium", "medium", "large"}
	if finished := f.runJobs(); len(finished) != 107 || !slices.Equal(finished[:len(expected)], expected) {
		t.Fatalf("the checks ended in the order %v, expected 107 that begin with %v", finished, expected)
	}
	if len(f.queue.clients) > 0 {
		t.Fatalf("%d idle clients remain, expected 0", len(f.queue.clients))
	}
}

func TestSlowCheckMakesTheNextOneCostlyDespiteItsEstimate(t *testing.T) {
	t.Parallel()
	f := newCheckFixture()
	for _, test := range []struct {
		duration      time.Duration
		expectedFirst string
	}{{minSlowCheckTime, "slow"}, {0, "other"}, {0, "slow"}} {
		f.addChecks("slow", 1, time.Microsecond, test.duration)
		f.addChecks("other", 1, time.Microsecond, 0)
		if finished := f.runJobs(); finished[0] != test.expectedFirst {
			t.Fatalf("the checks ended in the order %v, expected %q first", finished, test.expectedFirst)
		}
	}
}
