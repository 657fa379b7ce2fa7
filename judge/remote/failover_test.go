package remote

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// mockEndpoint is an agent whose behavior a test replaces. At first it rejects every case.
type mockEndpoint struct {
	Config
	judgeLive, judgeProbe atomic.Pointer[judgeFunc]
	liveCallCount         atomic.Int64
}

func startMockEndpoint(t *testing.T) *mockEndpoint {
	mock := &mockEndpoint{}
	mock.setBehavior(newRejecter("v1"))
	mock.Config = Config{JudgeVersion: "v1", Address: startAgent(t, loopbackAddress, "", nil, mock), MaxConcurrency: 2}
	return mock
}

func (m *mockEndpoint) setBehavior(behavior judgeFunc) {
	m.judgeLive.Store(&behavior)
	m.judgeProbe.Store(&behavior)
}

func (m *mockEndpoint) Judge(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
	if c.Policy.Source.GetDomain() == "probe" {
		return (*m.judgeProbe.Load())(ctx, c)
	}
	behavior := *m.judgeLive.Load()
	m.liveCallCount.Add(1)
	return behavior(ctx, c)
}

// holdLiveCalls makes them reject their cases only after release.
func (m *mockEndpoint) holdLiveCalls() (release func()) {
	released := make(chan struct{})
	m.judgeLive.Store(new(judgeFunc(func(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
		select {
		case <-released:
			return newRejecter("v1")(ctx, c)
		case <-ctx.Done():
			return judge.Judgment{}, ctx.Err()
		}
	})))
	return func() { close(released) }
}

func (m *mockEndpoint) waitForLiveCalls(t *testing.T, count int64) {
	waitUntil(t, "the start of a call", func() bool { return m.liveCallCount.Load() >= count })
}

func (m *mockEndpoint) requireLiveCallCount(t *testing.T, expected int64) {
	t.Helper()
	if actual := m.liveCallCount.Load(); actual != expected {
		t.Errorf("the endpoint has judged %d cases, expected %d", actual, expected)
	}
}

func hangUntilCanceled(ctx context.Context, _ *justification.Case) (judge.Judgment, error) {
	<-ctx.Done()
	return judge.Judgment{}, ctx.Err()
}

func newFailingJudge(err error) judgeFunc {
	return func(context.Context, *justification.Case) (judge.Judgment, error) { return judge.Judgment{}, err }
}

func waitUntil(t *testing.T, event string, isDone func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !isDone(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout of 30 s in the wait for %s", event)
		}
	}
}

// newProbedRouter returns once each endpoint has answered a probe, as after a validator's start.
func newProbedRouter(t *testing.T, options Options, configs ...Config) *Router {
	router := newTestRouter(t, options, configs...)
	require.Value(router.JudgeProbe(t.Context(), buildCase(t, "v1")))
	probed := router.agents["v1"]
	probed.mutex.Lock()
	defer probed.mutex.Unlock()
	for _, e := range probed.endpoints {
		require.NoError(t, probed.waitUntil(t.Context(), func() bool { return e.probeDuration.Duration > 0 }))
	}
	return router
}

// startCall returns a function that requires the call to end with a rejection.
func startCall(t *testing.T, router *Router, c *justification.Case) (requireRejection func()) {
	results := make(chan callResult, 1)
	go func() {
		judgment, err := router.Judge(t.Context(), c)
		results <- callResult{judgment: judgment, err: err}
	}()
	return func() {
		t.Helper()
		waitUntil(t, "the end of a call", func() bool { return len(results) > 0 })
		if result := <-results; result.judgment.Vote.GetVerdict() != pb.Verdict_VERDICT_REJECT {
			t.Fatalf("the vote is {%v} with the error %v, expected a rejection", result.judgment.Vote, result.err)
		}
	}
}

func waitForFaults(t *testing.T, router *Router, count int) (faults []error) {
	t.Helper()
	waitUntil(t, "the expected number of faults", func() bool {
		faults, _ = router.ListFaults("v1")
		return len(faults) == count
	})
	return faults
}

func TestCallsFailOverAndTheEndpointReturns(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	for expectedFault, behavior := range map[string]judgeFunc{
		"hangs":                   hangUntilCanceled,
		"status 503":              newFailingJudge(&judge.TransientError{Cause: errors.New("status 503")}),
		"is rate-limited":         newFailingJudge(&judge.TransientError{IsRateLimit: true, Cause: errors.New("status 429")}),
		"fails on the probe case": newFailingJudge(errors.New("internal error")),
		"reports the version":     newRejecter("replaced"),
	} {
		t.Run(expectedFault, func(t *testing.T) {
			t.Parallel()
			faulty, working := startMockEndpoint(t), startMockEndpoint(t)
			router, c := newProbedRouter(t, longTimeouts, faulty.Config, working.Config), buildCase(t, "v1")
			faulty.setBehavior(behavior)
			startCall(t, router, c)()
			require.ErrorContains(t, waitForFaults(t, router, 1)[0], expectedFault)
			if judgment, err := router.JudgeProbe(t.Context(), c); judgment.Vote.GetVerdict() != pb.Verdict_VERDICT_REJECT {
				t.Errorf("the probe has the vote {%v} and the error %v, expected the verdict of the working endpoint", judgment.Vote, err)
			}
			faulty.setBehavior(newRejecter("v1"))
			waitForFaults(t, router, 0)
			startCall(t, router, c)()
			faulty.requireLiveCallCount(t, 2)
			working.requireLiveCallCount(t, 1)
		})
	}
}

