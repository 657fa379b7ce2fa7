// Package ui serves a read-only web page for one local user. Everything on it has passed the verifying client,
// except the health of the validators and domains.
//
// The page is public on loopback and holds no data. Its API needs a token, which reaches the browser in the URL's
// fragment. A cookie would not do, because browsers send it to every port of the host.
package ui

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"embed"
	"encoding/json"
	"errors"
	"io/fs"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/operator/judgereport"
	"github.com/pilgrim-cloud/declog/internal/server/health"
)

// contentSecurityPolicy also enforces Trusted Types without any policy, so that no script can parse a string as HTML.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed static
var embedded embed.FS

// Options configures Listen.
type Options struct {
	// Port is on 127.0.0.1. 0 selects a free one.
	Port uint16
	// FirstIndex is where the live log begins, or nil for its latest page.
	FirstIndex *uint64
	// ConfigPath is the client configuration that the page's commands name.
	ConfigPath string
	// Timeout bounds the calls to the cluster for one request.
	Timeout time.Duration
	// Report is nil for the default options.
	Report *judgereport.Options
}

// Server is the page with its API.
type Server struct {
	cluster  *client.Client
	listener net.Listener
	token    string
	options  Options
	follower follower
	health   atomic.Pointer[health.Cluster]
	// marksByRange is keyed by the first and last index of a page.
	marksByRange *lru.Cache[[2]uint64, []mark]
	// usabilities is keyed by the index of an authorization.
	usabilities *lru.Cache[uint64, datedUsability]
}

// CheckReaderRole returns nil if no validator answers, because the page also shows that state.
func CheckReaderRole(ctx context.Context, cluster *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	if _, err := cluster.GetLogSize(ctx); errors.Is(err, client.ErrPermission) {
		return err
	}
	return nil
}

// Listen opens the port. cluster needs the reader role.
func Listen(cluster *client.Client, options Options) (*Server, error) {
	listener, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(int(options.Port))))
	if err != nil {
		return nil, err
	}
	cache, _ := lru.New[[2]uint64, []mark](maxCachedMarkSearches) // It fails only for a size below 1.
	usabilities, _ := lru.New[uint64, datedUsability](maxCachedMarkSearches * rowsPerPage)
	return &Server{
		cluster: cluster, listener: listener, token: rand.Text(), options: options, follower: follower{marks: map[mark]bool{}}, marksByRange: cache,
		usabilities: usabilities,
	}, nil
}

// GetURL returns the page's address. It contains the token.
func (s *Server) GetURL() string {
	return "http://" + s.listener.Addr().String() + "/#token=" + s.token
}

// Serve returns nil when ctx ends, or an error if the log cannot be read or verified.
func (s *Server) Serve(ctx context.Context) error {
	static, err := fs.Sub(embedded, "static")
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(static))
	mux.Handle("GET /api/health", s.newAPIHandler(s.getHealth))
	mux.Handle("GET /api/log", s.newAPIHandler(s.getLog))
	mux.Handle("GET /api/escalations", s.newAPIHandler(s.getEscalations))
	mux.Handle("GET /api/entries/{selector}", s.newAPIHandler(s.getEntry))
	mux.Handle("GET /api/entries/{selector}/rationales", s.newAPIHandler(s.getRationales))
	mux.Handle("GET /api/search", s.newAPIHandler(s.searchLog))
	mux.Handle("GET /api/rows", s.newAPIHandler(s.getRows))
	mux.Handle("GET /api/calibration", s.newAPIHandler(s.getCalibration))
	mux.Handle("GET /api/report", s.newAPIHandler(s.getReport))
	server := &http.Server{Handler: s.restrictOrigin(mux), ReadTimeout: 10 * time.Second, IdleTimeout: time.Minute}

	group, groupCtx := errgroup.WithContext(ctx)
	context.AfterFunc(groupCtx, func() { _ = server.Close() }) // Its error is that of closing the listener.
	s.health.Store(health.CollectCluster(groupCtx, s.cluster, healthTimeout))
	group.Go(func() error {
		return s.follower.followLog(groupCtx, s.cluster, s.options.FirstIndex, s.getFirstRetainedIndex)
	})
	group.Go(func() error { return s.followHealth(groupCtx) })
	group.Go(func() error { return server.Serve(s.listener) })
	if err := group.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// restrictOrigin refuses another Host, as after DNS rebinding, and requests that another origin's page makes.
func (s *Server) restrictOrigin(next http.Handler) http.HandlerFunc {
	host := s.listener.Addr().String()
	return func(response http.ResponseWriter, request *http.Request) {
		header := response.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-store")
		if origin := request.Header.Get("Origin"); request.Host != host || (origin != "" && origin != "http://"+host) {
			http.Error(response, "Host and Origin must be "+host, http.StatusForbidden)
			return
		}
		next.ServeHTTP(response, request)
	}
}

func (s *Server) newAPIHandler(get func(context.Context, *http.Request) (any, error)) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+s.token)) != 1 {
			http.Error(response, "The token is missing or outdated. Open the whole address that declog ui printed.", http.StatusUnauthorized)
			return
		}
		ctx, cancel := context.WithTimeout(request.Context(), s.options.Timeout)
		defer cancel()
		value, err := get(ctx, request)
		var encoded []byte
		if err == nil {
			encoded, err = json.Marshal(value)
		}
		switch {
		case errors.Is(err, errInvalidRequest):
			http.Error(response, err.Error(), http.StatusBadRequest)
		case errors.Is(err, client.ErrNotFound), errors.Is(err, client.ErrPending):
			http.Error(response, err.Error(), http.StatusNotFound)
		case err != nil:
			http.Error(response, err.Error(), http.StatusBadGateway)
		default:
			response.Header().Set("Content-Type", "application/json")
			_, _ = response.Write(encoded) // It fails only if the browser is gone.
		}
	}
}
