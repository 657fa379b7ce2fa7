// Package node runs one validator process: it connects storage, the replica, the peer transport, the judge and
// the client API, and replaces the replica after a storage failure.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/api"
	"github.com/pilgrim-cloud/declog/internal/transport"
	"github.com/pilgrim-cloud/declog/judge/remote"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	"github.com/pilgrim-cloud/declog/signing"
)

const shutdownTimeout = time.Second

// node holds what outlives a session.
type node struct {
	config     Config
	fileSystem vfs.FS
	logger     *slog.Logger
	log        *genesis.Log
	self       int
	key        signing.PrivateKey
	peers      []transport.Peer
	judge      *simulated.Judge
	// agents is nil if the validator uses the simulated judge.
	agents *remote.Router
	server *api.Server

	// backend is nil while storage is down.
	backend       atomic.Pointer[api.Backend]
	faults        atomic.Pointer[faults]
	peerSentBytes atomic.Uint64
}

// Run runs a validator until ctx ends, and then returns nil. The data directory is on fileSystem.
func Run(ctx context.Context, config Config, fileSystem vfs.FS, logger *slog.Logger) error {
	n, err := newNode(config, fileSystem, logger)
	if err != nil {
		return err
	}
	if n.agents != nil {
		defer n.agents.Close()
	}
	apiListener, err := net.Listen("tcp", config.APIListen)
	if err != nil {
		return fmt.Errorf("api_listen: %w", err)
	}
	n.logger.Info("starting", "log_id", n.log.ID.String(), "peer_listen", config.PeerListen, "api_listen", config.APIListen)

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return serveHTTP(ctx, n.server, apiListener) })
	group.Go(func() error { return n.superviseSessions(ctx) })
	if config.PprofListen != "" {
		group.Go(func() error { return serveProfiles(ctx, config.PprofListen) })
	}
	return group.Wait()
}

func newNode(config Config, fileSystem vfs.FS, logger *slog.Logger) (*node, error) {
	log, err := genesis.ReadFile(config.Genesis)
	if err != nil {
		return nil, err
	}
	key, err := signing.ReadKeyFile(config.KeyFile)
	if err != nil {
		return nil, err
	}
	self, isValidator := log.FindValidatorByKey(key.GetPublicKey())
	if !isValidator {
		return nil, fmt.Errorf("key_file %s is not the key of a validator in %s", config.KeyFile, config.Genesis)
	}
	peers, err := config.listPeers(log, self)
	if err != nil {
		return nil, err
	}
	n := &node{
		config: config, fileSystem: fileSystem, log: log, self: self, key: key, peers: peers,
		logger: logger.With("validator", peers[self].Name),
		judge:  simulated.New(config.SimulatedJudge, log.Validators, self),
	}
	if err := n.connectAgents(); err != nil {
		return nil, err
	}
	n.faults.Store(&faults{})
	interceptors, err := n.newInterceptors()
	if err != nil {
		return nil, err
	}
	n.server = api.NewServer(api.Config{
		Log: log, Self: self, Key: key, Logger: n.logger,
		GetBackend: n.backend.Load, GetUsage: n.getUsage, SetFaults: n.setFaults, Interceptors: interceptors, JudgeShadow: n.judgeShadow,
	})
	return n, nil
}

type httpServer interface {
	Serve(net.Listener) error
	Shutdown(context.Context) error
}

// serveHTTP serves until ctx ends. Requests that outlast shutdownTimeout are abandoned.
func serveHTTP(ctx context.Context, server httpServer, listener net.Listener) error {
	defer listener.Close()
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err := <-failed:
		return fmt.Errorf("serve on %s: %w", listener.Addr(), err)
	case <-ctx.Done():
	}
	shutdownCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if err := server.Shutdown(shutdownCtx); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return nil
}

func serveProfiles(ctx context.Context, address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("pprof_listen: %w", err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return serveHTTP(ctx, &http.Server{Handler: mux}, listener)
}
