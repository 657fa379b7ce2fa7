package survey

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/internal/clock"
)

func TestSurveyWaitsForItsTimeoutOnlyIfOverAThirdAreSilent(t *testing.T) {
	for _, test := range []struct {
		silentCount       int
		latency, expected time.Duration
	}{
		{0, time.Millisecond, time.Millisecond},
		{22, time.Millisecond, time.Millisecond + MinGracePeriod},
		{22, 2 * time.Second, 4 * time.Second},
		{23, time.Millisecond, time.Minute},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			startedAt := time.Now()
			results := CollectResults(ctx, 64, MinGracePeriod, func(ctx context.Context, index int) (int, error) {
				if clock.Sleep(ctx, test.latency); index < test.silentCount {
					<-ctx.Done()
				}
				return index, ctx.Err()
			})
			if elapsed := time.Since(startedAt); elapsed != test.expected {
				t.Errorf("%+v: the survey took %v", test, elapsed)
			}
			for index, result := range results {
				if (result.Err != nil) != (index < test.silentCount) || result.Value != index {
					t.Errorf("%+v: result %d is %+v", test, index, result)
				}
			}
		})
	}
}
