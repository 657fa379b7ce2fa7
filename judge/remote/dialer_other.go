//go:build !linux

package remote

import "syscall"

// limitRetransmissions is nil, because only Linux has TCP_USER_TIMEOUT.
var limitRetransmissions func(network, address string, socket syscall.RawConn) error
