package runloop

import (
	"slices"
	"testing"
	"time"
)

// queueScheduler queues timers and jobs in one list.
type queueScheduler struct {
	Scheduler
	callbacks []func()
	jobCount  int
}

func (s *queueScheduler) RunAfter(_ time.Duration, callback func()) {
	s.callbacks = append(s.callbacks, callback)
}

func (s *queueScheduler) RunJob(_ Pool, work, done func()) {
	s.callbacks = append(s.callbacks, work, done)
	s.jobCount++
}

func TestBatcherCompletesEveryJobInOrder(t *testing.T) {
	scheduler := &queueScheduler{}
	batcher := NewBatcher(scheduler, PoolEvidence)
	var expected, completed []int
	for index := range 2*maxBatchedJobs + 1 {
		var result int
		batcher.RunJob(func() { result = index }, func() { completed = append(completed, result) })
		expected = append(expected, index)
	}
	for index := 0; index < len(scheduler.callbacks); index++ {
		scheduler.callbacks[index]()
	}
	if !slices.Equal(completed, expected) || scheduler.jobCount != 3 {
		t.Fatalf("%d jobs completed %v, expected 3 jobs and %v", scheduler.jobCount, completed, expected)
	}
}
