package gateway

import (
	"bytes"
	"context"
	stdjson "encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/tidwall/gjson"
)

const (
	// mcpStartTimeout allows for a command that first downloads its package.
	mcpStartTimeout = 2 * time.Minute
	// minConnectInterval paces the restarts of a server that fails at once.
	minConnectInterval = time.Second
	// From parameterHeadersVersion on, a call needs HTTP headers that the SDK derives from the tools that its session has listed.
	parameterHeadersVersion = "2026-07-28"
	// lastHandshakeVersion is the last protocol version whose sessions begin with initialize.
	lastHandshakeVersion = "2025-11-25"
)

var (
	// inheritedVariables omits the rest of the gateway's environment, which holds the credentials of other servers.
	inheritedVariables = []string{"HOME", "LANG", "LOGNAME", "PATH", "SHELL", "TMPDIR", "USER"}
	// transportErrorCodes are those with which the SDK reports a failure of the connection as a *jsonrpc.Error.
	transportErrorCodes = []int64{-32001, -32003, -32004, -32005}
)

// mcpUpstream is an MCP server. All callers share the session of a child, which is started again after that has ended.
type mcpUpstream struct {
	name         string
	tools        map[string]*tool
	pipeline     *pipeline
	timeout      time.Duration
	isRemote     bool
	newTransport func() mcp.Transport
	// paths has no tokens for a child.
	paths *pathTranslator

	mutex sync.Mutex
	// connection is that of a child. It is nil, running, or has an open session.
	connection  *task[*mcp.ClientSession]
	connectedAt time.Time
	// check is that of checkServer whose result no request has seen, or nil.
	check *serverCheck
}

func newMCPUpstream(g *Gateway, name string, config ServerConfig) (*mcpUpstream, error) {
	tools, err := compileTools("mcp", name, config)
	if err != nil {
		return nil, err
	}
	for _, tool := range tools {
		if tool.config.Route != "" {
			return nil, fmt.Errorf("tool %q: route applies only to an HTTP server", tool.name)
		}
	}
	u := &mcpUpstream{name: name, tools: tools, pipeline: g.pipeline, timeout: convertSeconds(g.config.UpstreamTimeoutSeconds), isRemote: config.URL != ""}
	u.paths = &pathTranslator{}
	if baseURL, err := parseServerURL(config.URL); err == nil {
		if u.paths, err = configurePathTranslator(baseURL, "/mcp/"+name, config.SecretPath); err != nil {
			return nil, err
		}
	}
	switch {
	case u.isRemote && len(config.Command)+len(config.Environment) == 0:
		u.newTransport, err = prepareHTTPTransport(&g.config, config)
	case len(config.Command) > 0 && config.URL+config.CAFile+config.TokenFile == "" && len(config.Headers) == 0 && config.SecretPath == nil:
		u.newTransport, err = prepareCommandTransport(&g.config, config)
	default:
		err = errors.New("expected either command, optionally with environment, or url, optionally with headers, token_file and ca_file")
	}
	return u, err
}

func prepareHTTPTransport(config *Config, server ServerConfig) (func() mcp.Transport, error) {
	client, err := newUpstreamClient(config, server)
	if err != nil {
		return nil, err
	}
	transport := client.Transport
	client.Transport = roundTripperFunc(func(request *http.Request) (*http.Response, error) {
		response, err := transport.RoundTrip(request)
		if err == nil && response.StatusCode >= http.StatusMultipleChoices && request.GetBody != nil {
			discardUnrelatedError(request, response)
		} else if target := getResponseCopy(request.Context()); err == nil && target != nil {
			response.Body = target.wrapBody(response.Body)
		}
		return response, err
	})
	return func() mcp.Transport {
		// The SDK would report the failure to resume a stream as the server's answer to its call.
		return &mcp.StreamableClientTransport{Endpoint: client.origin, HTTPClient: client.Client, DisableStandaloneSSE: true, MaxRetries: -1}
	}, nil
}

// discardUnrelatedError empties the body of an HTTP error unless it answers the request's own message. The SDK would take any JSON-RPC error for the tool's.
func discardUnrelatedError(request *http.Request, response *http.Response) {
	defer response.Body.Close()
	answer, _ := io.ReadAll(io.LimitReader(response.Body, maxRequestBytes)) // An incomplete body is no JSON-RPC error.
	var message []byte
	if body, err := request.GetBody(); err == nil {
		message, _ = io.ReadAll(body) // It is in memory.
	}
	isSessionLost := response.StatusCode == http.StatusNotFound && request.Header.Get("Mcp-Session-Id") != ""
	if isSessionLost || gjson.GetBytes(answer, "id").Raw != gjson.GetBytes(message, "id").Raw {
		answer = nil
	}
	response.Body = io.NopCloser(bytes.NewReader(answer))
}

