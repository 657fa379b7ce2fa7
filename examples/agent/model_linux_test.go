package main

import (
	"net"
	"net/http"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestConnectionToAProviderLimitsRetransmissions(t *testing.T) {
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	for scheme, expectsLimit := range map[string]bool{"https": true, "http": false} {
		agent := require.Value(newModelJudge(scheme+"://"+listener.Addr().String(), "m", "", buildSettings(400_000)))
		connection := require.Value(agent.httpClient.Transport.(*http.Transport).DialContext(t.Context(), "tcp", listener.Addr().String()))
		require.NoError(t, require.Value(connection.(*net.TCPConn).SyscallConn()).Control(func(descriptor uintptr) {
			if maximumMs, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS); err != nil {
				t.Skipf("the kernel lacks TCP_RTO_MAX_MS: %v", err)
			} else if (maximumMs <= 2000) != expectsLimit {
				t.Errorf("TCP_RTO_MAX_MS for %s is %d, expected at most 2000: %t", scheme, maximumMs, expectsLimit)
			}
		}))
		require.NoError(t, connection.Close())
	}
}
