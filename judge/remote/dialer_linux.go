package remote

import (
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	maxRetransmissionTimeoutMs = 2000
	// acknowledgementTimeoutMs is Linux's default, which maxRetransmissionTimeoutMs alone would reduce to under 30 s.
	acknowledgementTimeoutMs = 924_600
)

func limitRetransmissionTimeout(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		// Unix sockets and older kernels lack the option, and work without it.
		if unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, maxRetransmissionTimeoutMs) == nil {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, acknowledgementTimeoutMs)
		}
	})
}
