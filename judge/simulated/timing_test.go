package simulated

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/judge"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var timedValidators = []*pb.Validator{{Lineage: "b"}, {Lineage: "c"}, {Lineage: "a"}, {Lineage: "a"}}

func TestLatencyIsLognormalWithAMedianForEachLineage(t *testing.T) {
	for index, expectedMedian := range []float64{2, 4, 1} {
		j := New(Config{MinMedianLatencyMs: 1000, MaxMedianLatencyMs: 4000, LatencySigma: 0.5}, timedValidators, index)
		seconds := make([]float64, 10_000)
		for caseKey := range seconds {
			seconds[caseKey] = j.drawLatency(uint64(caseKey)).Seconds()
		}
		slices.Sort(seconds)
		if median, sigma := seconds[5000], math.Log(seconds[8413]/seconds[5000]); math.Abs(median/expectedMedian-1) > 0.03 || math.Abs(sigma-0.5) > 0.03 {
			t.Errorf("validator %d has median %.2f s and sigma %.2f, expected %v and 0.5", index, median, sigma, expectedMedian)
		}
	}
}

func TestCallsBeyondMaxConcurrencyAreRateLimited(t *testing.T) {
	j := New(Config{MaxConcurrency: 2}, timedValidators, 0)
	if first, second, third := j.StartCall(), j.StartCall(), j.StartCall(); first != nil || second != nil || !judge.IsRateLimit(third) {
		t.Errorf("errors are %v, %v and %v, expected a rate limit for the third call only", first, second, third)
	}
	if j.EndCall(); j.StartCall() != nil {
		t.Error("a call is refused after another has ended")
	}
}

func TestRateLimitPeriodsHaveTheConfiguredInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j, limitedCount := New(Config{RateLimitIntervalMs: 10 * rateLimitPeriodMs}, timedValidators, 0), 0
		for range 2000 {
			if time.Sleep(rateLimitPeriodMs * time.Millisecond); judge.GetRetryDelay(j.StartCall()) > 0 {
				limitedCount++
			}
		}
		if limitedCount < 160 || limitedCount > 240 {
			t.Errorf("%d of 2000 periods are rate-limited, expected about 200", limitedCount)
		}
	})
}
