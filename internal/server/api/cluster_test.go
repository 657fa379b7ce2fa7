package api_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/ports"
	"github.com/pilgrim-cloud/declog/internal/lab/simnode"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/net/identity"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	maxBundleBytes       = 1 << 20
	maxPendingPerIngress = 16
)

// singleRoleClients are registered beside the fixture's client, which has every role.
var singleRoleClients = []struct {
	name string
	role pb.Role
}{{"proposer", pb.Role_ROLE_PROPOSER}, {"reader", pb.Role_ROLE_READER}, {"operator", pb.Role_ROLE_OPERATOR}}

func newFixture(isSimulation bool, edits ...func(*pb.Genesis)) *genesistest.Fixture {
	return genesistest.New(4, signing.Ed25519Verifier{}, func(source *pb.Genesis) {
		source.Simulation = isSimulation
		for _, edit := range edits {
			edit(source)
		}
		source.Configuration.Parameters.MaxBundleBytes = maxBundleBytes
		source.Configuration.Parameters.MaxPendingPerIngress = maxPendingPerIngress
		for _, added := range singleRoleClients {
			source.Configuration.Clients = append(source.Configuration.Clients,
				&pb.Client{Name: added.name, PublicKey: genesistest.DeriveKey(added.name).GetPublicKey(), Roles: []pb.Role{added.role}})
		}
	})
}

// testCluster is four real validators in this process, with judges that make no errors.
type testCluster struct {
	*genesistest.Fixture
	ctx       context.Context
	endpoints []string
	client    *client.Client
	generator *workload.Generator
	// replaceDisks has, for each validator, a function that restarts it with an empty data directory.
	replaceDisks []func()
}

func reserveAddresses(count int) []string {
	basePort, addresses := require.Value(ports.Reserve(count)), make([]string, count)
	for offset := range addresses {
		addresses[offset] = fmt.Sprint("127.0.0.1:", basePort+offset)
	}
	return addresses
}

// startCluster runs the first runningCount validators, and waits until they are ready if all run.
func startCluster(t *testing.T, runningCount int) *testCluster {
	return startClusterWith(t, newFixture(true), runningCount, 0)
}

func startClusterWith(t *testing.T, fixture *genesistest.Fixture, runningCount int, hotBytes uint64, edits ...func(*node.Config)) *testCluster {
	require.SkipIfShort(t)
	directory, addresses := t.TempDir(), reserveAddresses(8)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var nodes sync.WaitGroup
	var replaceDisks []func()
	t.Cleanup(func() { cancel(); nodes.Wait() })

	genesisPath, peers := filepath.Join(directory, "genesis.json"), map[string]string{}
	require.NoError(t, genesis.WriteFile(genesisPath, fixture.Log.Genesis))
	for index, validator := range fixture.Log.Validators {
		peers[validator.GetName()] = addresses[4+index]
	}
	for index, validator := range fixture.Log.Validators[:runningCount] {
		config := node.Config{
			Genesis: genesisPath, KeyFile: filepath.Join(directory, validator.GetName(), "validator.key"), DataDirectory: "data",
			Archive:   node.ArchiveConfig{HotWindowBytes: hotBytes},
			APIListen: addresses[index], PeerListen: addresses[4+index], Peers: peers,
		}
		for _, edit := range edits {
			edit(&config)
		}
		require.NoError(t, os.MkdirAll(filepath.Dir(config.KeyFile), 0o700))
		require.NoError(t, signing.WriteKeyFile(config.KeyFile, fixture.ValidatorKeys[index]))
		require.Value(config.CreateBlankSafetyFile(fixture.ValidatorKeys[index]))
		runNode := simnode.Run
		if config.NewSimulation != nil {
			runNode = node.Run
		}
		startNode := func() (stop func()) {
			nodeCtx, cancelNode := context.WithCancel(ctx)
			stopped := make(chan struct{})
			nodes.Go(func() {
				defer close(stopped)
				if err := runNode(nodeCtx, config, vfs.NewMem(), slog.New(slog.DiscardHandler)); err != nil {
					t.Error(err)
					cancel()
				}
			})
			return func() { cancelNode(); <-stopped }
		}
		stop := startNode()
		replaceDisks = append(replaceDisks, func() { stop(); stop = startNode() })
	}
	cluster := &testCluster{
		Fixture: fixture, ctx: ctx, endpoints: addresses[:runningCount], replaceDisks: replaceDisks,
		client:    require.Value(client.New(fixture.Log, genesistest.ClientName, fixture.ClientKey, addresses[:runningCount])),
		generator: require.Value(workload.New(workload.Config{LogID: fixture.Log.ID, Signers: fixture.Attestors, NowMs: time.Now().UnixMilli()})),
	}
	t.Cleanup(cluster.client.Close)
	for index := range runningCount {
		for {
			status, err := cluster.client.GetStatus(ctx, index)
			if err == nil && (runningCount < 4 || status.GetReady() && len(status.GetUnresponsiveValidators()) == 0) {
				break
			}
			if ctx.Err() != nil {
				t.Fatalf("validator %d is not ready: %v, %v", index, status, err)
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
	return cluster
}

func (c *testCluster) newRequest(index uint64, kind workload.Kind) client.Request {
	generated := require.Value(c.generator.Generate(index, workload.Options{Kind: kind}))
	return client.Request{Change: generated.Change, Bundle: generated.Bundle}
}

func (c *testCluster) setJudgeLatency(t *testing.T, latencyMs int64) {
	for index := range c.endpoints {
		require.NoError(t, c.client.SetFaults(c.ctx, index, &pb.Faults{MinJudgeLatencyMs: latencyMs, MaxJudgeLatencyMs: latencyMs}))
	}
}

func newTLSConfig(clientName string) *tls.Config {
	return require.Value(identity.NewClientConfig(genesistest.DeriveKey(clientName), func([]byte) error { return nil }))
}

func newHTTPClient(t *testing.T, tlsConfig *tls.Config, useHTTP2 bool) *http.Client {
	transport := &http.Transport{TLSClientConfig: tlsConfig, ForceAttemptHTTP2: useHTTP2}
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

func getError[T any](_ T, err error) error { return err }

func requireCode(t *testing.T, description string, err error, expected connect.Code) {
	t.Helper()
	if err == nil || connect.CodeOf(err) != expected {
		t.Errorf("%s: error is %v, expected code %v", description, err, expected)
	}
}

func selectIndex(index uint64) *pb.GetDecisionRequest {
	return &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_Index{Index: index}}
}

func selectProposal(proposalID []byte) *pb.GetDecisionRequest {
	return &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_ProposalId{ProposalId: proposalID}}
}
