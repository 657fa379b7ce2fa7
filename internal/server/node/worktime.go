package node

import (
	"context"
	"crypto/ed25519"
	"math"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/internal/clock"
)

// The meter takes workSampleCount samples, and publishes their minimum from minWorkSampleCount on.
const workSampleInterval, minWorkSampleCount, workSampleCount = 20 * time.Millisecond, 50, 500

// workTimeMeter measures the speed of the processor by the least time that the check of a signature has taken.
// A mean would rise with the process's own load, so that each leader would look slower than its followers.
// It is safe for concurrent use.
type workTimeMeter struct{ minNanoseconds atomic.Int64 }

// measureWorkTime returns after about 10 s, or when ctx ends.
func (m *workTimeMeter) measureWorkTime(ctx context.Context) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	publicKey, signature := key.Public().(ed25519.PublicKey), ed25519.Sign(key, nil)
	minTime := time.Duration(math.MaxInt64)
	for count := 1; count <= workSampleCount && clock.Sleep(ctx, workSampleInterval); count++ {
		for range 3 { // The first check fills the caches.
			startedAt := time.Now()
			ed25519.Verify(publicKey, nil, signature)
			minTime = min(minTime, time.Since(startedAt))
		}
		if count >= minWorkSampleCount {
			m.minNanoseconds.Store(int64(minTime))
		}
	}
}

// getWorkTime returns 0 until there are enough samples.
func (m *workTimeMeter) getWorkTime() time.Duration { return time.Duration(m.minNanoseconds.Load()) }