func prepareCommandTransport(config *Config, server ServerConfig) (func() mcp.Transport, error) {
	variables, err := expandVariables(server.Environment)
	if err != nil {
		return nil, fmt.Errorf("environment: %w", err)
	}
	environment := []string{}
	for _, name := range inheritedVariables {
		if value, isSet := os.LookupEnv(name); isSet {
			environment = append(environment, name+"="+value)
		}
	}
	for name, value := range variables {
		environment = append(environment, name+"="+value)
	}
	return func() mcp.Transport {
		command := exec.Command(server.Command[0], server.Command[1:]...)
		command.Dir, command.Env = config.Directory, environment
		// A service's default logger queues the text, so that a blocked or closed standard error stops no server.
		command.Stderr, command.WaitDelay = log.Writer(), childDrainTimeout
		return &childTransport{command: command, writeTimeout: convertSeconds(config.UpstreamTimeoutSeconds)}
	}, nil
}

func (u *mcpUpstream) connectClient(ctx context.Context) (*mcp.ClientSession, error) {
	// The SDK would repeat a call whose result asks for more input.
	options := &mcp.ClientOptions{Capabilities: &mcp.ClientCapabilities{}, MultiRoundTrip: &mcp.MultiRoundTripOptions{Disabled: true}}
	client := mcp.NewClient(getImplementation(), options)
	if !u.isRemote { // A child of an earlier protocol version may exit on any other first request, or ignore it. A later one answers initialize with an error.
		session, err := client.Connect(ctx, u.newTransport(), &mcp.ClientSessionOptions{ProtocolVersion: lastHandshakeVersion})
		if rpcErr, isRPCError := errors.AsType[*jsonrpc.Error](err); !isRPCError || slices.Contains(transportErrorCodes, rpcErr.Code) {
			return session, err
		}
	}
	return client.Connect(ctx, u.newTransport(), nil)
}

// useSession calls use with the child's session, or with a new one of a remote server, because the SDK fails all calls of a session with the error of one.
func (u *mcpUpstream) useSession(ctx context.Context, use func(*mcp.ClientSession) error) error {
	getSession := u.getChildSession
	if u.isRemote {
		getSession = u.connectClient
	}
	session, err := getSession(ctx)
	if err != nil {
		return fmt.Errorf("%w: connect to MCP server %q: %w", errNotSent, u.name, err)
	} else if u.isRemote {
		defer u.pipeline.background.Go(func() { _ = session.Close() }) // The server expires a session whose end it has missed.
	}
	return use(session)
}

// serverCheck has the first result of its handshakes.
type serverCheck struct {
	// ctx ends with that result, which cancels the other handshakes.
	ctx         context.Context
	setResult   func(error)
	err         error
	nextStartAt time.Time
}

func newServerCheck(lifetime context.Context) *serverCheck {
	ctx, cancel := context.WithCancel(lifetime)
	var once sync.Once
	check := &serverCheck{ctx: ctx}
	check.setResult = func(err error) {
		once.Do(func() { check.err = err })
		cancel()
	}
	return check
}

