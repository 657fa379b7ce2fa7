package gateway

import (
	"context"
	stdjson "encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"
)

const (
	// mcpStartTimeout allows for a command that first downloads its package.
	mcpStartTimeout = 2 * time.Minute
	// minConnectInterval paces the restarts of a server that fails at once.
	minConnectInterval = time.Second
)

var (
	// inheritedVariables omits the rest of the gateway's environment, which holds the credentials of other servers.
	inheritedVariables = []string{"HOME", "LANG", "LOGNAME", "PATH", "SHELL", "TMPDIR", "USER"}
	// transportErrorCodes are those with which the SDK reports a failure of the connection as a *jsonrpc.Error.
	transportErrorCodes = []int64{-32001, -32003, -32004, -32005}
)

// mcpUpstream keeps one session with an MCP server, which all callers share. It connects again after that has ended.
type mcpUpstream struct {
	name         string
	tools        map[string]*tool
	pipeline     *pipeline
	timeout      time.Duration
	isRemote     bool
	newTransport func() mcp.Transport

	mutex sync.Mutex
	// connection is nil, running, or has an open session.
	connection  *task[*mcp.ClientSession]
	connectedAt time.Time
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
	switch {
	case u.isRemote && len(config.Command)+len(config.Environment) == 0:
		u.newTransport, err = prepareHTTPTransport(&g.config, config)
	case len(config.Command) > 0 && config.URL+config.CAFile+config.TokenFile == "" && len(config.Headers) == 0:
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
		markWritten(request.Context())
		response, err := transport.RoundTrip(request)
		if err == nil && isRejected(request, response.StatusCode) {
			response.Body.Close()
			return nil, fmt.Errorf("%w: %w with the status %d", errNotSent, errRejected, response.StatusCode)
		}
		return response, err
	})
	return func() mcp.Transport {
		return &mcp.StreamableClientTransport{Endpoint: client.origin, HTTPClient: client.Client, DisableStandaloneSSE: true}
	}, nil
}

var errRejected = errors.New("its transport rejected the credentials or the session")

// isRejected reports whether the server has refused a message before it could reach a tool. The SDK's errors do not show
// that, because it fails all running calls with the error of one.
func isRejected(request *http.Request, code int) bool {
	isSessionLost := request.Header.Get("Mcp-Session-Id") != "" && (code == http.StatusNotFound || code == http.StatusBadRequest)
	return request.Method == http.MethodPost && (isSessionLost || code == http.StatusUnauthorized || code == http.StatusForbidden)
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
		command.Dir, command.Env, command.Stderr = config.Directory, environment, os.Stderr
		command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // An interrupt from the terminal must not end its running calls.
		return trackedTransport{&mcp.CommandTransport{Command: command}}
	}, nil
}

func (u *mcpUpstream) getSession(ctx context.Context) (*mcp.ClientSession, error) {
	u.mutex.Lock()
	if u.connection == nil {
		u.connection = startTask(u.pipeline.lifetime, &u.pipeline.background, mcpStartTimeout, u.openSession)
	}
	connection := u.connection
	u.mutex.Unlock()
	session, err := connection.waitForValue(ctx)
	if err != nil {
		return nil, fmt.Errorf("connect to MCP server %q: %w", u.name, err)
	}
	return session, nil
}

// openSession resets u.connection when it fails, and when its session ends.
func (u *mcpUpstream) openSession(ctx context.Context) (*mcp.ClientSession, error) {
	waitForDelay(ctx, minConnectInterval-time.Since(u.connectedAt))
	u.connectedAt = time.Now()
	// The SDK would repeat a call whose result asks for more input.
	options := &mcp.ClientOptions{Capabilities: &mcp.ClientCapabilities{}, MultiRoundTrip: &mcp.MultiRoundTripOptions{Disabled: true}}
	session, err := mcp.NewClient(getImplementation(), options).Connect(ctx, u.newTransport(), nil)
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

func (u *mcpUpstream) listConfiguredTools(ctx context.Context) ([]*mcp.Tool, error) {
	session, err := u.getSession(ctx)
	if err != nil {
		return nil, err
	}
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
func (u *mcpUpstream) callTool(ctx context.Context, name string, input arguments) (toolResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, u.timeout)
	defer cancel()
	session, err := u.getSession(ctx)
	if err != nil {
		return toolResponse{}, fmt.Errorf("%w: %w", errNotSent, err)
	}
	return callInSession(ctx, session, name, input)
}

// writeFlagKey has the flag that shows whether a call has reached its transport. The SDK returns the same error
// for a call that a closing session refuses and for one that it interrupts.
type writeFlagKey struct{}

func markWritten(ctx context.Context) {
	if isWritten, isTracked := ctx.Value(writeFlagKey{}).(*atomic.Bool); isTracked {
		isWritten.Store(true)
	}
}

// trackedTransport calls markWritten before each write.
type trackedTransport struct{ mcp.Transport }

func (t trackedTransport) Connect(ctx context.Context) (mcp.Connection, error) {
	connection, err := t.Transport.Connect(ctx)
	return trackedConnection{connection}, err
}

type trackedConnection struct{ mcp.Connection }

func (c trackedConnection) Write(ctx context.Context, message jsonrpc.Message) error {
	markWritten(ctx)
	return c.Connection.Write(ctx, message)
}

func callInSession(ctx context.Context, session *mcp.ClientSession, name string, input arguments) (toolResponse, error) {
	var isWritten atomic.Bool
	result, err := session.CallTool(context.WithValue(ctx, writeFlagKey{}, &isWritten), &mcp.CallToolParams{Name: name, Arguments: stdjson.RawMessage(input.canonical)})
	switch rpcErr, isRPCError := errors.AsType[*jsonrpc.Error](err); {
	case err != nil && !isWritten.Load():
		err = fmt.Errorf("%w: %w", errNotSent, err)
	case errors.Is(err, errRejected):
		go session.Close() // It waits for the other calls of the session.
	case isRPCError && !slices.Contains(transportErrorCodes, rpcErr.Code):
		return toolResponse{protocolError: rpcErr}, nil
	case err == nil && result.NeedsInput():
		result = &mcp.CallToolResult{}
		result.SetError(errors.New("the tool asks for further input, which the gateway does not forward because the decision does not cover it"))
	}
	return toolResponse{result: result}, err
}
