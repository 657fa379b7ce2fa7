package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"sync/atomic"

	"github.com/pilgrim-cloud/declog/internal/net/identity"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
)

var errResponderChanged = errors.New("the server's key changed between two calls of one request")

// serverKey is a public key whose possession a TLS handshake has proved. Quorums count keys, because any number of
// endpoints can lead to one validator.
type serverKey string

// responder identifies the server that answers the calls of one context, and measures their progress.
type responder struct {
	key atomic.Pointer[serverKey]
	// connection is that of the latest call.
	connection atomic.Pointer[rpc.CoalescingConnection]
	// sentBytes and receivedBytes count the bodies of the requests and of the responses.
	sentBytes, receivedBytes atomic.Int64
	// clockMs is the value of rpc.ClockHeader in the latest response, or 0.
	clockMs atomic.Int64
	// protocolVersion is the value of rpc.ProtocolVersionHeader in the latest response, or 0.
	protocolVersion atomic.Uint32
	// phase is nil until an upload begins.
	phase atomic.Pointer[phase]
}

type responderContextKey struct{}

// trackResponder returns a context whose calls fail unless one server answers all of them.
func trackResponder(ctx context.Context) (context.Context, *responder) {
	tracked := &responder{}
	return context.WithValue(ctx, responderContextKey{}, tracked), tracked
}

// getResponder returns nil unless ctx derives from a result of trackResponder, as that of operation.send does.
func getResponder(ctx context.Context) *responder {
	tracked, _ := ctx.Value(responderContextKey{}).(*responder)
	return tracked
}

// getKey returns "" if no authenticated server has answered.
func (r *responder) getKey() serverKey {
	if key := r.key.Load(); key != nil {
		return *key
	}
	return ""
}

func (r *responder) recordKey(state *tls.ConnectionState) error {
	if key := serverKey(identity.GetPeerKey(state)); r != nil && !r.key.CompareAndSwap(nil, &key) && r.getKey() != key {
		return errResponderChanged
	}
	return nil
}

// isCurrentValidator reports whether key is that of a validator of the latest known epoch.
func (p *pool) isCurrentValidator(key serverKey) bool {
	_, isFound := p.verifier.GetLatestEpoch().FindValidatorByKey([]byte(key))
	return isFound
}

// poolTransport uses the connections of the caller's latest epoch, which only its validators can have accepted.
type poolTransport struct {
	maxResponseBytes int
	// chargedBytes is the sum over the endpoint's open chargedBody values.
	chargedBytes *atomic.Int64
}

func (t poolTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	tracked := getResponder(ctx)
	var connection atomic.Pointer[tls.Conn]
	trace := &httptrace.ClientTrace{
		GetConn: func(string) { connection.Store(nil) },
		GotConn: func(info httptrace.GotConnInfo) {
			secured := info.Conn.(*tls.Conn)
			if connection.Store(secured); tracked != nil {
				tracked.connection.Store(secured.NetConn().(*rpc.CoalescingConnection))
			}
		},
	}
	request = request.WithContext(httptrace.WithClientTrace(ctx, trace))
	if appendBodySuffix(request); tracked != nil && request.ContentLength > smallUploadBytes {
		request.Body = countingBody{request.Body, &tracked.sentBytes}
	}
	response, err := getPool(ctx).current.Load().transport.RoundTrip(request)
	if err != nil {
		return nil, attributeAlert(err, connection.Load(), tracked)
	}
	if err := tracked.recordKey(response.TLS); err != nil {
		response.Body.Close()
		return nil, err
	}
	response.Body = t.limitBody(request, response.Body)
	if tracked != nil {
		response.Body = countingBody{response.Body, &tracked.receivedBytes}
		clockMs, _ := strconv.ParseUint(response.Header.Get(rpc.ClockHeader), 10, 62) // time.UnixMilli accepts every such value.
		tracked.clockMs.Store(int64(clockMs))
		// An absent header gives 0.
		protocolVersion, _ := strconv.ParseUint(response.Header.Get(rpc.ProtocolVersionHeader), 10, 32)
		tracked.protocolVersion.Store(uint32(protocolVersion))
	}
	return response, nil
}

// attributeAlert lets a TLS alert count as a validator's claim only if it follows the handshake of connection.
func attributeAlert(err error, connection *tls.Conn, tracked *responder) error {
	if findUnverifiedError(err) == nil {
		return err
	}
	if connection == nil {
		return fmt.Errorf("TLS alert of an unauthenticated server: %s", err.Error())
	}
	if keyErr := tracked.recordKey(new(connection.ConnectionState())); keyErr != nil {
		return keyErr
	}
	return err
}