func TestWorkingEndpointKeepsACaseOnWhichItFails(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	for expected, behavior := range map[pb.AbstentionReason]judgeFunc{
		pb.AbstentionReason_ABSTENTION_REASON_JUDGE_TIMEOUT:     hangUntilCanceled,
		pb.AbstentionReason_ABSTENTION_REASON_JUDGE_UNAVAILABLE: newFailingJudge(errors.New("malformed item")),
	} {
		t.Run(expected.String(), func(t *testing.T) {
			t.Parallel()
			first, second := startMockEndpoint(t), startMockEndpoint(t)
			router := newProbedRouter(t, Options{JudgeTimeout: time.Hour, CallTimeout: 5 * time.Second}, first.Config, second.Config)
			first.judgeLive.Store(&behavior)
			if judgment, err := router.Judge(t.Context(), buildCase(t, "v1")); judgment.Vote.GetAbstentionReason() != expected {
				t.Errorf("the vote is {%v} with the error %v, expected %v", judgment.Vote, err, expected)
			}
			first.requireLiveCallCount(t, 1)
			second.requireLiveCallCount(t, 0)
			waitForFaults(t, router, 0)
		})
	}
}

func TestHungCallsInAllSlotsAreRepeatedAtTheRecovery(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	mock := startMockEndpoint(t)
	router, c := newProbedRouter(t, longTimeouts, mock.Config), buildCase(t, "v1")
	mock.setBehavior(hangUntilCanceled)
	requireFirst, requireSecond := startCall(t, router, c), startCall(t, router, c)
	require.ErrorContains(t, waitForFaults(t, router, 1)[0], "hangs")
	_, err := router.JudgeProbe(t.Context(), c)
	require.ErrorIs(t, err, ErrUnavailable)
	_, err = router.Judge(t.Context(), c)
	require.ErrorIs(t, err, judge.ErrNotSent)
	mock.setBehavior(newRejecter("v1"))
	requireFirst()
	requireSecond()
	mock.requireLiveCallCount(t, 4)
}

func TestTimeoutOfAHungEndpointIsNotAttributedToTheCase(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	mock := startMockEndpoint(t)
	router := newProbedRouter(t, Options{JudgeTimeout: time.Hour, CallTimeout: 7 * time.Second}, mock.Config)
	mock.setBehavior(hangUntilCanceled)
	_, err := router.Judge(t.Context(), buildCase(t, "v1"))
	require.ErrorIs(t, err, ErrUnavailable)
}

func TestPausedEndpointKeepsItsCall(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	mock := startMockEndpoint(t)
	router, releaseProbes := newProbedRouter(t, longTimeouts, mock.Config), mock.holdLiveCalls()
	mock.judgeProbe.Store(mock.judgeLive.Load())
	release := mock.holdLiveCalls()
	requireRejection := startCall(t, router, buildCase(t, "v1"))
	waitForFaults(t, router, 1)
	releaseProbes()
	waitUntil(t, "the end of the recovery", func() bool {
		paused := router.agents["v1"]
		paused.mutex.Lock()
		defer paused.mutex.Unlock()
		return paused.endpoints[0].fault == nil && paused.endpoints[0].recoveredAt.IsZero()
	})
	release()
	requireRejection()
	mock.requireLiveCallCount(t, 1)
}

func TestCallsThatHangUndetectedGiveUpTheirSlots(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	mock := startMockEndpoint(t)
	router, c := newProbedRouter(t, longTimeouts, mock.Config), buildCase(t, "v1")
	startCall(t, router, c)()
	release := mock.holdLiveCalls()
	requireFirst, requireSecond := startCall(t, router, c), startCall(t, router, c)
	mock.waitForLiveCalls(t, 3)
	mock.setBehavior(newRejecter("v1"))
	startCall(t, router, c)()
	release()
	requireFirst()
	requireSecond()
	if mock.requireLiveCallCount(t, 4); router.GetMaxConcurrency("v1") != 2 {
		t.Errorf("GetMaxConcurrency is %d after all calls, expected 2", router.GetMaxConcurrency("v1"))
	}
}

func TestSerialEndpointKeepsItsSlowCase(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	serial, other := startMockEndpoint(t), startMockEndpoint(t)
	router := newProbedRouter(t, longTimeouts, serial.Config, other.Config)
	owner := router.agents["v1"]
	owner.mutex.Lock()
	owner.endpoints[0].isResumable, owner.endpoints[0].isConcurrent = false, false // Server always states resumable.
	owner.mutex.Unlock()
	release := serial.holdLiveCalls()
	serial.judgeProbe.Store(serial.judgeLive.Load())
	requireRejection := startCall(t, router, buildCase(t, "v1"))
	waitForFaults(t, router, 1)
	release()
	requireRejection()
	other.requireLiveCallCount(t, 0)
}
