package api

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pilgrim-cloud/declog/internal/net/identity"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
)

// Frontend holds the clients' connections for as long as the validator keeps its key, and passes each call to the
// Server of the current epoch.
//
// Invariant: a call that the change of an epoch interrupts gets its answer from the next epoch's Server. Otherwise all
// clients would connect and upload again at once, in no particular order, and suspect every validator.
type Frontend struct {
	httpServer *http.Server
	// ctx ends with Shutdown.
	ctx       context.Context
	cancel    context.CancelFunc
	sentBytes *atomic.Uint64
	// recordedBytes is the size of all recorded request bodies.
	recordedBytes atomic.Int64
	current       atomic.Pointer[epochServer]
}

// epochServer is a Server with the transitions into and out of its epoch.
type epochServer struct {
	*Server
	// entry is nil for the first Server of a Frontend.
	entry *epochTransition
	// startExit returns the same transition in each call.
	startExit func() *epochTransition
}

// NewFrontend returns a Frontend that does not listen yet. It adds what it writes, with TLS framing, to sentBytes.
func NewFrontend(server *Server, sentBytes *atomic.Uint64) *Frontend {
	f := &Frontend{sentBytes: sentBytes}
	f.ctx, f.cancel = context.WithCancel(context.Background())
	f.SetServer(server)
	http2Config := rpc.NewHTTP2Config()
	http2Config.SendPingTimeout = clientSilenceTimeout
	f.httpServer = &http.Server{
		Handler:           http.HandlerFunc(f.serveCall),
		HTTP2:             http2Config,
		BaseContext:       func(net.Listener) context.Context { return f.ctx },
		ConnState:         handleConnectionState,
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       transferTimeout,
		WriteTimeout:      maxRequestTime + transferTimeout,
		IdleTimeout:       5 * time.Minute,
		MaxHeaderBytes:    16 << 10,
		// Unregistered clients can cause handshake errors at will, so they stay out of the default log level.
		ErrorLog: slog.NewLogLogger(server.config.Logger.Handler(), slog.LevelDebug),
	}
	return f
}

// SetServer takes the Server of a later epoch, which must have the same key. Calls must not overlap.
func (f *Frontend) SetServer(server *Server) {
	next := &epochServer{Server: server}
	next.startExit = sync.OnceValue(func() *epochTransition {
		return startTransition(f.ctx, server.config.Logger, func() *Server {
			if current := f.current.Load(); current != next {
				return current.Server
			}
			return nil
		})
	})
	if previous := f.current.Load(); previous != nil {
		next.entry = previous.startExit()
	}
	f.current.Store(next)
}

// Serve adds TLS to listener and handles requests. It returns nil after Shutdown.
func (f *Frontend) Serve(listener net.Listener) error {
	tlsConfig, err := identity.NewServerConfig(f.current.Load().config.Key, func(publicKey []byte) error {
		// A TLS alert cannot say "retry", so after a failed barrier the handshake completes and admission answers.
		s := f.current.Load()
		if isKeyRefused(s.config, publicKey) && s.barrier.waitUntilCurrent(context.Background()) == nil &&
			isKeyRefused(s.config, publicKey) {
			return fmt.Errorf("key %x is not the key of a registered client", publicKey)
		}
		return nil
	})
	if err != nil {
		return err
	}
	f.httpServer.TLSConfig = tlsConfig
	err = f.httpServer.ServeTLS(f.wrapListener(listener), "", "")
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// Shutdown interrupts waiting requests, so that their clients fail over, and closes all connections by the end of ctx.
func (f *Frontend) Shutdown(ctx context.Context) error {
	f.cancel()
	if f.httpServer.Shutdown(ctx) != nil {
		return f.httpServer.Close()
	}
	return nil
}

// serveCall runs the call once, and once more for each transition that interrupts it.
func (f *Frontend) serveCall(response http.ResponseWriter, request *http.Request) {
	call := newReplayableCall(response, request, &f.recordedBytes, f.current.Load().config.getMemoryBytes())
	defer call.close()
	var awaited *epochTransition
	for {
		server := f.current.Load()
		isEntering := server.entry != nil && !server.entry.isOver()
		interruption := call.runHandler(server.handler, func() (transition *epochTransition) {
			if f.current.Load() != server || server.config.HasEpochEnded != nil && server.config.HasEpochEnded() {
				transition = server.startExit()
			} else if isEntering {
				transition = server.entry
			}
			if transition == awaited {
				return nil
			}
			return transition
		})
		if awaited = interruption; awaited == nil {
			return
		}
		call.waitForReplay(awaited)
	}
}
