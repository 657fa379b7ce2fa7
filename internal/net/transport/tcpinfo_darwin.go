package transport

import "time"

// isPathAlive reports false, because macOS does not expose the state of the retransmission timer.
func (s *socket) isPathAlive() bool { return false }

// isRetransmitting reports false for the same reason.
func (s *socket) isRetransmitting() bool { return false }

// getMinRoundTrip returns 0, because macOS does not expose that minimum.
func (s *socket) getMinRoundTrip() time.Duration { return 0 }
