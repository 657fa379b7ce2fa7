// Package server answers requests for evidence: it authenticates the proposer, queries the sources and signs their records.
// It keeps no state, so any number of instances can share one address.
package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/attestor"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/attestor/source"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	maxRequestBytes = 128 << 10
	readTimeout     = 10 * time.Second
	idleTimeout     = 5 * time.Minute
	shutdownTimeout = 10 * time.Second
)

// Cluster supplies the registered keys and the policies. A *client.Client implements it.
type Cluster interface {
	GetRecentConfiguration(ctx context.Context) (*genesis.Log, error)
}

// Server acts as one or more attestors.
type Server struct {
	// LimitListener, if not nil, returns the listener on which Serve runs its server.
	LimitListener func(*http.Server, net.Listener) (net.Listener, error)

	cluster Cluster
	keys    map[string]signing.Key
	sources *source.Set
	timeout time.Duration
	logger  *slog.Logger
}

// New validates config, and checks its keys against the configuration in force.
func New(ctx context.Context, config Config, cluster Cluster, logger *slog.Logger) (*Server, error) {
	timeoutSeconds := cmp.Or(config.TimeoutSeconds, defaultTimeoutSeconds)
	if !(timeoutSeconds > 0 && timeoutSeconds <= maxTimeoutSeconds) {
		return nil, fmt.Errorf("timeout_seconds is %v, expected more than 0 and at most %d", timeoutSeconds, maxTimeoutSeconds)
	}
	sources, err := source.Open(config.Config)
	if err != nil {
		return nil, err
	}
	keys, err := readKeys(ctx, config.ResolvePath(config.KeyDirectory))
	if err != nil {
		return nil, err
	}
	log, err := cluster.GetRecentConfiguration(ctx)
	if err != nil {
		return nil, err
	}
	for name, key := range keys {
		if err := checkRegistration(log, name, key); err != nil {
			return nil, err
		}
	}
	return &Server{cluster: cluster, keys: keys, sources: sources, timeout: time.Duration(timeoutSeconds * float64(time.Second)), logger: logger}, nil
}

// ListAttestors returns the sorted names of the attestors whose keys the server has.
func (s *Server) ListAttestors() []string { return slices.Sorted(maps.Keys(s.keys)) }

// Serve adds TLS to listener and answers requests. Once ctx ends, it lets those in progress finish and returns nil.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	tlsConfig, err := attestor.NewServerTLSConfig(s.keys)
	if err != nil {
		return err
	}
	handlers := map[string]http.Handler{}
	for name := range s.keys {
		_, handlers[attestor.GetServerName(name)] = declogv1connect.NewAttestorServiceHandler(&service{s, name}, connect.WithReadMaxBytes(maxRequestBytes))
	}
	server := &http.Server{
		TLSConfig: tlsConfig, ReadHeaderTimeout: readTimeout, ReadTimeout: readTimeout + s.timeout, IdleTimeout: idleTimeout,
		ErrorLog: slog.NewLogLogger(s.logger.Handler(), slog.LevelWarn),
		Handler: http.MaxBytesHandler(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			handler := handlers[request.TLS.ServerName]
			if handler == nil {
				handler = http.NotFoundHandler()
			}
			handler.ServeHTTP(response, request.WithContext(context.WithValue(request.Context(), connectionKey{}, request.TLS)))
		}), maxRequestBytes),
	}
	if s.LimitListener != nil {
		if listener, err = s.LimitListener(server, listener); err != nil {
			return err
		}
	}
	failures := make(chan error, 1)
	go func() { failures <- server.ServeTLS(listener, "", "") }()
	defer server.Close()
	select {
	case err := <-failures:
		return err
	case <-ctx.Done():
		shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
		defer cancel()
		_ = server.Shutdown(shutdownContext) // Close ends the remaining requests.
		return nil
	}
}

// connectionKey is the context key of a request's *tls.ConnectionState.
type connectionKey struct{}

// service implements AttestorService for one attestor.
type service struct {
	*Server
	name string
}

func (s *service) Attest(ctx context.Context, request *pb.AttestRequest) (*pb.AttestResponse, error) {
	log, err := s.cluster.GetRecentConfiguration(ctx)
	if err != nil {
		s.logger.Warn("request failed", "attestor", s.name, "error", err)
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the attestor cannot read the log's configuration"))
	}
	query, err := authorizeRequest(log, ctx.Value(connectionKey{}).(*tls.ConnectionState), request)
	if err != nil {
		return nil, err
	}
	items, err := s.attestChange(ctx, log, query)
	if err != nil {
		s.logger.Warn("request failed", "attestor", s.name, "client", query.Client, "resource", query.Change.GetResource(), "error", err)
		code := connect.CodeUnavailable
		if errors.Is(err, source.ErrInvalidChange) {
			code = connect.CodeInvalidArgument
		}
		return nil, connect.NewError(code, err)
	}
	return &pb.AttestResponse{Items: items}, nil
}

// authorizeRequest returns a query without Kind if the connection's client may propose the change.
func authorizeRequest(log *genesis.Log, connection *tls.ConnectionState, request *pb.AttestRequest) (source.Query, error) {
	requester := attestor.FindRequester(log, connection)
	if requester == nil {
		return source.Query{}, connect.NewError(connect.CodeUnauthenticated, errors.New("the TLS key is not that of a registered client"))
	}
	proposal := &pb.Proposal{
		Version: signing.FormatVersion, Client: requester.Name, Caller: request.GetCaller(), Change: request.GetChange(),
		IdempotencyKey: "unused", ManifestDigest: make([]byte, len(signing.Digest{})),
	}
	change, err := genesis.ValidateProposal(proposal)
	if err != nil {
		return source.Query{}, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if _, err := log.FindProposer(proposal); err != nil {
		return source.Query{}, connect.NewError(connect.CodePermissionDenied, err)
	}
	return source.Query{Change: change, Client: requester.Name, Caller: request.GetCaller(), Time: time.Now()}, nil
}

// attestChange queries only the kinds that the policy requires of this attestor, so a proposer learns no other facts.
func (s *service) attestChange(ctx context.Context, log *genesis.Log, query source.Query) ([]*pb.AttestedItem, error) {
	if err := checkRegistration(log, s.name, s.keys[s.name]); err != nil {
		return nil, err
	}
	obligations := attestor.ListObligations(log, query.Change)
	var kinds []string
	for _, obligation := range obligations {
		if slices.Contains(obligation.GetAttestors(), s.name) && !slices.Contains(kinds, obligation.GetItemKind()) {
			kinds = append(kinds, obligation.GetItemKind())
		}
	}
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	items := make([][]*pb.AttestedItem, len(kinds))
	group, ctx := errgroup.WithContext(ctx)
	for index, kind := range kinds {
		group.Go(func() error {
			query := query
			query.Kind = kind
			answer, err := s.sources.AnswerQuery(ctx, query)
			if err == nil && len(answer.Records) > 0 {
				items[index], err = s.signItems(ctx, log, obligations, query, answer)
			} else if err == nil {
				s.logger.Info("no record", "kind", kind, "client", query.Client, "caller", query.Caller, "resource", query.Change.GetResource(), "exclusions", answer.Exclusions)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil && time.Since(query.Time) >= s.timeout {
		return nil, fmt.Errorf("no answer within timeout_seconds = %v: %w", s.timeout.Seconds(), err)
	} else if err != nil {
		return nil, err
	}
	return slices.Concat(items...), nil
}
