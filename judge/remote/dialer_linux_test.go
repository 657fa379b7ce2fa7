package remote

import (
	"context"
	"errors"
	"net"
	"net/http/httptrace"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/justification"
)

// dropInboundPackets makes the kernel ignore all packets of socket, as in a partition.
func dropInboundPackets(t *testing.T, socket syscall.Conn) {
	var filterErr error
	require.NoError(t, require.Value(socket.SyscallConn()).Control(func(descriptor uintptr) {
		filterErr = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}})
	}))
	require.NoError(t, filterErr)
}

func newEmptyCase() *justification.Case {
	return &justification.Case{Change: &justification.Change{}, Policy: &justification.Policy{}, Bundle: &bundle.Bundle{}, JudgeVersion: "v1"}
}

// The validator would not repeat a call that ends with an early judge timeout.
func TestDialTimeoutIsAnOutage(t *testing.T) {
	t.Parallel()
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	dropInboundPackets(t, listener.(*net.TCPListener))
	router := newTestRouter(t, longTimeouts, Config{JudgeVersion: "v1", Address: listener.Addr().String()})
	if judgment, err := router.Judge(t.Context(), newEmptyCase()); !errors.Is(err, ErrUnavailable) {
		t.Errorf("vote is %v with the error %v, expected ErrUnavailable", judgment.Vote, err)
	}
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
			results, connected := make(chan error, callCount), make(chan struct{})
			reportConnection := sync.OnceFunc(func() { close(connected) })
			ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteHeaders: reportConnection})
			callAgent := func() {
				_, err := client.Judge(ctx, newEmptyCase())
				results <- err
			}
			go callAgent()
			select {
			case <-connected:
			case err := <-results:
				t.Fatalf("the first call ended before the partition: %v", err)
			}
			connection := require.Value(listener.Accept())
			defer connection.Close()
			dropInboundPackets(t, connection.(*net.TCPConn))
			dropInboundPackets(t, listener.(*net.TCPListener))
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
