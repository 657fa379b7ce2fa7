package transport

import (
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
)

// GetRoundTrip returns the network's round-trip time to peer, or 0 if it is unknown. It is safe for concurrent use.
func (t *Transport) GetRoundTrip(peer int) time.Duration {
	if c := t.connections[peer][runloop.LaneOrdering].Load(); c != nil {
		return c.socket.getMinRoundTrip()
	}
	return 0
}

// bulkIdleTimeout bridges the gap between two large frames on a busy link.
const bulkIdleTimeout = 100 * time.Millisecond

// IsReceivingBulk reports whether a frame of the bulk lane is arriving from any peer, or a large one has just arrived. It is safe for concurrent use.
func (t *Transport) IsReceivingBulk() bool {
	now := t.config.Loop.GetElapsed()
	for peer := range t.connections {
		if c := t.connections[peer][runloop.LaneBulk].Load(); c != nil && (c.reader.isInMessage.Load() || now < time.Duration(c.busyUntil.Load())) {
			return true
		}
	}
	return false
}
