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
