package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/environment"
)

// jobQueueScheduler collects jobs, and runs none.
type jobQueueScheduler struct {
	runloop.Scheduler
	jobs []func()
}

func (*jobQueueScheduler) GetElapsed() time.Duration { return 0 }

func (s *jobQueueScheduler) RunJob(_ runloop.Pool, work, done func()) {
	s.jobs = append(s.jobs, work, done)
}

func TestStalledSafetyWriterKeepsOnlyTheLastWrite(t *testing.T) {
	scheduler := &jobQueueScheduler{}
	writer := &safetyWriter{environment: &environment.Environment{Scheduler: scheduler}}
	var written, completed []int
	for index := range 100 {
		writer.runWrite(func() error { written = append(written, index); return nil }, func() { completed = append(completed, index) })
	}
	for index := 0; index < len(scheduler.jobs); index++ {
		scheduler.jobs[index]()
	}
	if expected := []int{0, 99}; !slices.Equal(written, expected) || !slices.Equal(completed, expected) {
		t.Errorf("writes %v ran and %v completed, expected %v", written, completed, expected)
	}
}
