package rpc

import (
	"bytes"
	"io"
	"net"
	"testing"
	"testing/synctest"

	"github.com/pilgrim-cloud/declog/internal/require"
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
