package remote

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestDeliveryIsCheckedAfterTheWaitForASlot(t *testing.T) {
	mock := startMockEndpoint(t)
	release := mock.holdLiveCalls()
	router := newTestRouter(t, longTimeouts, mock.Config)
	errRedacted, errs := errors.New("redacted"), make(chan error, 3)
	var isRedacted atomic.Bool
	callJudge := func() {
		_, err := router.JudgeIfPermitted(t.Context(), buildCase(t, "v1"), func(context.Context) error {
			if isRedacted.Load() {
				return errRedacted
			}
			return nil
		})
		errs <- err
	}
	go callJudge()
	go callJudge()
	mock.waitForLiveCalls(t, 2)
	go callJudge()
	waitUntil(t, "a queued call", func() bool {
		target := router.agents["v1"]
		target.mutex.Lock()
		defer target.mutex.Unlock()
		return target.queuedCount == 1
	})
	isRedacted.Store(true)
	release()
	require.ErrorIs(t, errors.Join(<-errs, <-errs, <-errs), errRedacted)
	mock.requireLiveCallCount(t, 2)
}
