package consensus

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// initialFetchBytes take less than the default leader timeout over a link of 2 Mbit/s.
	initialFetchBytes = 128 << 10
	minFetchBytes     = 16 << 10
	// maxFetchTimeoutFactor bounds the timeout for a large block, in leader timeouts.
	maxFetchTimeoutFactor = 16
)

// fetchWindow adapts block requests to the replica's link. A request that times out is repeated at another peer, and on a slow link
// the duplicates would delay each other without end. Only responses change the window, so a partition does not. The zero value is ready.
type fetchWindow struct {
	maxBytes uint64
	// lateTimes holds, by peer, the response time of a late single block, which no smaller request divides. Any other response clears it.
	lateTimes map[int]time.Duration
}

func (w *fetchWindow) getMaxBytes() uint64 { return cmp.Or(w.maxBytes, initialFetchBytes) }

// getTimeout extends leaderTimeout once more than byzantineCount peers have sent late single blocks, so that liars cannot lengthen it.
func (w *fetchWindow) getTimeout(leaderTimeout time.Duration, byzantineCount int) time.Duration {
	if len(w.lateTimes) <= byzantineCount {
		return leaderTimeout
	}
	return min(2*slices.Sorted(maps.Values(w.lateTimes))[len(w.lateTimes)-1-byzantineCount], maxFetchTimeoutFactor*leaderTimeout)
}

// recordInvalidBlock undoes the growth that a quick response with uncertified blocks has caused.
func (w *fetchWindow) recordInvalidBlock() { w.maxBytes = min(w.getMaxBytes(), initialFetchBytes) }

// recordResponse takes a response with blocks, which has arrived responseTime after its request. timeout is the leader timeout.
func (w *fetchWindow) recordResponse(peer, blockCount int, responseBytes uint64, responseTime, timeout time.Duration) {
	maxBytes := w.getMaxBytes()
	if responseTime > timeout && blockCount == 1 && responseBytes > maxBytes {
		if w.lateTimes == nil {
			w.lateTimes = map[int]time.Duration{}
		}
		w.lateTimes[peer] = responseTime
		return
	}
	clear(w.lateTimes)
	switch {
	case responseTime > timeout:
		w.maxBytes = max(maxBytes/2, minFetchBytes)
	case responseBytes < maxBytes:
	case responseTime < timeout/4:
		w.maxBytes = min(4*maxBytes, MaxPayloadBytes)
	case responseTime < timeout/2:
		w.maxBytes = min(2*maxBytes, MaxPayloadBytes)
	}
}
