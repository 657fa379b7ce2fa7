package remote

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
)

func TestProbeIsSentAfterThePushbackOfALiveCase(t *testing.T) {
	live, probe := buildCase(t, "v1"), buildCase(t, "v1")
	probe.ExpiresAtMs++
	address := startAgent(t, loopbackAddress, "", nil, judgeFunc(func(ctx context.Context, c *justification.Case) (judge.Judgment, error) {
		if c.ExpiresAtMs == live.ExpiresAtMs {
			return judge.Judgment{}, &judge.TransientError{RetryAfter: 200 * time.Millisecond, Cause: errors.New("status 503")}
		}
		return newRejecter("v1")(ctx, c)
	}))
	router := newTestRouter(t, longTimeouts, Config{JudgeVersion: "v1", Address: address})
	_, err := router.Judge(t.Context(), live)
	require.ErrorIs(t, err, ErrUnavailable)
	_, err = router.JudgeProbe(t.Context(), probe)
	require.NoError(t, err)
}

func TestWaitingProbePrecedesOtherCalls(t *testing.T) {
	var delay pushback
	now := time.Unix(0, 0)
	delay.recordError(now, &judge.TransientError{RetryAfter: time.Second, Cause: ErrUnavailable})
	require.ErrorIs(t, delay.reserveNextCall(now), ErrUnavailable)
	now = now.Add(time.Second)
	require.ErrorIs(t, delay.checkDelay(now), ErrUnavailable)
	require.NoError(t, delay.reserveNextCall(now))
	require.NoError(t, delay.checkDelay(now.Add(reservationDuration)))
}

func TestProbeStaysWithinMaxConcurrency(t *testing.T) {
	blocker, started, _ := newBlocker()
	router := newTestRouter(t, longTimeouts, Config{JudgeVersion: "v1", Address: startAgent(t, loopbackAddress, "", nil, blocker), MaxConcurrency: 2})
	liveCtx, cancelLive := context.WithCancel(t.Context())
	defer cancelLive()
	c := buildCase(t, "v1")
	for range 2 {
		go func() { _, _ = router.Judge(liveCtx, c) }()
		<-started
	}
	go func() { _, _ = router.JudgeProbe(t.Context(), c) }()
	select {
	case <-started:
		t.Fatal("the probe is a third call, but max_concurrency is 2")
	case <-time.After(300 * time.Millisecond):
	}
	cancelLive()
	<-started
}
