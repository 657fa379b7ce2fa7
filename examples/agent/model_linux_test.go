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
	for scheme, expectsTimeout := range map[string]bool{"https": true, "http": false} {
		agent := require.Value(newModelJudge(scheme+"://"+listener.Addr().String(), "m", "", 400_000))
		connection := require.Value(agent.httpClient.Transport.(*http.Transport).DialContext(t.Context(), "tcp", listener.Addr().String()))
		require.NoError(t, require.Value(connection.(*net.TCPConn).SyscallConn()).Control(func(descriptor uintptr) {
			if timeoutMs, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT); err != nil || (timeoutMs > 0) != expectsTimeout {
				t.Errorf("TCP_USER_TIMEOUT for %s is %d ms with the error %v, expected a timeout: %t", scheme, timeoutMs, err, expectsTimeout)
			}
		}))
		require.NoError(t, connection.Close())
	}
}
