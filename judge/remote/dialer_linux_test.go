package remote

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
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
	if errors.Is(filterErr, unix.EPERM) {
		t.Skipf("SO_ATTACH_FILTER requires CAP_NET_ADMIN on this kernel: %v", filterErr)
	}
	require.NoError(t, filterErr)
}

// listenWithoutMPTCP returns a plain TCP listener. By default, Go listens on an MPTCP socket, which accepts no packet filter.
func listenWithoutMPTCP(t *testing.T) net.Listener {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	return require.Value(config.Listen(t.Context(), "tcp", loopbackAddress))
}

func newEmptyCase() *justification.Case {
	return &justification.Case{Change: &justification.Change{}, Policy: &justification.Policy{}, Bundle: &bundle.Bundle{}, JudgeVersion: "v1"}
}

// The validator would not repeat a call that ends with an early judge timeout.
func TestDialTimeoutIsAnOutage(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	listener := listenWithoutMPTCP(t)
	defer listener.Close()
	dropInboundPackets(t, listener.(*net.TCPListener))
	router := newTestRouter(t, longTimeouts, Config{JudgeVersion: "v1", Address: listener.Addr().String()})
	if judgment, err := router.Judge(t.Context(), newEmptyCase()); !errors.Is(err, ErrUnavailable) {
		t.Errorf("vote is %v with the error %v, expected ErrUnavailable", judgment.Vote, err)
	}
}

// startPartitionedCall starts an agent without pings and one call, and then drops the inbound packets of that call's connection.
// The agent answers with CodeUnimplemented: the first call after endPartition, which returns its error, and others at once.
func startPartitionedCall(t *testing.T) (client *Client, endPartition func() error) {
	listener := require.Value(net.Listen("tcp", loopbackAddress))
	connections, started, healed := make(chan *net.TCPConn, 8), make(chan struct{}), make(chan struct{})
	var callCount atomic.Int64
	server := &http.Server{
		Protocols: selectProtocols(false), ReadHeaderTimeout: time.Hour,
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			connections <- connection.(*net.TCPConn)
			return ctx
		},
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			if callCount.Add(1) == 1 {
				close(started)
				select {
				case <-healed:
				case <-request.Context().Done():
				}
			}
			writer.WriteHeader(http.StatusNotFound)
		}),
	}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	client = require.Value(NewClient(listener.Addr().String(), "", nil))
	t.Cleanup(client.Close)
	result := make(chan error, 1)
	go func() {
		_, err := client.Judge(t.Context(), newEmptyCase())
		result <- err
	}()
	select {
	case <-started:
	case err := <-result:
		t.Fatalf("the first call ended before the partition: %v", err)
	}
	connection := <-connections
	dropInboundPackets(t, connection)
	return client, func() error {
		require.NoError(t, require.Value(connection.SyscallConn()).Control(func(descriptor uintptr) {
			require.NoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
		}))
		close(healed)
		return <-result
	}
}

func callWithTimeout(t *testing.T, client *Client, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	_, err := client.Judge(ctx, newEmptyCase())
	return err
}

func TestCallInProgressSurvivesAPartition(t *testing.T) {
	require.SkipIfShort(t)
	for name, waitInPartition := range map[string]func(*testing.T, *Client){
		"waiting for a response":   func(*testing.T, *Client) { time.Sleep(7 * time.Second) },
		"with unacknowledged data": func(t *testing.T, client *Client) { _ = callWithTimeout(t, client, 7*time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client, endPartition := startPartitionedCall(t)
			waitInPartition(t, client)
			if err := endPartition(); connect.CodeOf(err) != connect.CodeUnimplemented {
				t.Errorf("error is %v, expected the agent's response", err)
			}
		})
	}
}

func TestDialerLimitsTheRetransmissionTimeout(t *testing.T) {
	listener := require.Value(net.Listen("tcp", loopbackAddress))
	defer listener.Close()
	connection := require.Value(NewDialer(time.Minute).DialContext(t.Context(), "tcp", listener.Addr().String()))
	defer connection.Close()
	require.NoError(t, require.Value(connection.(*net.TCPConn).SyscallConn()).Control(func(descriptor uintptr) {
		maximumMs, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
		if err != nil {
			t.Skipf("the kernel lacks TCP_RTO_MAX_MS: %v", err)
		}
		if timeoutMs := require.Value(unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)); maximumMs > 2000 || timeoutMs < 900_000 {
			t.Errorf("TCP_RTO_MAX_MS is %d and TCP_USER_TIMEOUT is %d, expected at most 2000 and at least 900000", maximumMs, timeoutMs)
		}
	}))
}
