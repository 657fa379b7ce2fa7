package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/environment"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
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

type recordingSafetyFile struct {
	SafetyFile
	savedEpochs []uint64
}

func (f *recordingSafetyFile) Save(state *pb.SafetyState) error {
	f.savedEpochs = append(f.savedEpochs, state.GetEpoch())
	return nil
}

func TestSafetyWriterSavesARepeatedStateOnce(t *testing.T) {
	scheduler, file := &jobQueueScheduler{}, &recordingSafetyFile{}
	writer := &safetyWriter{environment: &environment.Environment{Scheduler: scheduler}}
	for _, test := range []struct {
		epoch        uint64
		isPrepared   bool
		expectedSave []uint64
	}{{1, true, []uint64{1}}, {1, false, nil}, {2, false, []uint64{2}}, {1, false, []uint64{1}}} {
		file.savedEpochs, scheduler.jobs = nil, nil
		if test.isPrepared {
			writer.saveState(file, &pb.SafetyState{Epoch: test.epoch}, func() {})
		}
		isDone := false
		writer.saveState(file, &pb.SafetyState{Epoch: test.epoch}, func() { isDone = true })
		if isDone && len(scheduler.jobs) > 0 {
			t.Fatalf("state %d counts as saved before its write", test.epoch)
		}
		for index := 0; index < len(scheduler.jobs); index++ {
			scheduler.jobs[index]()
		}
		if !isDone || !slices.Equal(file.savedEpochs, test.expectedSave) {
			t.Errorf("the writes are %v and done is %t, expected %v and true",
				file.savedEpochs, isDone, test.expectedSave)
		}
	}
}
