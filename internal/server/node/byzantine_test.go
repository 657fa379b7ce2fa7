package node_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/internal/lab/adversary"
	"github.com/pilgrim-cloud/declog/internal/lab/devnet"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/net/transport"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/runloop"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

// submitConcurrently submits count cases that no domain covers, so that every outcome is certain, and checks each decision.
func submitConcurrently(ctx context.Context, t *testing.T, deployment *devnet.Deployment, c *client.Client, count uint64,
	paddingBytes int, check func(client.Request, *verify.Decision) error,
) {
	t.Helper()
	generator, err := deployment.NewGenerator()
	require.NoError(t, err)
	var group errgroup.Group
	group.SetLimit(32)
	for index := range count {
		group.Go(func() error {
			generated, err := generator.Generate(index, workload.Options{Kind: workload.Uncalibrated})
			if err != nil {
				return err
			}
			padding := make([]byte, paddingBytes)
			_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(padding) // Read never fails.
			request := client.Request{Change: generated.Change}
			if request.Bundle, err = bundle.New([]bundle.Item{{Name: "padding", Kind: "note", Content: padding}}); err != nil {
				return err
			}
			decision, err := c.Submit(ctx, request)
			if err != nil {
				return err
			}
			return check(request, decision)
		})
	}
	require.NoError(t, group.Wait())
}

func checkEvidence(ctx context.Context, c *client.Client, request client.Request, decision *verify.Decision) error {
	restored, err := c.GetBundle(ctx, decision)
	if err == nil && !proto.Equal(restored.GetEvidence(), request.Bundle.GetEvidence()) {
		return fmt.Errorf("entry %d has other evidence than its request", decision.Index)
	}
	return err
}

func TestLyingServerNeitherMisleadsNorFailsAClient(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	const proposalCount = 48
	deployment := createDeployment(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	c := startNodes(t, deployment, vfs.NewMem(), vfs.NewMem(), vfs.NewMem(), vfs.NewMem())
	for validator := range deployment.Log.Validators {
		waitForStatus(ctx, t, c, validator, (*pb.GetStatusResponse).GetReady)
	}
	require.NoError(t, c.SetFaults(ctx, 2, &pb.Faults{Behaviors: []string{string(adversary.LyingServer)}}))

	entries := make([]atomic.Pointer[pb.Entry], proposalCount)
	submitConcurrently(ctx, t, deployment, c, proposalCount, 100, func(request client.Request, decision *verify.Decision) error {
		entries[decision.Index].Store(decision.Entry)
		reread, err := c.WaitByID(ctx, decision.ProposalID)
		if err == nil && (!proto.Equal(reread.Entry, decision.Entry) || decision.Outcome != pb.Outcome_OUTCOME_ESCALATED) {
			return fmt.Errorf("the receipt has entry {%v} and a later read {%v}, expected the same escalation", decision.Entry, reread.Entry)
		}
		return errors.Join(err, checkEvidence(ctx, c, request, decision))
	})
	var nextIndex int
	var decisions []*verify.Decision
	for decision, err := range c.FollowLog(ctx, 0) {
		decisions = append(decisions, require.Value(decision, err))
		if !proto.Equal(decision.Entry, entries[nextIndex].Load()) {
			t.Fatalf("the log has {%v} at index %d, expected {%v}", decision.Entry, nextIndex, entries[nextIndex].Load())
		}
		if nextIndex++; nextIndex == proposalCount {
			break
		}
	}

	// A client that has no other endpoint shows that the server did lie.
	config, err := client.ReadConfig(deployment.GetClientConfigPath())
	require.NoError(t, err)
	config.Endpoints = config.Endpoints[2:3]
	misled, err := client.Open(config)
	require.NoError(t, err)
	defer misled.Close()
	for err = nil; err == nil || !strings.Contains(err.Error(), "manifest has digest"); { // The server reverses a batch.
		require.NoError(t, ctx.Err())
		callCtx, cancel := context.WithTimeout(ctx, time.Second)
		_, err = misled.GetManifests(callCtx, decisions)
		cancel()
	}
	for earlierCount := misled.GetCounters().VerificationFailures; misled.GetCounters().VerificationFailures == earlierCount; {
		require.NoError(t, ctx.Err())
		shortCtx, cancelShort := context.WithTimeout(ctx, 200*time.Millisecond)
		if decision, err := misled.GetByIndex(shortCtx, 1); err == nil && !proto.Equal(decision.Entry, entries[1].Load()) {
			t.Errorf("the client accepted {%v}, expected {%v}", decision.Entry, entries[1].Load())
		}
		cancelShort()
	}
}

// slowHandler blocks its loop, so its transport keeps every connection alive and reads one message per interval.
type slowHandler struct{ messageCount *atomic.Int64 }

func (h slowHandler) HandleMessage(int, *pb.PeerMessage) {
	h.messageCount.Add(1)
	time.Sleep(200 * time.Millisecond)
}

func (slowHandler) HandleDisconnect(int) {}

// startSlowPeer runs a transport with the key of the last validator, which all others dial.
func startSlowPeer(t *testing.T, deployment *devnet.Deployment, handler slowHandler) {
	log, self := deployment.Log, len(deployment.Log.Validators)-1
	config, err := node.ReadConfig(deployment.GetNodeConfigPath(self))
	require.NoError(t, err)
	key, err := signing.ReadKeyFile(config.KeyFile)
	require.NoError(t, err)
	var peers []transport.Peer
	for _, validator := range log.Validators {
		peers = append(peers, transport.Peer{Name: validator.GetName(), PublicKey: validator.GetPublicKey()})
	}
	loop := runloop.Start()
	t.Cleanup(loop.Stop)
	slow, err := transport.New(transport.Config{
		Scope: log.Committee.Scope, Peers: peers, Self: self, Key: key, MaxBundleBytes: int(log.Parameters.GetMaxBundleBytes()),
		Loop: loop, SentBytes: new(atomic.Uint64), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	listener, err := net.Listen("tcp", config.PeerListen)
	require.NoError(t, err)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		slow.Run(t.Context(), listener.(*net.TCPListener), handler)
	})
}

var slowPeerTimeout = flag.Duration("slow-peer-timeout", testTimeout, "timeout of TestSlowPeerDoesNotStopDecisions")

// TestSlowPeerDoesNotStopDecisions sends each connection to the slow peer more evidence than its buffers hold.
func TestSlowPeerDoesNotStopDecisions(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	const proposalCount, bundleBytes = 96, 512 << 10
	deployment, handler := createDeployment(t), slowHandler{new(atomic.Int64)}
	ctx, cancel := context.WithTimeout(t.Context(), *slowPeerTimeout)
	defer cancel()
	startSlowPeer(t, deployment, handler)
	c := startNodes(t, deployment, vfs.NewMem(), vfs.NewMem(), vfs.NewMem())
	submitConcurrently(ctx, t, deployment, c, proposalCount, bundleBytes, func(request client.Request, decision *verify.Decision) error {
		return checkEvidence(ctx, c, request, decision)
	})
	if handler.messageCount.Load() == 0 {
		t.Error("the slow peer was never connected")
	}
}
