package rpc

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

// newBlockedConnection returns a connection whose write of "a" waits for the peer.
func newBlockedConnection() (connection *CoalescingConnection, peer net.Conn) {
	local, peer := net.Pipe()
	connection = NewCoalescingConnection(local)
	connection.EnableCoalescing()
	require.Value(connection.Write([]byte("a")))
	synctest.Wait()
	return connection, peer
}

func TestWritesAreMergedInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, peer := newBlockedConnection()
		buffer := make([]byte, 8)
		for _, buffer[0] = range []byte("bcd") {
			require.Value(connection.Write(buffer[:1]))
		}
		for _, expected := range []string{"a", "bcd"} {
			if received := buffer[:require.Value(peer.Read(buffer))]; !bytes.Equal(received, []byte(expected)) {
				t.Errorf("one write has %q, expected %q", received, expected)
			}
		}
	})
}

func TestFullQueueBlocksWriteUntilClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection, _ := newBlockedConnection()
		require.Value(connection.Write(make([]byte, maxQueuedBytes)))
		results := make(chan error, 1)
		go func() {
			_, err := connection.Write([]byte("b"))
			results <- err
		}()
		if synctest.Wait(); len(results) > 0 {
			t.Error("a write to a full queue returned")
		}
		require.NoError(t, connection.Close())
		require.ErrorIs(t, <-results, io.ErrClosedPipe)
	})
}

type writeCounter struct {
	net.Conn
	count *atomic.Int64
}

func (w writeCounter) Write(data []byte) (int, error) {
	w.count.Add(1)
	return w.Conn.Write(data)
}

// BenchmarkCoalescing counts the client's system calls for uploads of 50 KB on one connection.
func BenchmarkCoalescing(b *testing.B) {
	request := &pb.SubmitRequest{Evidence: &pb.Evidence{Contents: [][]byte{make([]byte, 50_000)}}}
	_, handler := declogv1connect.NewDecisionServiceHandler(fixedService{response: &pb.SubmitResponse{}}, NewHandlerOptions())
	server := httptest.NewUnstartedServer(handler)
	server.EnableHTTP2, server.Config.HTTP2 = true, NewHTTP2Config()
	server.StartTLS()
	defer server.Close()
	for _, burstSize := range []int{1, 16} {
		for _, isEnabled := range []bool{false, true} {
			b.Run(fmt.Sprintf("burst=%d/enabled=%t", burstSize, isEnabled), func(b *testing.B) {
				var writeCount atomic.Int64
				transport := server.Client().Transport.(*http.Transport).Clone()
				transport.MaxConnsPerHost = 1
				transport.DialContext = func(_ context.Context, network, address string) (net.Conn, error) {
					connection := NewCoalescingConnection(writeCounter{require.Value(net.Dial(network, address)), &writeCount})
					connection.isEnabled.Store(isEnabled)
					return connection, nil
				}
				client := declogv1connect.NewDecisionServiceClient(NewHTTPClient(transport), server.URL, NewClientOptions())
				for b.Loop() {
					var calls errgroup.Group
					for range burstSize {
						calls.Go(func() error {
							_, err := client.Submit(b.Context(), request)
							return err
						})
					}
					require.NoError(b, calls.Wait())
				}
				b.ReportMetric(float64(writeCount.Load())/float64(b.N*burstSize), "writes/upload")
			})
		}
	}
}
