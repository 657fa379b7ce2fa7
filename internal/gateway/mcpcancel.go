package gateway

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/tidwall/gjson"

	"github.com/pilgrim-cloud/declog/client"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

const sessionHeader = "Mcp-Session-Id"

// cancelHandler applies notifications/cancelled, which the SDK drops because each request has its own session.
// It gives each client a random session ID, which has no state but makes request IDs unique. A cancellation that reaches
// another instance than its call uses up an exclusive claim ID, which that call queries before it is forwarded.
// Request IDs recur without a session ID, so a cancellation then stops only the calls that may have arrived before it.
type cancelHandler struct {
	next http.Handler

	mutex sync.Mutex
	calls map[*runningCall]struct{}
}

type requestKey struct{ caller, sessionID, requestID string }

func (k requestKey) getClaimID() string {
	digest := signing.Hash("gateway-cancellation", []byte(k.caller), []byte(k.sessionID), []byte(k.requestID))
	return fmt.Sprintf("cancellation:%x", digest[:16])
}

// callSignature identifies a call within its batch, because the SDK does not tell a handler the request ID.
type callSignature struct{ tool, arguments, idempotencyKey string }

func newCallSignature(tool, arguments, idempotencyKey string) callSignature {
	if arguments == "null" {
		arguments = ""
	}
	return callSignature{tool, arguments, idempotencyKey}
}

// runningCall stands for the equal calls of one HTTP request, of which at most one is forwarded.
type runningCall struct {
	keys []requestKey
	// ctx ends with a cancellation, or when the caller disconnects.
	ctx    context.Context
	cancel context.CancelFunc
	// firstIndex is the first entry that can be a cancellation of the call.
	firstIndex uint64
}

func (h *cancelHandler) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(io.LimitReader(request.Body, maxRequestBytes)) // The SDK gets the same error, or the excess.
	request.Body = io.NopCloser(io.MultiReader(bytes.NewReader(body), request.Body))
	o := request.Context().Value(originKey{}).(origin)
	sessionID := request.Header.Get(sessionHeader)
	request.Header.Del(sessionHeader)
	o.runningCalls = map[callSignature]*runningCall{}
	var canceledKeys []requestKey
	for _, message := range gjson.ParseBytes(body).Array() { // A single message is its own only element.
		key, parameters := requestKey{caller: o.caller.name, sessionID: sessionID}, message.Get("params")
		switch message.Get("method").Str {
		case "initialize":
			response.Header().Set(sessionHeader, rand.Text())
		case "tools/call":
			key.requestID = message.Get("id").String()
			signature := newCallSignature(parameters.Get("name").Str, parameters.Get("arguments").Raw, parameters.Get("_meta."+metaIdempotencyKey).Str)
			if o.runningCalls[signature] == nil {
				o.runningCalls[signature] = newRunningCall(&o, sessionID != "")
			}
			o.runningCalls[signature].keys = append(o.runningCalls[signature].keys, key)
		case "notifications/cancelled":
			key.requestID = parameters.Get("requestId").String()
			canceledKeys = append(canceledKeys, key)
		}
	}
	defer h.addCalls(o.runningCalls)()
	for _, key := range canceledKeys {
		if !h.cancelCalls(key) || sessionID == "" { // Without a session ID, a call at another instance can have the same key.
			if failure := recordCancellation(&exchange{origin: o}, key); failure != nil {
				failure.writeResponse(response)
				return
			}
		}
	}
	h.next.ServeHTTP(response, request.WithContext(context.WithValue(request.Context(), originKey{}, o)))
}

func newRunningCall(o *origin, hasSession bool) *runningCall {
	call := &runningCall{}
	if call.ctx, call.cancel = context.WithCancel(o.connection); !hasSession {
		call.firstIndex = o.arrivalLogSize
	}
	return call
}

// bindRunningCall lets only a cancellation of the call with the given parameters end e.
func (e *exchange) bindRunningCall(parameters *mcp.CallToolParamsRaw) error {
	key, _ := parameters.Meta[metaIdempotencyKey].(string)
	if e.runningCall = e.runningCalls[newCallSignature(parameters.Name, string(parameters.Arguments), key)]; e.runningCall == nil {
		return newAnswer(statusInvalid, "the JSON-RPC message is ambiguous; expected each of method, params, name, arguments and _meta at most once")
	}
	e.connection = e.runningCall.ctx
	return nil
}

func (h *cancelHandler) addCalls(calls map[callSignature]*runningCall) (removeCalls func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, call := range calls {
		h.calls[call] = struct{}{}
	}
	return func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		for _, call := range calls {
			call.cancel()
			delete(h.calls, call)
		}
	}
}

func (h *cancelHandler) cancelCalls(key requestKey) (isFound bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for call := range h.calls {
		if slices.Contains(call.keys, key) {
			call.cancel()
			isFound = true
		}
	}
	return isFound
}

// recordCancellation returns nil once the claim ID of key has a new grant and its result.
func recordCancellation(e *exchange, key requestKey) *answer {
	if err := e.admitWithLimiter(e.cancellationLimiter); err != nil {
		return e.finishExchange(err)
	}
	defer e.releaseCaller()
	e.call = &call{}
	claim := startTask(context.Background(), &e.tasks, noTimeout, func(context.Context) (*verify.Decision, error) {
		ctx, cancel := e.outlastShutdown()
		defer cancel()
		for request := (client.ExclusiveClaim{Kind: pb.ClaimKind_CLAIM_KIND_ACQUIRE, ClaimID: key.getClaimID(), Note: "cancellation of an MCP request"}); ; {
			answer, err := e.cluster.SubmitExclusiveClaim(ctx, request)
			if err != nil {
				return nil, err
			} else if err = answer.CheckAccepted(); err == nil {
				e.submitResult(answer, unsentOutcome)
				return answer, nil
			}
			lastIndex := answer.Entry.GetClaim().BlockingIndex
			if lastIndex == nil {
				return nil, err
			} else if request.PreviousIndex != nil { // A concurrent cancellation has added an entry.
				return answer, nil
			}
			request.PreviousIndex = lastIndex
		}
	})
	ctx, cancel := e.startWait()
	defer cancel()
	_, err := claim.waitForValue(ctx)
	return convertError(err)
}

// checkCanceled returns errNotSent unless the request is within its wait, and no instance has received a cancellation of it.
func (e *exchange) checkCanceled() error {
	if e.runningCall == nil {
		return e.checkWait()
	}
	ctx, cancel := e.startWait()
	defer cancel()
	for _, key := range e.runningCall.keys {
		answer, err := e.cluster.SubmitExclusiveClaim(ctx, client.ExclusiveClaim{Kind: pb.ClaimKind_CLAIM_KIND_QUERY, ClaimID: key.getClaimID()})
		if err != nil {
			return cmp.Or(e.checkWait(), fmt.Errorf("%w: %w", errNotSent, err))
		}
		e.raiseKnownLogSize(answer.Index + 1)
		if lastIndex := answer.Entry.GetClaim().BlockingIndex; lastIndex != nil && *lastIndex >= e.runningCall.firstIndex {
			e.runningCall.cancel()
			return fmt.Errorf("%w: entry %d cancels the request ID %.64q of its caller", errNotSent, *lastIndex, key.requestID)
		}
	}
	return e.checkWait()
}
