package remote

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"sync/atomic"
)

// observedListener lets a handler tell the loss of its connection from the cancellation of its request. Both end its context.
type observedListener struct{ net.Listener }

func (l observedListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &observedConnection{Conn: accepted}, nil
}

type observedConnection struct {
	net.Conn
	// isLost is set before the HTTP server learns of the loss.
	isLost atomic.Bool
}

func (c *observedConnection) Read(buffer []byte) (int, error) {
	return c.observeResult(c.Conn.Read(buffer))
}

func (c *observedConnection) Write(data []byte) (int, error) {
	return c.observeResult(c.Conn.Write(data))
}

func (c *observedConnection) observeResult(byteCount int, err error) (int, error) {
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		c.isLost.Store(true)
	}
	return byteCount, err
}

type connectionKey struct{}

// attachConnection is the ConnContext of a server with an observedListener.
func attachConnection(ctx context.Context, accepted net.Conn) context.Context {
	if encrypted, hasTLS := accepted.(*tls.Conn); hasTLS {
		accepted = encrypted.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, accepted)
}

func isConnectionLost(ctx context.Context) bool {
	observed, isObserved := ctx.Value(connectionKey{}).(*observedConnection)
	return isObserved && observed.isLost.Load()
}
