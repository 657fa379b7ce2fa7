package api

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/pilgrim-cloud/declog/internal/clock"
)

const (
	// transitionTimeout bounds the time for which calls wait for a validator that is late, or for a missing quorum.
	transitionTimeout = 3 * time.Second
	// responsivenessTimeout bounds the wait for the first ballots of the validators that a commit needs.
	responsivenessTimeout  = 500 * time.Millisecond
	transitionPollInterval = 5 * time.Millisecond
	// maxReplayCount replayed submissions may await their storage at a time. So they take only the capacity that new
	// ones leave, and do not fill the queue of permits.
	maxReplayCount = 32
	// replaySlotTimeout keeps a slow upload or a slow dispersal from delaying the other replays.
	replaySlotTimeout = time.Second
)

// epochTransition is the time from the end of an epoch until the validator admits proposals in the next.
//
// Invariant: no submission starts before the transition is over, and those that waited for it start oldest first.
// Their judges have most probably answered, so they give the epoch its first commits.
type epochTransition struct {
	over chan struct{}

	mutex        sync.Mutex
	waiting      []waitingSubmission
	startedCount int
}

type waitingSubmission struct {
	arrivedAt time.Time
	ctx       context.Context
	// started receives the function that releases the submission's slot.
	started chan func()
}

// startTransition takes a function that returns nil until there is a Server of a later epoch.
func startTransition(ctx context.Context, logger *slog.Logger, findSuccessor func() *Server) *epochTransition {
	t := &epochTransition{over: make(chan struct{})}
	go func() {
		getElapsed := clock.StartStopwatch()
		defer func() {
			logger.Info("resuming the calls that waited for the next epoch", "submissions", t.finishTransition(),
				"duration_ms", getElapsed().Milliseconds())
		}()
		ctx, cancel := context.WithTimeout(ctx, transitionTimeout)
		defer cancel()
		pollUntil(ctx, func() bool { return findSuccessor() != nil && !findSuccessor().isStarting() })
		ctx, cancel = context.WithTimeout(ctx, responsivenessTimeout)
		defer cancel()
		pollUntil(ctx, func() bool { return !findSuccessor().awaitsBallots(ctx) })
	}()
	return t
}

func pollUntil(ctx context.Context, isDone func() bool) {
	for ctx.Err() == nil && !isDone() {
		clock.Sleep(ctx, transitionPollInterval)
	}
}

// isStarting reports whether the validator is a member that admits no proposal yet.
func (s *Server) isStarting() bool {
	if _, isMember := s.config.Log.FindValidatorByName(s.config.Name); !isMember {
		return false
	}
	backend, _, err := getView(s.config)
	return err != nil || !backend.Replica.IsReadOnly() && backend.Replica.GetIngress().CheckCapacity() != nil
}

func (s *Server) awaitsBallots(ctx context.Context) bool {
	backend := s.config.GetBackend()
	if backend == nil {
		return false
	}
	awaits, _ := callOnLoop(ctx, backend, func(done func(bool, error)) { done(backend.Replica.AwaitsBallots(), nil) })
	return awaits
}

func (t *epochTransition) finishTransition() (waitingCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	close(t.over)
	slices.SortFunc(t.waiting, func(a, b waitingSubmission) int { return a.arrivedAt.Compare(b.arrivedAt) })
	waitingCount = len(t.waiting)
	t.startSubmissions()
	return waitingCount
}

func (t *epochTransition) isOver() bool {
	select {
	case <-t.over:
		return true
	default:
		return false
	}
}

// waitForSlot returns when the submission may start, or when ctx ends. releaseSlot may be called repeatedly.
func (t *epochTransition) waitForSlot(ctx context.Context, arrivedAt time.Time) (releaseSlot func()) {
	started := make(chan func(), 1)
	t.mutex.Lock()
	t.waiting = append(t.waiting, waitingSubmission{arrivedAt: arrivedAt, ctx: ctx, started: started})
	t.startSubmissions()
	t.mutex.Unlock()
	select {
	case releaseSlot = <-started:
		return releaseSlot
	case <-ctx.Done():
		return func() {}
	}
}

// startSubmissions requires the mutex.
func (t *epochTransition) startSubmissions() {
	for t.isOver() && len(t.waiting) > 0 && t.startedCount < maxReplayCount {
		next := t.waiting[0]
		if t.waiting[0], t.waiting = (waitingSubmission{}), t.waiting[1:]; next.ctx.Err() != nil {
			continue
		}
		t.startedCount++
		releaseSlot := sync.OnceFunc(func() {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			t.startedCount--
			t.startSubmissions()
		})
		time.AfterFunc(replaySlotTimeout, releaseSlot)
		next.started <- releaseSlot
	}
}
