package transport

// isPathAlive reports false, because macOS does not expose the state of the retransmission timer.
func (s *socket) isPathAlive() bool { return false }
