// Package gateway enforces the log's decisions on callers that hold no upstream credentials: MCP clients, HTTP clients and Kubernetes users.
//
// Each adapter turns a request into a call, and passes it to one pipeline, which collects evidence, submits, claims, forwards and records.
// authorization.go has the table of a call's states. The gateway is a client of the log, and its instances share nothing else.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const (
	readTimeout    = 30 * time.Second
	idleTimeout    = 2 * time.Minute
	startTimeout   = 30 * time.Second
	maxHeaderBytes = 64 << 10
)

// Gateway is one instance. Call Connect, then Serve, and always Close.
type Gateway struct {
	// LimitListener, if not nil, returns the listener on which Serve runs its server.
	LimitListener func(*http.Server, net.Listener) (net.Listener, error)

	config        Config
	pipeline      *pipeline
	authenticator *authenticator
	tlsConfig     *tls.Config
	routes        *http.ServeMux
	paths         []string
	mcpUpstreams  []*mcpUpstream
	cancel        context.CancelFunc
}

// New validates config and reads the files that it names. It contacts nothing.
func New(config Config, logger *slog.Logger) (*Gateway, error) {
	if err := config.validateSettings(); err != nil {
		return nil, err
	}
	authenticator, err := newAuthenticator(&config)
	if err != nil {
		return nil, err
	}
	tlsConfig, err := newServerTLSConfig(&config)
	if err != nil {
		return nil, err
	}
	lifetime, cancel := context.WithCancel(context.Background())
	g := &Gateway{
		config: config, pipeline: newPipeline(lifetime, &config, logger), authenticator: authenticator, tlsConfig: tlsConfig, routes: http.NewServeMux(), cancel: cancel,
	}
	g.routes.Handle("GET /metrics", promhttp.HandlerFor(g.pipeline.metrics.registry, promhttp.HandlerOpts{}))
	g.routes.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	return g, cmp.Or(visitTables("mcp", config.MCP, g.addMCPServer), visitTables("http", config.HTTP, g.addHTTPServer),
		visitTables("kubernetes", config.Kubernetes, g.addWebhook))
}

// Connect checks the log's registration of the client clientName, starts the MCP servers and indexes the recent escalations and withdrawals.
func (g *Gateway) Connect(ctx context.Context, cluster Cluster, clientName string) error {
	if cluster.GetLog().Genesis.GetSimulation() && !g.config.AllowSimulation {
		return errors.New("the log is a simulation, whose decisions authorize nothing; set allow_simulation to try the gateway with it")
	}
	startCtx, cancel := context.WithTimeout(ctx, g.pipeline.getStartTimeout())
	defer cancel()
	log, err := g.pipeline.fetchStartConfiguration(startCtx, cluster)
	if err != nil {
		return fmt.Errorf("read the log's configuration: %w", err)
	}
	if g.pipeline.cluster, g.pipeline.clientName = cluster, clientName; !g.pipeline.storeRegistration(log) {
		return fmt.Errorf("client %q needs the roles proposer, reader and gateway", clientName)
	}
	g.pipeline.background.Go(g.pipeline.followRegistration)
	if g.pipeline.emergency != nil {
		g.pipeline.background.Go(g.pipeline.followEmergencies)
	}
	loaded := make(chan struct{})
	g.pipeline.background.Go(func() { g.pipeline.followLog(loaded) })
	select {
	case <-loaded:
	case <-startCtx.Done():
		g.pipeline.logger.Warn("search for escalations and withdrawals is still running, so writes wait for it")
	}
	for _, upstream := range g.mcpUpstreams {
		if err := upstream.checkTools(ctx); err != nil {
			return fmt.Errorf("[mcp.%s]: %w", upstream.name, err)
		}
	}
	return nil
}

// Serve calls onReady with the URL of each server. When ctx ends, it waits for the running requests.
func (g *Gateway) Serve(ctx context.Context, onReady func(urls []string)) error {
	listener, err := net.Listen("tcp", g.config.Listen)
	if err != nil {
		return err
	}
	server := &http.Server{
		Handler: g.routes, ReadTimeout: readTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: slog.NewLogLogger(g.pipeline.logger.Handler(), slog.LevelWarn),
	}
	limited := listener
	if g.LimitListener != nil {
		if limited, err = g.LimitListener(server, listener); err != nil {
			return errors.Join(err, listener.Close())
		}
	}
	scheme := "http"
	if g.tlsConfig != nil {
		scheme, limited = "https", tls.NewListener(limited, g.tlsConfig)
	}
	var urls []string
	for _, path := range g.paths {
		urls = append(urls, scheme+"://"+listener.Addr().String()+path)
	}
	failure := make(chan error, 1)
	go func() { failure <- server.Serve(limited) }()
	onReady(urls)
	select {
	case err = <-failure:
	case <-ctx.Done():
	}
	shutdownCtx, cancel := context.WithTimeout(context.Background(), readTimeout+convertSeconds(g.config.WaitSeconds+g.config.UpstreamTimeoutSeconds))
	defer cancel()
	return errors.Join(err, server.Shutdown(shutdownCtx))
}

// Close waits until the running calls have ended and their results are recorded, and stops the MCP servers.
func (g *Gateway) Close() {
	g.pipeline.admission.Lock()
	g.pipeline.isClosed = true
	g.pipeline.admission.Unlock()
	g.cancel()
	g.pipeline.background.Wait()
}
