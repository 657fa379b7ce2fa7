package node_test

import (
	"context"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/net/transport"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/internal/server/replica"
	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/judge/remote"
	"github.com/pilgrim-cloud/declog/judge/simulated"
	"github.com/pilgrim-cloud/declog/justification"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

type simulatedJudge = simulated.Judge

// replicaCounter is a node.Simulation without faults that counts the replicas which the collector has not freed.
type replicaCounter struct {
	*simulatedJudge
	reachableCount *atomic.Int64
}

func (replicaCounter) SetFaults(*pb.Faults) error { return nil }

func (replicaCounter) ListInterceptors() []connect.Interceptor { return nil }

func (c replicaCounter) WrapReplica(config *replica.Config) (func(transport.Handler) transport.Handler, error) {
	// Only the replica's Judge refers to startCall.
	startCall := new(config.Judge)
	config.Judge = func(judged *justification.Case, done func(judge.Judgment, error)) { (*startCall)(judged, done) }
	c.reachableCount.Add(1)
	runtime.AddCleanup(startCall, func(count *atomic.Int64) { count.Add(-1) }, c.reachableCount)
	return func(handler transport.Handler) transport.Handler { return handler }, nil
}

func TestReplicaOfAnEndedEpochIsUnreachable(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	deployment := createDeployment(t)
	validators := deployment.Log.Validators
	var reachableCount atomic.Int64
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for index := range validators {
		config := require.Value(node.ReadConfig(deployment.GetNodeConfigPath(index)))
		agent := simulated.New(config.SimulatedJudge, validators, index)
		server := require.Value(remote.Listen("127.0.0.1:0", "", nil))
		config.Agents = []remote.Config{{JudgeVersion: simulated.Version, Address: server.GetAddress()}}
		config.NewSimulation = func(*genesis.Log, *pb.Validator, *slog.Logger) (node.Simulation, error) {
			return replicaCounter{agent, &reachableCount}, nil
		}
		running.Go(func() { _ = server.Serve(t.Context(), agent) }) // A failure prevents the decisions below.
		running.Go(func() {
			if err := node.Run(t.Context(), config, vfs.NewMem(), slog.New(slog.DiscardHandler)); err != nil {
				t.Errorf("validator %d: %v", index, err)
			}
		})
	}
	c := require.Value(client.Open(require.Value(client.ReadConfig(deployment.GetClientConfigPath()))))
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*testTimeout)
	defer cancel()
	require.Value(c.Submit(ctx, require.Value(client.ReadProposalFile(deployment.GetExamplePath("commit")))))

	require.NoError(t, devnet.EndEpoch(ctx, c, deployment.GetClientConfigPath()))
	for index := range validators {
		waitForStatus(ctx, t, c, index, func(status *pb.GetStatusResponse) bool {
			return status.GetEpoch() > deployment.Log.GetEpoch() && status.GetReady()
		})
	}
	for expectedCount := int64(len(validators)); reachableCount.Load() != expectedCount; runtime.GC() {
		if ctx.Err() != nil {
			t.Fatalf("%d replicas are reachable in the second epoch, expected %d", reachableCount.Load(), expectedCount)
		}
		time.Sleep(500 * time.Millisecond)
	}
}
