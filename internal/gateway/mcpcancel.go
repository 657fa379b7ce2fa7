package gateway

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"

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
// Without a session ID, a cancellation stops each call of its caller at this instance that has the request ID.
type cancelHandler struct {
	next http.Handler

	mutex sync.Mutex
	calls []*runningCall
}

type requestKey struct{ caller, sessionID, requestID string }

func (k requestKey) getClaimID() string {
	digest := signing.Hash("gateway-cancellation", []byte(k.caller), []byte(k.sessionID), []byte(k.requestID))
	return fmt.Sprintf("cancellation:%x", digest[:16])
}

type runningCall struct {
	key    requestKey
	cancel context.CancelFunc
}

func (h *cancelHandler) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(io.LimitReader(request.Body, maxRequestBytes)) // The SDK gets the same error, or the excess.
	request.Body = io.NopCloser(io.MultiReader(bytes.NewReader(body), request.Body))
	o := request.Context().Value(originKey{}).(origin)
	connection, cancel := context.WithCancel(o.connection)
	defer cancel()
	o.connection = connection
	sessionID := request.Header.Get(sessionHeader)
	request.Header.Del(sessionHeader)
	for _, message := range gjson.ParseBytes(body).Array() { // A single message is its own only element.
		key := requestKey{caller: o.caller.name, sessionID: sessionID}
		switch message.Get("method").Str {
		case "initialize":
			response.Header().Set(sessionHeader, rand.Text())
		case "tools/call":
			key.requestID = message.Get("id").String()
			call := &runningCall{key: key, cancel: cancel}
			defer h.addCall(call)()
			if sessionID != "" {
				o.sessionCalls = append(o.sessionCalls, call)
			}
		case "notifications/cancelled":
			key.requestID = message.Get("params.requestId").String()
			if !h.cancelCalls(key) && sessionID != "" {
				if failure := recordCancellation(&exchange{origin: o}, key); failure != nil {
					failure.writeResponse(response)
					return
				}
			}
		}
	}
	h.next.ServeHTTP(response, request.WithContext(context.WithValue(request.Context(), originKey{}, o)))
}

func (h *cancelHandler) addCall(call *runningCall) (removeCall func()) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.calls = append(h.calls, call)
	return func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.calls = slices.DeleteFunc(h.calls, func(other *runningCall) bool { return other == call })
	}
}

func (h *cancelHandler) cancelCalls(key requestKey) (isFound bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, call := range h.calls {
		if call.key == key {
			call.cancel()
			isFound = true
		}
	}
	return isFound
}

// recordCancellation returns nil once the log has granted the claim ID of key.
func recordCancellation(e *exchange, key requestKey) *answer {
	if err := e.admitCaller(); err != nil {
		return e.finishExchange(err)
	}
	defer e.releaseCaller()
	e.call = &call{}
	claim := startTask(context.Background(), &e.tasks, noTimeout, func(context.Context) (*verify.Decision, error) {
		ctx, cancel := e.outlastShutdown()
		defer cancel()
		grant, err := e.cluster.SubmitExclusiveClaim(ctx, client.ExclusiveClaim{Kind: pb.ClaimKind_CLAIM_KIND_ACQUIRE, ClaimID: key.getClaimID(), Note: "cancellation of an MCP request"})
		if err == nil && grant.CheckAccepted() == nil {
			e.recordUnforwarded(grant, nil)
		}
		return grant, err
	})
	ctx, cancel := e.startWait()
	defer cancel()
	_, err := claim.waitForValue(ctx)
	return convertError(err)
}

// checkCanceled returns errNotSent unless the caller is connected, and no instance has received a cancellation of the request.
func (e *exchange) checkCanceled() error {
	ctx, cancel := context.WithTimeout(e.connection, e.waitTime)
	defer cancel()
	for _, call := range e.sessionCalls {
		answer, err := e.cluster.SubmitExclusiveClaim(ctx, client.ExclusiveClaim{Kind: pb.ClaimKind_CLAIM_KIND_QUERY, ClaimID: call.key.getClaimID()})
		if err == nil && answer.Entry.GetClaim().BlockingIndex != nil {
			call.cancel()
			err = context.Canceled
		}
		if err != nil {
			return fmt.Errorf("%w: %w", errNotSent, err)
		}
	}
	if err := e.connection.Err(); err != nil {
		return fmt.Errorf("%w: %w", errNotSent, err)
	}
	return nil
}
