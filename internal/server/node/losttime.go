package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pilgrim-cloud/declog/internal/clock"
)

const (
	// The meter sleeps for a random time around meanSampleInterval, so that it cannot follow the period of a CPU quota.
	meanSampleInterval = 50 * time.Millisecond
	// Late sleeps count over about five seconds. Stolen time is exact, and counts from one read to the next.
	// A read takes about a millisecond on a large host.
	lostTimeSampleCount, samplesPerRead = 96, 10
	// minStallTime exceeds the time for which Go's scheduler lets busy goroutines delay a timer.
	minStallTime = 25 * time.Millisecond
)

// lostTimeMeter estimates the share of the time in which the host does not run the process, whatever the process does.
// It combines two shares: the CPU time that the hypervisor steals, and the sleeps that end much too late.
// One long pause counts as one sleep. It is safe for concurrent use.
type lostTimeMeter struct {
	mutex sync.Mutex
	// samples is oldest first.
	samples []lostTimeSample
}

type lostTimeSample struct {
	isLate bool
	// stolenSeconds and totalSeconds are the host's counters for all CPUs.
	stolenSeconds, totalSeconds float64
}

// measureLostTime runs until ctx ends.
func (m *lostTimeMeter) measureLostTime(ctx context.Context) {
	var sample lostTimeSample
	for count := 0; ; count++ {
		duration, startedAt := meanSampleInterval/2+rand.N(meanSampleInterval), time.Now()
		if !clock.Sleep(ctx, duration) {
			return
		}
		if sample.isLate = time.Since(startedAt)-duration >= minStallTime; count%samplesPerRead == 0 {
			sample.stolenSeconds, sample.totalSeconds = readStolenTime()
		}
		m.addSample(sample)
	}
}

func (m *lostTimeMeter) addSample(sample lostTimeSample) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.samples = append(slices.Delete(m.samples, 0, len(m.samples)/lostTimeSampleCount), sample)
}

// getLostShare returns 0 until the meter has read the stolen time twice.
func (m *lostTimeMeter) getLostShare() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.samples) <= samplesPerRead {
		return 0
	}
	lateCount, first, last := 0, m.samples[len(m.samples)-1-samplesPerRead], m.samples[len(m.samples)-1]
	for _, sample := range m.samples {
		if sample.isLate {
			lateCount++
		}
	}
	// A small share counts half, so that the chance in so few samples makes none of equally slow hosts stand out.
	lateShare := float64(lateCount) / lostTimeSampleCount
	share := lateShare * (1 + lateShare) / 2
	if first.totalSeconds > 0 && last.totalSeconds > first.totalSeconds {
		share += (1 - share) * (last.stolenSeconds - first.stolenSeconds) / (last.totalSeconds - first.totalSeconds)
	}
	return share
}