// checkServer returns an error unless a session can be opened. The handshake outlasts ctx, so that a retry finds its result.
// A request adds a handshake, at most one per minConnectInterval, because the earlier ones may never be answered.
func (u *mcpUpstream) checkServer(ctx context.Context) error {
	u.mutex.Lock()
	if u.check == nil {
		u.check = newServerCheck(u.pipeline.lifetime)
	}
	check := u.check
	if now := time.Now(); check.ctx.Err() == nil && !now.Before(check.nextStartAt) {
		check.nextStartAt = now.Add(minConnectInterval)
		u.pipeline.background.Go(func() {
			ctx, cancel := context.WithTimeout(check.ctx, mcpStartTimeout)
			defer cancel()
			check.setResult(u.useSession(ctx, func(*mcp.ClientSession) error { return nil }))
		})
	}
	u.mutex.Unlock()
	select {
	case <-check.ctx.Done():
		check.setResult(fmt.Errorf("%w: %w", errNotSent, check.ctx.Err())) // Only the gateway's shutdown ends check.ctx without a result.
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		return fmt.Errorf("connect to MCP server %q: %w", u.name, ctx.Err())
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.check == check {
		u.check = nil
	}
	return check.err
}

// skipNextCheck follows a handshake that took the rest of a request's wait, so that the retry needs only one.
func (u *mcpUpstream) skipNextCheck() {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.check == nil {
		u.check = newServerCheck(u.pipeline.lifetime)
	}
	u.check.setResult(nil)
}

func (u *mcpUpstream) getChildSession(ctx context.Context) (*mcp.ClientSession, error) {
	u.mutex.Lock()
	if u.connection == nil {
		u.connection = startTask(u.pipeline.lifetime, &u.pipeline.background, mcpStartTimeout, u.openSession)
	}
	connection := u.connection
	u.mutex.Unlock()
	return connection.waitForValue(ctx)
}

// openSession resets u.connection when it fails, and when its session ends.
func (u *mcpUpstream) openSession(ctx context.Context) (*mcp.ClientSession, error) {
	waitForDelay(ctx, minConnectInterval-time.Since(u.connectedAt))
	u.connectedAt = time.Now()
	session, err := u.connectClient(ctx)
	resetConnection := func() {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		u.connection = nil
	}
	if err != nil {
		resetConnection()
		return nil, err
	}
	u.pipeline.background.Go(func() {
		stop := context.AfterFunc(u.pipeline.lifetime, func() { _ = session.Close() })
		err := session.Wait()
		if resetConnection(); stop() {
			u.pipeline.logger.Warn("session with the MCP server has ended", "server", u.name, "error", err)
		}
		_ = session.Close() // It waits for the process, whose failure Wait has reported.
	})
	return session, nil
}

func (u *mcpUpstream) listConfiguredTools(ctx context.Context) (tools []*mcp.Tool, err error) {
	err = u.useSession(ctx, func(session *mcp.ClientSession) error {
		tools, err = u.listSessionTools(ctx, session)
		return err
	})
	return tools, err
}

func (u *mcpUpstream) listSessionTools(ctx context.Context, session *mcp.ClientSession) ([]*mcp.Tool, error) {
	tools := []*mcp.Tool{}
	for tool, err := range session.Tools(ctx, nil) {
		if err != nil {
			return nil, fmt.Errorf("list the tools of MCP server %q: %w", u.name, err)
		} else if u.tools[tool.Name] != nil {
			tools = append(tools, tool)
		}
	}
	return tools, nil
}

// checkTools reveals a wrong command or a misspelled tool at the start. A remote server that is down does not stop the other servers.
func (u *mcpUpstream) checkTools(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, mcpStartTimeout)
	defer cancel()
	offered, err := u.listConfiguredTools(ctx)
	if err != nil && u.isRemote {
		u.pipeline.logger.Warn("MCP server is unavailable", "error", err)
		return nil
	} else if err != nil {
		return err
	}
	for name := range u.tools {
		if !slices.ContainsFunc(offered, func(tool *mcp.Tool) bool { return tool.Name == name }) {
			return fmt.Errorf("the server has no tool %q", name)
		}
	}
	return nil
}

// toolResponse has exactly one field set.
type toolResponse struct {
	result        *mcp.CallToolResult
	protocolError *jsonrpc.Error
}

// callTool returns an error only if the server has not answered.
func (u *mcpUpstream) callTool(ctx context.Context, name string, input arguments) (response toolResponse, err error) {
	ctx, cancel := context.WithTimeout(ctx, u.timeout)
	defer cancel()
	sessionCtx := context.WithValue(ctx, writeCheckKey{}, nil)
	err = u.useSession(sessionCtx, func(session *mcp.ClientSession) error {
		ctx := ctx
		if !u.isRemote {
			if err := checkBeforeWrite(ctx); err != nil {
				return err
			}
			var cancel context.CancelFunc
			ctx, cancel = prepareChildCall(ctx)
			defer cancel()
		} else if session.InitializeResult().ProtocolVersion >= parameterHeadersVersion {
			if _, err := u.listSessionTools(sessionCtx, session); err != nil {
				return fmt.Errorf("%w: %w", errNotSent, err)
			}
		}
		if response, err = callInSession(ctx, session, name, input); errors.Is(err, errWaitEnded) {
			u.skipNextCheck()
		}
		return err
	})
	return response, err
}

// writeFlagKey has the flag that shows whether a call has reached its transport. The SDK returns the same error
// for a call that a closing session refuses and for one that it interrupts.
type writeFlagKey struct{}

func markWritten(ctx context.Context) {
	if isWritten, isTracked := ctx.Value(writeFlagKey{}).(*atomic.Bool); isTracked {
		isWritten.Store(true)
	}
}

func callInSession(ctx context.Context, session *mcp.ClientSession, name string, input arguments) (toolResponse, error) {
	var isWritten atomic.Bool
	received := &responseCopy{}
	ctx = context.WithValue(ctx, responseCopyKey{}, received)
	result, err := session.CallTool(context.WithValue(ctx, writeFlagKey{}, &isWritten), &mcp.CallToolParams{Name: name, Arguments: stdjson.RawMessage(input.canonical)})
	switch rpcErr, isRPCError := errors.AsType[*jsonrpc.Error](err); {
	case err != nil && !isWritten.Load():
		err = fmt.Errorf("%w: %w", errNotSent, err)
	case errors.Is(err, errNotSent): // That concerns another message of the session.
		err = errors.New("the session has failed")
	case isRPCError && !slices.Contains(transportErrorCodes, rpcErr.Code):
		return toolResponse{protocolError: rpcErr}, nil
	case err == nil && result.NeedsInput():
		result = &mcp.CallToolResult{}
		result.SetError(errors.New("the tool asks for further input, which the gateway does not forward because the decision does not cover it"))
	case err == nil:
		result, err = received.decodeResult()
	}
	return toolResponse{result: result}, err
}
