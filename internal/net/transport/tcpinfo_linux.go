package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

// isPathAlive reports whether the peer's kernel acknowledges what this socket sends, whatever its process does.
// One lost keepalive of TCP does not count.
func (s *socket) isPathAlive() (isAlive bool) {
	_ = s.rawConn.Control(func(descriptor uintptr) { // It fails only on a closed socket, which is not alive.
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		isAlive = err == nil && info.Retransmits == 0 && info.Probes <= 1
	})
	return isAlive
}

func (s *socket) isRetransmitting() bool { return !s.isPathAlive() }

// getMinRoundTrip returns the kernel's recent minimum, which no process delays, or 0.
func (s *socket) getMinRoundTrip() (roundTrip time.Duration) {
	_ = s.rawConn.Control(func(descriptor uintptr) { // It fails only on a closed socket.
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			roundTrip = time.Duration(info.Min_rtt) * time.Microsecond
		}
	})
	return roundTrip
}
