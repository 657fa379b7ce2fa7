package remote

import (
	"syscall"

	"golang.org/x/sys/unix"
)

func limitRetransmissions(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		// Unix sockets and some sandboxes lack the option, and work without it.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(acknowledgementTimeout.Milliseconds()))
	})
}
