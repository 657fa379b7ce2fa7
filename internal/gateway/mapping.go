package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"cel.dev/cel-go/cel"
	"github.com/go-json-experiment/json"
	"golang.org/x/text/unicode/norm"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	defaultAction = "tool.call"
	// digestMember is the member of a change's content that binds the caller, the tool and all arguments.
	digestMember = "call_digest"
)

// call is a request in the form that all adapters share.
type call struct {
	caller caller
	change *pb.Change
	// omittedArguments has all arguments if the change shows only some of them. It becomes an evidence item.
	omittedArguments []byte
	// idempotencyKey is the caller's own, or empty. Requests with equal changes and equal keys are one call.
	idempotencyKey string
	// isRecurring makes an equal request after the result a new change. Only the webhook sets it: it executes nothing, and its callers have no key.
	isRecurring bool
	// effectTimeout, unless it is 0, is the time after the request's arrival in which the change can take effect without the gateway.
	effectTimeout time.Duration
	// isIdempotent lets an equal call pass under the same authorization within effectTimeout.
	isIdempotent bool
}

// buildCall returns the call of the given content, to which it adds digestMember. target names the server and the tool.
func buildCall(caller caller, target, action, resource string, content map[string]any, input []byte) (*call, error) {
	if err := cmp.Or(checkResource(resource), caller.checkScope(resource)); err != nil {
		return nil, err
	}
	content[digestMember] = signing.Hash("gateway-call", []byte(caller.name), []byte(target), input).String()
	encoded, err := json.Marshal(content)
	if err != nil {
		return nil, newAnswer(statusInvalid, "content: %v", err)
	}
	canonical, err := justification.CanonicalizeContent(encoded)
	if err != nil {
		return nil, newAnswer(statusInvalid, "%v", err)
	}
	return &call{caller: caller, change: &pb.Change{Action: action, Resource: resource, Content: canonical}}, nil
}

// checkResource refuses the spellings of a path with which a call could leave a scope or evade a restriction.
func checkResource(resource string) error {
	if len(resource) > bundle.MaxResourceLength {
		return newAnswer(statusInvalid, "the resource has %d bytes, the limit is %d", len(resource), bundle.MaxResourceLength)
	}
	isAlias := func(segment string) bool { return segment == "" || segment == "." || segment == ".." }
	if slices.ContainsFunc(strings.Split(resource, "/"), isAlias) || strings.Contains(resource, `\`) || strings.ContainsFunc(resource, unicode.IsControl) {
		return newAnswer(statusInvalid, `resource %q has an empty, "." or ".." segment, a backslash or a control character`, resource)
	}
	if !norm.NFC.IsNormalString(resource) { // File systems and servers resolve equivalent spellings to one object.
		return newAnswer(statusInvalid, "resource %+q is not in Unicode normalization form C, expected %+q", resource, norm.NFC.String(resource))
	}
	return nil
}

// tool maps arguments to a change.
type tool struct {
	adapter, server, name string
	isReadOnly            bool
	config                ToolConfig
	resource              *expression[string]
	content               *expression[*structpb.Struct]
}

// compileTools returns the tools that the server's table names. The gateway denies all others.
func compileTools(adapter, server string, config ServerConfig) (map[string]*tool, error) {
	tools := map[string]*tool{}
	for _, name := range config.ReadOnly {
		tools[name] = &tool{adapter: adapter, server: server, name: name, isReadOnly: true}
	}
	variables := []cel.EnvOption{cel.Variable("arguments", cel.MapType(cel.StringType, cel.DynType)), cel.Variable("caller", cel.StringType)}
	for name, table := range config.Tools {
		resource, resourceErr := compileExpression[string]("resource", table.Resource, cel.StringType, variables...)
		content, contentErr := compileExpression[*structpb.Struct]("content", table.Content, cel.MapType(cel.StringType, cel.DynType), variables...)
		if err := cmp.Or(resourceErr, contentErr); err != nil {
			return nil, fmt.Errorf("tool %q: %w", name, err)
		}
		isReadOnly := tools[name] != nil
		if isReadOnly && table.Action+table.Content != "" {
			return nil, fmt.Errorf("tool %q is in read_only, so it cannot have an action or a content", name)
		}
		tools[name] = &tool{adapter: adapter, server: server, name: name, isReadOnly: isReadOnly, config: table, resource: resource, content: content}
	}
	if len(tools) == 0 {
		return nil, errors.New("every call would be denied: expected read_only or tools")
	}
	return tools, nil
}

// mapCall checks the caller's scope. It returns no call for a read-only tool.
func (t *tool) mapCall(caller caller, input arguments) (*call, error) {
	variables := map[string]any{"arguments": input.values, "caller": caller.name}
	resource, err := t.mapResource(variables)
	if err != nil {
		return nil, newAnswer(statusInvalid, "tool %q: %v", t.name, err)
	}
	if t.isReadOnly {
		return nil, cmp.Or(checkResource(resource), caller.checkScope(resource))
	}
	content, isComplete, err := t.mapContent(variables, input)
	if err != nil {
		return nil, newAnswer(statusInvalid, "tool %q: %v", t.name, err)
	}
	mapped, err := buildCall(caller, t.adapter+"/"+t.server+"/"+t.name, cmp.Or(t.config.Action, defaultAction), resource, content, input.canonical)
	if err == nil && !isComplete {
		mapped.omittedArguments = input.canonical
	}
	return mapped, err
}

func (t *tool) mapResource(variables map[string]any) (string, error) {
	if t.resource == nil {
		return "tool/" + t.server + "/" + t.name, nil
	}
	return t.resource.computeValue(variables)
}

func (t *tool) mapContent(variables map[string]any, input arguments) (_ map[string]any, isComplete bool, _ error) {
	if t.content != nil {
		content, err := t.content.computeValue(variables)
		return content.AsMap(), false, err
	}
	members, isComplete, err := abbreviateMembers(input.canonical)
	return map[string]any{"server": t.server, "tool": t.name, getMemberName("arguments", isComplete): members}, isComplete, err
}
