package remote

import (
	"net"
	"time"
)

// acknowledgementTimeout is the time after which a connection is closed if the other host's kernel acknowledges nothing.
const acknowledgementTimeout = 5 * time.Second

// NewDialer returns a dialer whose TCP connections fail early in a partition. Otherwise calls after the partition
// would wait for the exponential backoff of retransmissions. On Linux, they also fail if the receive window stays closed.
func NewDialer(timeout time.Duration) *net.Dialer {
	return &net.Dialer{
		Timeout: timeout, Control: limitRetransmissions,
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second, Count: int(acknowledgementTimeout/time.Second) - 1},
	}
}
