package client

import (
	"context"
	"reflect"
	"testing"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// buildTimeBeforeSuspension returns what time.Now gave before a suspension that has just ended: an earlier wall time with the current monotonic reading.
func buildTimeBeforeSuspension(t *testing.T, suspension time.Duration) time.Time {
	t.Helper()
	before := time.Now().Add(-suspension)
	*(*int64)(reflect.ValueOf(&before).Elem().FieldByName("ext").Addr().UnsafePointer()) += int64(suspension)
	if monotonicAge, wallAge := time.Since(before), time.Since(before.Round(0)); monotonicAge > wallAge-suspension/2 {
		t.Fatalf("the monotonic age is %v and the wall age %v, expected a difference of %v", monotonicAge, wallAge, suspension)
	}
	return before
}

// V5-470.
func TestSuspensionOfTheMachineAgesAnAnswerAndAPrecondition(t *testing.T) {
	for suspension, expectedCount := range map[time.Duration]int{maxClaimAge / 10: 1, maxClaimAge + time.Second: 2} {
		sentAt, requestCount := buildTimeBeforeSuspension(t, suspension), 0
		require.Value(repeatWhileLate(t.Context(), func() (int, time.Time, error) {
			if requestCount++; requestCount > 1 {
				sentAt = time.Now()
			}
			return 0, sentAt, nil
		}))
		checkCount := 1
		precondition := &Precondition{checkedAt: buildTimeBeforeSuspension(t, suspension), Check: func(context.Context) error {
			checkCount++
			return nil
		}}
		require.Value(precondition.refreshCheck(t.Context()))
		if requestCount != expectedCount || checkCount != expectedCount {
			t.Errorf("a suspension of %v gives %d requests and %d checks, expected %d of each", suspension, requestCount, checkCount, expectedCount)
		}
	}
}
