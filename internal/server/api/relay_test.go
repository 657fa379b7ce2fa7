package api_test

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/net/identity"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/signing"
)

// startRelay returns the address of a server with the key of the first validator.
func (c *testCluster) startRelay(t *testing.T, handlers http.Handler) string {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set(rpc.ProtocolVersionHeader, strconv.Itoa(signing.ProtocolVersion))
		handlers.ServeHTTP(response, request)
	}))
	server.TLS, server.EnableHTTP2 = &tls.Config{Certificates: require.Value(identity.NewClientConfig(c.ValidatorKeys[0], nil)).Certificates}, true
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// relayProcedure answers procedure with the altered responses of call.
func relayProcedure[Request, Response any](handlers *http.ServeMux, procedure string, call func(context.Context, *Request) (*Response, error), alter func(*Response)) {
	handlers.Handle(procedure, connect.NewUnaryHandlerSimple(procedure, func(ctx context.Context, request *Request) (*Response, error) {
		response, err := call(ctx, request)
		if err == nil {
			alter(response)
		}
		return response, err
	}))
}
