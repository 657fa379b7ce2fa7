package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

var (
	routePattern = regexp.MustCompile(`^([A-Z]+) (/\S*)$`)
	// wildcardPattern must match every name that ServeMux accepts, because only its matches become arguments.
	wildcardPattern = regexp.MustCompile(`\{([^{}.$]+)(?:\.\.\.)?\}`)
	// Proxies repeat a request with any other method if its connection fails.
	unrepeatedMethods  = []string{http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete}
	conditionalHeaders = []string{"If-Match", "If-None-Match", "If-Unmodified-Since"}
)

// httpArguments are all parts of a request that reach the upstream server, beside its route.
type httpArguments struct {
	Path  map[string]string `json:"path"`
	Query map[string]string `json:"query"`
	Body  jsontext.Value    `json:"body,omitzero"`
}

// httpRoute is the adapter for one tool of an HTTP server.
type httpRoute struct {
	tool      *tool
	method    string
	wildcards []string
	client    *upstreamClient
	timeout   time.Duration
	paths     *pathTranslator
}

func (g *Gateway) addHTTPServer(name string, server ServerConfig) error {
	if len(server.Command)+len(server.Environment) > 0 {
		return errors.New("command and environment apply only to an MCP server")
	}
	tools, err := compileTools("http", name, server)
	if err != nil {
		return err
	}
	client, err := newUpstreamClient(&g.config, server)
	if err != nil {
		return err
	}
	paths, err := configurePathTranslator(client.baseURL, "/http/"+name, server.SecretPath)
	if err != nil {
		return err
	}
	routes := http.NewServeMux()
	routes.HandleFunc("/", func(response http.ResponseWriter, request *http.Request) {
		denial := newAnswer(statusDenied, "no tool of server %q has a route for %s %.200q", name, request.Method, request.URL.Path)
		beginExchange(request.Context()).finishExchange(denial).writeResponse(response)
	})
	for _, tool := range tools {
		if err := (&httpRoute{tool: tool, client: client, timeout: convertSeconds(g.config.UpstreamTimeoutSeconds), paths: paths}).registerPattern(routes); err != nil {
			return fmt.Errorf("tool %q: %w", tool.name, err)
		}
	}
	g.addRoute("http/"+name, "/", routes)
	return nil
}

func (r *httpRoute) registerPattern(routes *http.ServeMux) (err error) {
	parts := routePattern.FindStringSubmatch(r.tool.config.Route)
	if parts == nil {
		return fmt.Errorf(`route is %q, expected a method and a path such as "DELETE /buckets/{name}"`, r.tool.config.Route)
	}
	if r.method = parts[1]; !r.tool.isReadOnly && !slices.Contains(unrepeatedMethods, r.method) {
		return fmt.Errorf("route has the method %s, expected one of %v for a tool that is not in read_only", r.method, unrepeatedMethods)
	}
	for _, wildcard := range wildcardPattern.FindAllStringSubmatch(parts[2], -1) {
		r.wildcards = append(r.wildcards, wildcard[1])
	}
	defer func() { // ServeMux reports an invalid or ambiguous pattern only by a panic.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("route: %v", cause)
		}
	}()
	if strings.HasSuffix(parts[2], "/") { // ServeMux would match every path below it, which no argument binds.
		parts[2] += "{$}"
	}
	routes.Handle(r.method+" /http/"+r.tool.server+parts[2], r)
	return nil
}

func (r *httpRoute) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	e := beginExchange(request.Context())
	upstream, err := r.executeRequest(e, request)
	response.Header().Set("Server-Timing", e.times.formatHeader())
	if answer := e.finishExchange(err); answer != nil {
		r.paths.maskAnswer(answer).writeResponse(response)
		return
	}
	defer upstream.Body.Close()
	r.paths.copyHeaders(response.Header(), upstream.Header)
	if response.Header().Set(statusHeader, string(statusForwarded)); e.authorization != nil {
		response.Header().Set(entryHeader, strconv.FormatUint(e.authorization.Index, 10))
	}
	if e.emergencyID != "" {
		response.Header().Set(emergencyHeader, e.emergencyID)
	}
	response.WriteHeader(upstream.StatusCode)
	if err := r.paths.copyBody(response, upstream.Body); err != nil {
		panic(http.ErrAbortHandler) // The caller must not take a truncated body for a whole one.
	}
}

