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
