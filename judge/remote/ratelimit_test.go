package remote

import (
	"errors"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/judge"
)

func TestRateLimitOnCasesIsAFaultAlthoughTheProbePasses(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	for name, isCaseAssessed := range map[string]bool{"until a case is assessed": true, "until no case is sent": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mock := startMockEndpoint(t)
			router, c := newProbedRouter(t, longTimeouts, mock.Config), buildCase(t, "v1")
			mock.judgeLive.Store(new(newFailingJudge(&judge.TransientError{IsRateLimit: true, RetryAfter: time.Nanosecond, Cause: errors.New("status 429")})))
			waitUntil(t, "a fault after an assessed probe", func() bool {
				_, _ = router.Judge(t.Context(), c)
				waitUntil(t, "an assessed probe", func() bool {
					_, err := router.JudgeProbe(t.Context(), c)
					return err == nil
				})
				_, hasWorkingEndpoint := router.ListFaults("v1")
				return !hasWorkingEndpoint
			})
			if mock.setBehavior(newRejecter("v1")); isCaseAssessed {
				require.Value(router.Judge(t.Context(), c))
				if faults, _ := router.ListFaults("v1"); len(faults) > 0 {
					t.Errorf("the faults after an assessed case are %v, expected none", faults)
				}
			}
			waitForFaults(t, router, 0)
		})
	}
}
