package gateway

import (
	"context"
	"maps"
	"net/http"
	"strings"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/pilgrim-cloud/declog/internal/version"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// The members of _meta in requests and results.
const (
	metaIdempotencyKey = "declog/idempotency_key"
	metaStatus         = "declog/status"
	metaEntry          = "declog/entry"
	metaProposalKey    = "declog/proposal_key"
	metaClaimID        = "declog/claim_id"
)

const mcpInstructions = `A decision log must authorize each call that changes something. An error that starts with "declog: pending" means that nothing ` +
	`was executed yet: repeat exactly the same call later. After "declog: refused", report the stated cause, and do not reword the call. ` +
	`After "declog: unknown" or "declog: completed", the call may have been executed, so do not achieve its effect in another way. ` +
	`Equal calls are executed once. To execute one again on purpose, give it a new value of the argument ` + keyArgument + `.`

func getImplementation() *mcp.Implementation {
	return &mcp.Implementation{Name: "declog-gateway", Version: version.Get()}
}

// addMCPServer serves the tools of an upstream server without sessions, so that any instance can answer any request.
func (g *Gateway) addMCPServer(name string, config ServerConfig) error {
	upstream, err := newMCPUpstream(g, name, config)
	if err != nil {
		return err
	}
	g.mcpUpstreams = append(g.mcpUpstreams, upstream)
	server := mcp.NewServer(getImplementation(), &mcp.ServerOptions{Instructions: mcpInstructions, Capabilities: &mcp.ServerCapabilities{Tools: &mcp.ToolCapabilities{}}})
	server.AddReceivingMiddleware(func(next mcp.MethodHandler) mcp.MethodHandler {
		return func(ctx context.Context, method string, request mcp.Request) (mcp.Result, error) {
			switch request := request.(type) {
			case *mcp.CallToolRequest:
				// The SDK completes a result for the caller's protocol version only after a registered tool.
				redirected := *request
				redirected.Params = &mcp.CallToolParamsRaw{Meta: request.Params.Meta, Name: dispatchTool}
				return next(context.WithValue(ctx, parametersKey{}, request.Params), method, &redirected)
			case *mcp.ListToolsRequest:
				result, err := next(ctx, method, request)
				if err == nil {
					result.(*mcp.ListToolsResult).Tools, err = listTools(beginExchange(ctx), upstream)
				}
				return result, err
			}
			return next(ctx, method, request)
		}
	})
	server.AddTool(&mcp.Tool{Name: dispatchTool, InputSchema: map[string]any{"type": "object"}}, func(ctx context.Context, _ *mcp.CallToolRequest) (*mcp.CallToolResult, error) {
		return answerToolCall(beginExchange(ctx), upstream, ctx.Value(parametersKey{}).(*mcp.CallToolParamsRaw))
	})
	// DNS rebinding gains nothing without a token, and the protection against it would refuse a proxy on the same host.
	options := &mcp.StreamableHTTPOptions{Stateless: true, JSONResponse: true, DisableLocalhostProtection: true, MaxRequestBodyBytes: maxRequestBytes}
	handler := mcp.NewStreamableHTTPHandler(func(*http.Request) *mcp.Server { return server }, options)
	g.addRoute("mcp/"+name, "", &cancelHandler{next: handler, calls: map[*runningCall]struct{}{}})
	return nil
}

// dispatchTool is the only tool that the SDK knows. It is not listed, and gets each call's parameters under parametersKey.
const dispatchTool = "dispatch"

type parametersKey struct{}

func listTools(e *exchange, upstream *mcpUpstream) (tools []*mcp.Tool, err error) {
	ctx, cancel := e.startWait()
	defer cancel()
	if err = e.admitCaller(); err == nil {
		tools, err = upstream.listConfiguredTools(ctx)
		upstream.addKeyArgument(tools)
	}
	if answer := e.finishExchange(err); answer != nil {
		return nil, &jsonrpc.Error{Code: jsonrpc.CodeInternalError, Message: upstream.paths.maskAnswer(answer).Error()}
	}
	return upstream.paths.maskTools(tools)
}

// answerToolCall returns the gateway's own answers as tool errors, because clients show those to the model.
func answerToolCall(e *exchange, upstream *mcpUpstream, parameters *mcp.CallToolParamsRaw) (*mcp.CallToolResult, error) {
	response, err := executeToolCall(e, upstream, parameters)
	if answer := e.finishExchange(err); answer != nil {
		meta := mcp.Meta{metaStatus: answer.Status}
		if answer.Entry != nil {
			meta[metaEntry] = *answer.Entry
		}
		if answer.ProposalKey != "" {
			meta[metaProposalKey] = answer.ProposalKey
		}
		if answer.ClaimID != "" {
			meta[metaClaimID] = answer.ClaimID
		}
		return &mcp.CallToolResult{Meta: meta, IsError: true, Content: []mcp.Content{&mcp.TextContent{Text: upstream.paths.maskAnswer(answer).Error()}}}, nil
	}
	if upstream.paths.maskToolResponse(response); response.protocolError != nil {
		return nil, response.protocolError
	}
	meta := mcp.Meta{}
	maps.Copy(meta, response.result.Meta)
	maps.DeleteFunc(meta, func(key string, _ any) bool {
		return strings.HasPrefix(key, "declog/") || strings.HasPrefix(key, "io.modelcontextprotocol/")
	})
	if meta[metaStatus] = statusForwarded; e.authorization != nil {
		meta[metaEntry], meta["declog/timing"] = e.authorization.Index, e.times.formatHeader()
	}
	if e.emergencyID != "" {
		meta[metaEmergency] = e.emergencyID
	}
	return &mcp.CallToolResult{Meta: meta, IsError: response.result.IsError, Content: response.result.Content, StructuredContent: response.result.StructuredContent}, nil
}

func executeToolCall(e *exchange, upstream *mcpUpstream, parameters *mcp.CallToolParamsRaw) (response toolResponse, _ error) {
	if err := e.admitCaller(); err != nil {
		return response, err
	}
	tool := upstream.tools[parameters.Name]
	if tool == nil {
		return response, newAnswer(statusDenied, "tool %.128q is neither read-only nor mapped to a change in the gateway's configuration", parameters.Name)
	}
	input, key, err := parseToolCall(parameters)
	if err == nil {
		err = e.bindRunningCall(parameters)
	}
	if err != nil {
		return response, err
	}
	mapped, err := tool.mapCall(e.caller, input)
	if err != nil {
		return response, err
	}
	waitCtx, cancel := e.startWait()
	defer cancel()
	if mapped != nil { // A server that is down costs no proposal.
		mapped.idempotencyKey = key
		if err := upstream.checkServer(waitCtx); err != nil {
			return response, err
		}
	}
	err = e.executeCall(mapped, func(ctx context.Context) (_ outcome, err error) {
		if response, err = upstream.callTool(ctx, tool.name, input); err != nil {
			return outcome{}, err
		}
		return classifyToolResponse(response), nil
	})
	return response, err
}

// classifyToolResponse returns the result that response proves. A tool can fail after its effect, with any JSON-RPC error code.
func classifyToolResponse(response toolResponse) outcome {
	switch failure := response.protocolError; {
	case failure == nil && response.result.IsError:
		return outcome{kind: pb.ClaimKind_CLAIM_KIND_ENDED, note: "the tool returned an error"}
	case failure == nil:
		return outcome{kind: pb.ClaimKind_CLAIM_KIND_APPLIED, note: "the tool returned a result"}
	}
	return outcome{note: "the server's JSON-RPC error"}
}
