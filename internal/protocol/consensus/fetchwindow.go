package consensus

import (
	"cmp"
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
	// largeBlockTimeout is set while single blocks, which no smaller request divides, arrive late.
	largeBlockTimeout time.Duration
}

func (w *fetchWindow) getMaxBytes() uint64 { return cmp.Or(w.maxBytes, initialFetchBytes) }

// recordResponse takes a response with blocks, which has arrived responseTime after its request. timeout is the leader timeout.
func (w *fetchWindow) recordResponse(blockCount int, responseBytes uint64, responseTime, timeout time.Duration) {
	maxBytes := w.getMaxBytes()
	w.largeBlockTimeout = 0
	switch {
	case responseTime > timeout && blockCount == 1 && responseBytes > maxBytes:
		w.largeBlockTimeout = min(2*responseTime, maxFetchTimeoutFactor*timeout)
	case responseTime > timeout:
		w.maxBytes = max(maxBytes/2, minFetchBytes)
	case responseBytes < maxBytes:
	case responseTime < timeout/4:
		w.maxBytes = min(4*maxBytes, MaxPayloadBytes)
	case responseTime < timeout/2:
		w.maxBytes = min(2*maxBytes, MaxPayloadBytes)
	}
}
