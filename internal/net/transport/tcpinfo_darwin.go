package transport

// isPathAlive reports false, because macOS does not expose the state of the retransmission timer.
func (s *socket) isPathAlive() bool { return false }

// isRetransmitting reports false for the same reason.
func (s *socket) isRetransmitting() bool { return false }
