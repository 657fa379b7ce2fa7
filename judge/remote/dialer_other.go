//go:build !linux

package remote

import "syscall"

// limitRetransmissionTimeout is nil, because only Linux has TCP_RTO_MAX_MS.
var limitRetransmissionTimeout func(network, address string, socket syscall.RawConn) error
