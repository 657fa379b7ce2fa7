package remote

import (
	"net"
	"time"
)

// NewDialer returns a dialer whose TCP connections survive a partition, because closing one would discard the calls in progress.
// From Linux 6.15 on, it caps the exponential backoff of their retransmissions, for which calls after the partition wait.
func NewDialer(timeout time.Duration) *net.Dialer {
	return &net.Dialer{Timeout: timeout, Control: limitRetransmissionTimeout}
}
