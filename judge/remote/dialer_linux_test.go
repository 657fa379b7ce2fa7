package remote

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
)

// dropInboundPackets makes the kernel ignore all packets of connection, as in a partition.
func dropInboundPackets(t *testing.T, connection net.Conn) {
	var filterErr error
	require.NoError(t, require.Value(connection.(*net.TCPConn).SyscallConn()).Control(func(descriptor uintptr) {
		filterErr = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}})
	}))
	require.NoError(t, filterErr)
}

func TestPartitionClosesTheConnectionToAnAgent(t *testing.T) {
	for name, callCount := range map[string]int{"waiting for a response": 1, "with unacknowledged data": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
			defer listener.Close()
			client := require.Value(NewClient(listener.Addr().String(), "", nil))
			defer client.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
			defer cancel()
			results := make(chan error, callCount)
			callAgent := func() {
				_, err := client.Judge(ctx, &justification.Case{Change: &justification.Change{}, Policy: &justification.Policy{}, Bundle: &bundle.Bundle{}})
				results <- err
			}
			go callAgent()
			connection := require.Value(listener.Accept())
			defer connection.Close()
			dropInboundPackets(t, connection)
			for range callCount - 1 {
				go callAgent()
			}
			for range callCount {
				if err := <-results; !errors.Is(err, ErrUnavailable) || ctx.Err() != nil {
					t.Errorf("error is %v, expected ErrUnavailable before the call's deadline", err)
				}
			}
		})
	}
}
