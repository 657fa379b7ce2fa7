package bench

import (
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/net/identity"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// The test lowers RLIMIT_NOFILE of the process, so it must not be parallel.
func TestClientsMayOutnumberTheFileDescriptors(t *testing.T) {
	require.SkipIfShort(t)
	const descriptorLimit = 256
	log, keys := newLogAndKeys(descriptorLimit)
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS = require.Value(identity.NewServerConfig(genesistest.DeriveKey(log.Validators[0].GetName()), func([]byte) error { return nil }))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptorLimit, Max: limit.Max}))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)) }()

	callers := &Callers{Template: require.Value(client.New(log, "admin", keys.Clients[0].Key, []string{server.Listener.Addr().String()}))}
	defer callers.Close()
	for index, key := range keys.Clients {
		var err error
		callers.Call(Arrival{Client: key}, func(sender *client.Client) {
			_, err = sender.ListServices()[0].GetStatus(t.Context(), &pb.GetStatusRequest{})
		})
		if connect.CodeOf(err) != connect.CodeUnimplemented {
			t.Fatalf("client %d got %v, expected the server's status 404", index, err)
		}
	}
}
