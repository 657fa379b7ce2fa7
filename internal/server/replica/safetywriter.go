package replica

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/environment"
	"github.com/pilgrim-cloud/declog/internal/server/trace"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// StalledSafetyFileTime is the duration of an operation on the safety file beyond which its disk counts as stalled.
const StalledSafetyFileTime = 5 * time.Second

// safetyWriter runs one write of the safety file at a time. A later write covers all earlier ones,
// so at most one waits, however long the disk stalls.
type safetyWriter struct {
	environment *environment.Environment
	// latest is the last write that was requested. It may be waiting, running or complete.
	latest, waiting *safetyWrite
	// isWriting remains set after a failure, which ends the replica.
	isWriting bool
	startedAt time.Duration
}

type safetyWrite struct {
	write func() error
	done  func()
	// state is set by saveState.
	state      *pb.SafetyState
	isComplete bool
}

// saveState is runWrite for file.Save. If the latest write has the same state, done replaces its callback instead.
func (w *safetyWriter) saveState(file SafetyFile, state *pb.SafetyState, done func()) {
	switch latest := w.latest; {
	case latest == nil || !proto.Equal(latest.state, state):
		w.runWrite(func() error { return file.Save(state) }, done)
		w.latest.state = state
	case latest.isComplete:
		done()
	default:
		latest.done = done
	}
}

// runWrite calls done after write has succeeded. It calls neither if another write replaces this one before its start.
func (w *safetyWriter) runWrite(write func() error, done func()) {
	w.latest = &safetyWrite{write: write, done: done}
	w.waiting = w.latest
	w.startWrite()
}

func (w *safetyWriter) startWrite() {
	next := w.waiting
	if w.isWriting || next == nil {
		return
	}
	w.waiting, w.isWriting, w.startedAt = nil, true, w.environment.GetElapsed()
	w.environment.RunWrite(runloop.PoolOrdering, "watermark_directory", next.write, func() {
		w.environment.RecordStepSince(trace.VoterSafetySync, w.startedAt)
		w.isWriting, next.isComplete = false, true
		w.startWrite()
		next.done()
	})
}

// checkProgress returns an error while the disk is stalled.
func (w *safetyWriter) checkProgress() error {
	if duration := w.environment.GetElapsed() - w.startedAt; w.isWriting && duration > StalledSafetyFileTime {
		return fmt.Errorf("watermark_directory: a write of the safety file has not ended after %v", duration.Round(time.Second))
	}
	return nil
}
