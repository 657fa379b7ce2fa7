package source

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
)

// pipeListener accepts the connections that are sent to it.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error   { close(l); return nil }
func (l pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// droppedConnection discards what is written to it once isDropped is set.
type droppedConnection struct {
	net.Conn
	isDropped atomic.Bool
}

func (c *droppedConnection) Write(content []byte) (int, error) {
	if c.isDropped.Load() {
		return io.Discard.Write(content)
	}
	return c.Conn.Write(content)
}

// V5-72.
func TestSourceReplacesASilentlyDroppedConnection(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var protocols http.Protocols
		protocols.SetUnencryptedHTTP2(true)
		listener, server := make(pipeListener), &http.Server{Protocols: &protocols, Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})}
		go func() { _ = server.Serve(listener) }()
		defer server.Close()

		client := require.Value(openEndpoint(Config{}, Endpoint{URL: "http://127.0.0.1"}))
		defer client.transport.CloseIdleConnections()
		var latest *droppedConnection
		client.transport.Protocols = &protocols
		client.transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			clientEnd, serverEnd := net.Pipe()
			listener <- serverEnd
			latest = &droppedConnection{Conn: clientEnd}
			return latest, nil
		}
		sendQuery := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := client.sendRequest(ctx, http.MethodGet, "http://127.0.0.1", nil)
			return err
		}
		require.NoError(t, sendQuery())
		synctest.Wait()
		latest.isDropped.Store(true)
		_ = sendQuery() // It is written to the dropped connection.
		require.NoError(t, sendQuery())
	})
}
