package api_test

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/api"
)

// channelListener accepts the connections that are sent to it.
type channelListener chan net.Conn

func (l channelListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l channelListener) Close() error {
	close(l)
	return nil
}

func (channelListener) Addr() net.Addr { return &net.TCPAddr{} }

// A queue of handshakes would fill with the connections of clients that have timed out.
func TestSimultaneousHandshakesDoNotQueue(t *testing.T) {
	fixture := newFixture(false)
	synctest.Test(t, func(t *testing.T) {
		server := api.NewFrontend(api.NewServer(api.Config{Log: fixture.Log, Key: fixture.ValidatorKeys[0], Logger: slog.New(slog.DiscardHandler)}), new(atomic.Uint64))
		listener, served := make(channelListener), make(chan error)
		go func() { served <- server.Serve(listener) }()
		startedAt := time.Now()
		var handshakes sync.WaitGroup
		for range 200 {
			local, remote := net.Pipe()
			listener <- remote
			handshakes.Go(func() {
				errAnswered := errors.New("the server has sent its certificate")
				config := &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(tls.ConnectionState) error { return errors.Join(errAnswered, local.Close()) }}
				if err := tls.Client(local, config).Handshake(); !errors.Is(err, errAnswered) {
					t.Errorf("error is %v, expected %v", err, errAnswered)
				}
			})
		}
		if handshakes.Wait(); time.Since(startedAt) > 0 {
			t.Errorf("the last handshake waited for %v, expected 0", time.Since(startedAt))
		}
		require.NoError(t, errors.Join(server.Shutdown(t.Context()), <-served))
	})
}
