package load

import (
	"slices"
	"testing"
	"time"
)

// runPipeline offers one burst and a rate to a cluster that stores up to capacity per second after a constant delay, following 20 s
// of 500 per second at warmupDelay. It returns the refused count, and the mean rate and largest started count of the last 20 of 30 s.
// There is a low-rate client.
func runPipeline(rate, burstSize, capacity int, warmupDelay, delay time.Duration) (refusedCount, storedRate, maxStarted int) {
	const warmupTicks, ticksPerSecond = 100, int(time.Second / tick)
	var startedAt []time.Duration
	var lastStoredAt time.Duration
	window, waitingCount := NewWindow(16), 0
	limits := window.Update(Sample{Interval: tick})
	for index := range warmupTicks + 150 {
		now, offeredCount, currentDelay := time.Duration(index)*tick, rate/ticksPerSecond, delay
		if index < warmupTicks {
			offeredCount, currentDelay = 500/ticksPerSecond, warmupDelay
		} else if index == warmupTicks+1 {
			offeredCount += burstSize
		}
		sample := Sample{Interval: tick, ActiveIngressCount: 5, HasLowRateClient: true}
		for ; len(startedAt) > 0 && now-startedAt[0] >= currentDelay && sample.StoredCount < capacity/ticksPerSecond; startedAt = startedAt[1:] {
			sample.StoredCount, sample.TotalStorageDelay, lastStoredAt = sample.StoredCount+1, sample.TotalStorageDelay+now-startedAt[0], now
		}
		startedCount := min(max(limits.MaxStarted-len(startedAt), 0), waitingCount+offeredCount)
		startedAt = append(startedAt, slices.Repeat([]time.Duration{now}, startedCount)...)
		excessCount := min(max(waitingCount+offeredCount-startedCount-limits.MaxWaiting, 0), offeredCount)
		waitingCount, refusedCount = waitingCount+offeredCount-startedCount-excessCount, refusedCount+excessCount

		sample.StartedCount, sample.ClusterStoredCount, sample.HasRefused = len(startedAt), sample.StoredCount, excessCount > 0
		sample.LongestWait = time.Duration(waitingCount) * time.Second / time.Duration(rate)
		sample.LongestUnstored, sample.StorageGap = now-startedAt[0], now-max(startedAt[0], lastStoredAt)
		if limits = window.Update(sample); index >= warmupTicks+50 {
			storedRate, maxStarted = storedRate+sample.StoredCount, max(maxStarted, len(startedAt))
		}
	}
	return refusedCount, storedRate / 20, maxStarted
}

func TestConstantDelayIsNotOverload(t *testing.T) {
	if refusedCount, _, _ := runPipeline(500, 0, 1000, tick, 1600*time.Millisecond); refusedCount != 0 {
		t.Errorf("%d submissions were refused, expected 0", refusedCount)
	}
}

func TestRefusedBurstDoesNotTurnAConstantDelayIntoAnOverload(t *testing.T) {
	if refusedCount, _, _ := runPipeline(500, 1000, 1000, tick, 1600*time.Millisecond); refusedCount == 0 || refusedCount > 1000 {
		t.Errorf("%d submissions were refused, expected only a part of the burst", refusedCount)
	}
}

func TestOverloadKeepsTheThroughputWithAShortQueue(t *testing.T) {
	if _, rate, maxQueued := runPipeline(5000, 0, 1000, tick, tick); rate < 950 || maxQueued > 500 {
		t.Errorf("%d per second were stored with up to %d waiting, expected at least 950 with at most 500", rate, maxQueued)
	}
	if _, rate, _ := runPipeline(5000, 0, 1000, tick, time.Second); rate < 400 {
		t.Errorf("with a longer delay too, %d per second were stored, expected at least 400", rate)
	}
}

func TestOverloadOfDistantValidatorsKeepsTheThroughput(t *testing.T) {
	if _, rate, _ := runPipeline(10_000, 0, 2000, 3*tick, 3*tick); rate < 1900 {
		t.Errorf("%d per second were stored, expected at least 1900", rate)
	}
}

// The delay rises without any pause of storage, so at first it looks like a queue.
func TestWindowRecoversFromADelayThatItCannotRemove(t *testing.T) {
	const delay, rate = 1500 * time.Millisecond, 200
	window, limits := NewWindow(16), WindowLimits{MaxStarted: rate}
	for range time.Minute / tick {
		startedCount := min(limits.MaxStarted, int(rate*delay.Seconds()))
		storedCount := int(time.Duration(startedCount) * tick / delay)
		limits = window.Update(Sample{
			Interval: tick, ActiveIngressCount: 5, StartedCount: startedCount, StoredCount: storedCount, ClusterStoredCount: storedCount,
			TotalStorageDelay: time.Duration(storedCount) * delay, LongestUnstored: delay, HasRefused: startedCount == limits.MaxStarted,
		})
	}
	if window.IsOverloaded() {
		t.Errorf("the window is overloaded with the size %d, expected more than %.0f", limits.MaxStarted, rate*delay.Seconds())
	}
}

func TestPauseOfAllStorageDoesNotPostponeItsOwnRefusals(t *testing.T) {
	window, limits := NewWindow(8), WindowLimits{}
	for age := tick; age <= maxStorageDelay+maxUnconfirmedBaseDelay+tick; age += tick {
		limits = window.Update(Sample{Interval: tick, ActiveIngressCount: 1, StartedCount: 8, LongestUnstored: age, StorageGap: age})
	}
	if limits.MaxWaiting != 0 {
		t.Errorf("MaxWaiting is %d after 3 s without storage, expected 0", limits.MaxWaiting)
	}
}