func (r *httpRoute) executeRequest(e *exchange, request *http.Request) (upstream *http.Response, _ error) {
	if err := e.admitCaller(); err != nil {
		return nil, err
	}
	input, err := r.readArguments(request)
	if err != nil {
		return nil, err
	}
	mapped, err := r.tool.mapCall(e.caller, input)
	if err != nil {
		return nil, err
	}
	if mapped != nil && len(e.idempotencyKeys) == 0 {
		return nil, newAnswer(statusInvalid, "a write needs the header Idempotency-Key, with one value for all retries of the call and a new value for each new call")
	}
	err = e.executeCall(mapped, func(ctx context.Context) (outcome, error) {
		outgoing, err := r.buildRequest(strings.TrimPrefix(request.URL.Path, "/"+e.server), input)
		if err != nil {
			return outcome{}, fmt.Errorf("%w: %w", errNotSent, err)
		}
		if upstream, err = r.sendRequest(ctx, outgoing); err != nil { //nolint:bodyclose // ServeHTTP closes it.
			return outcome{}, err
		}
		if code := upstream.StatusCode; code == http.StatusBadGateway || code == http.StatusGatewayTimeout {
			upstream.Body.Close()
			return outcome{}, fmt.Errorf("a proxy in front of the server returned the status %d", code)
		}
		return outcome{kind: classifyStatus(upstream.StatusCode), note: fmt.Sprintf("HTTP status %d", upstream.StatusCode)}, nil
	})
	return upstream, err
}

// classifyStatus returns the result that an upstream status proves. A redirect or a server error can follow the effect, or precede it.
func classifyStatus(code int) pb.ClaimKind {
	switch {
	case code == http.StatusOK || code == http.StatusCreated || code == http.StatusNoContent || code == http.StatusSeeOther:
		return pb.ClaimKind_CLAIM_KIND_APPLIED
	case code/100 == 2:
		return pb.ClaimKind_CLAIM_KIND_STARTED
	case http.StatusBadRequest <= code && code <= http.StatusTooManyRequests && code != http.StatusRequestTimeout:
		return pb.ClaimKind_CLAIM_KIND_ABORTED
	}
	return pb.ClaimKind_CLAIM_KIND_UNSPECIFIED
}

// sendRequest omits http.Client, which fails on a Location that it cannot parse, and then quotes the server's whole URL.
func (r *httpRoute) sendRequest(ctx context.Context, request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, r.timeout)
	response, err := r.client.Transport.RoundTrip(request.WithContext(ctx))
	if err != nil {
		cancel()
		return nil, fmt.Errorf("%s %s: %w", request.Method, request.URL, err)
	}
	response.Body = releasingBody{response.Body, cancel}
	return response, nil
}

func (r *httpRoute) readArguments(request *http.Request) (arguments, error) {
	// An upstream server could route such a path to another operation.
	path := strings.TrimSuffix(request.URL.Path[1:], "/")
	if checkResource(path) != nil || strings.Contains(path, ";") || strings.Contains(strings.ToUpper(request.URL.RawPath), "%2F") {
		return arguments{}, newAnswer(statusInvalid, `path %.200q is too long, or has an empty, "." or ".." segment, an encoded slash, a backslash, a semicolon or a control character`, request.URL.Path)
	}
	for _, name := range conditionalHeaders {
		if !r.tool.isReadOnly && len(request.Header[name]) > 0 {
			return arguments{}, newAnswer(statusInvalid, "the header %s is not forwarded, so the write would be unconditional; put the condition into the query or the body", name)
		}
	}
	parts := httpArguments{Path: map[string]string{}, Query: map[string]string{}}
	for _, name := range r.wildcards {
		parts.Path[name] = request.PathValue(name)
	}
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return arguments{}, newAnswer(statusInvalid, "query: %v", err)
	}
	for name, values := range query {
		if parts.Query[name] = values[0]; len(values) > 1 {
			return arguments{}, newAnswer(statusInvalid, "query parameter %.64q has %d values, expected 1", name, len(values))
		}
	}
	body, err := readBody(request, maxRequestBytes)
	if err != nil {
		return arguments{}, err
	} else if body = bytes.TrimSpace(justification.TrimByteOrderMark(body)); len(body) > 0 {
		if parts.Body = body; !parts.Body.IsValid() {
			return arguments{}, newAnswer(statusInvalid, "the body is not valid JSON: %v", json.Unmarshal(body, new(any)))
		}
	}
	encoded, err := json.Marshal(parts)
	if err != nil {
		return arguments{}, newAnswer(statusInvalid, "path or query: %v", err)
	}
	return parseArguments(encoded)
}

func readBody(request *http.Request, maxBytes int64) ([]byte, error) {
	body, err := io.ReadAll(io.LimitReader(request.Body, maxBytes+1))
	if err != nil {
		return nil, newAnswer(statusInvalid, "read the body: %v", err)
	} else if int64(len(body)) > maxBytes {
		return nil, newAnswer(statusInvalid, "the body exceeds the limit of %d bytes", maxBytes)
	}
	return body, nil
}

// buildRequest uses only what the change binds: the route and its wildcards determine path, and no header of the caller is copied.
func (r *httpRoute) buildRequest(path string, input arguments) (*http.Request, error) {
	var parts httpArguments
	if err := json.Unmarshal(input.canonical, &parts); err != nil {
		return nil, err
	}
	query := url.Values{}
	for name, value := range parts.Query {
		query.Set(name, value)
	}
	target := r.client.origin + (&url.URL{Path: path, RawQuery: query.Encode()}).RequestURI()
	request, err := http.NewRequest(r.method, target, bytes.NewReader(parts.Body))
	if err == nil && len(parts.Body) > 0 {
		request.Header.Set("Content-Type", "application/json")
	}
	return request, err
}
