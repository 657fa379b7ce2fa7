package gateway

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// V5-315.
func TestReadObeysTheScopeAndTheRevocationOfTheGatewaysClient(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	deployment, cluster := startCluster(t.TempDir(), "../../cmd/declog/testdata/error-free-judges.toml")
	t.Cleanup(func() { require.NoError(t, cluster.Stop()) })
	f := newFixtureInCluster(t, deployment)
	applyOperation := func(operation *pb.Operation) {
		f.submitAction(func(state governance.State) (*pb.SignedAction, error) { return state.DraftChange("", operation) })
	}
	key := signing.GenerateKey()
	f.clientConfig.Client, f.clientConfig.KeyFile = "gateway", filepath.Join(f.directory, "gateway.key")
	require.NoError(t, signing.WriteKeyFile(f.clientConfig.KeyFile, key))
	applyOperation(&pb.Operation{Body: &pb.Operation_RegisterClient{RegisterClient: &pb.Client{
		Name: "gateway", PublicKey: key.GetPublicKey(), Roles: []pb.Role{pb.Role_ROLE_PROPOSER, pb.Role_ROLE_READER, pb.Role_ROLE_GATEWAY}, Resources: []string{f.prefix + "/public*"},
	}}})
	gateway := f.startInstance()
	gateway.requireStatus(statusForwarded, "GET /files/public")
	for _, call := range []string{"GET /files/payroll", approvedCall} {
		requireText(t, gateway.requireStatus(statusDenied, call).body, "of the gateway's client")
	}
	f.requireCounts(0, 1)
	applyOperation(&pb.Operation{Body: &pb.Operation_RevokeClient{RevokeClient: "gateway"}})
	f.waitUntil(func() bool {
		return strings.Contains(require.Value(gateway.sendRequest(t.Context(), "GET /files/public")).body, "is revoked")
	})
}
