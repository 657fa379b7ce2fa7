package node

import (
	"errors"
	"net"
	"sync/atomic"
	"time"
)

const (
	// minEpochPollInterval is the tick at which a node whose replica makes no progress may ask another node for later epochs.
	minEpochPollInterval = 250 * time.Millisecond
	maxEpochPollTicks    = 25
)

// epochPollBackoff doubles the interval between polls up to maxEpochPollTicks. Each poll costs a TLS handshake,
// so a constant interval would add load to a cluster that has stalled for lack of CPU.
type epochPollBackoff struct {
	intervalTicks, elapsedTicks int
	hasDialFailed               atomic.Bool
}

// advanceTick reports whether a poll is due. A failed dial cost no handshake, so the next address is due at once.
func (b *epochPollBackoff) advanceTick() bool {
	if b.elapsedTicks++; !b.hasDialFailed.Swap(false) {
		if b.elapsedTicks < b.intervalTicks {
			return false
		}
		b.intervalTicks = min(max(2*b.intervalTicks, 1), maxEpochPollTicks)
	}
	b.elapsedTicks = 0
	return true
}

func (b *epochPollBackoff) resetInterval() { b.intervalTicks = 0 }

// recordFailure takes the error of a poll. It is safe for concurrent use.
func (b *epochPollBackoff) recordFailure(err error) {
	if opError, ok := errors.AsType[*net.OpError](err); ok && opError.Op == "dial" {
		b.hasDialFailed.Store(true)
	}
}
