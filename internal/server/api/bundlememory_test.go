package api

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/load"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const smallestMemoryBytes, largeBundleBytes = 512 << 20, 16 << 20

func TestLargeBundleWaitsUntilThePreviousIsStoredOrItsReplicaStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, stopped := newBundleLimiter(smallestMemoryBytes), make(chan struct{})
		checkAdmission := func(bundleBytes int64, expected error) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if _, err := limiter.acquireBytes(ctx, "other", bundleBytes, stopped); !errors.Is(err, expected) {
				t.Errorf("acquireBytes(%d) = %v, expected %v", bundleBytes, err, expected)
			}
		}
		reservation := require.Value(load.NewGate().Reserve("client"))
		reservation.OnRelease = require.Value(limiter.acquireBytes(t.Context(), "client", 16*largeBundleBytes, stopped))
		checkAdmission(largeBundleBytes, context.DeadlineExceeded)
		checkAdmission(load.MinLargeBundleBytes-1, nil)
		reservation.Release()
		checkAdmission(largeBundleBytes, nil)
		checkAdmission(largeBundleBytes, context.DeadlineExceeded)
		close(stopped)
		checkAdmission(largeBundleBytes, nil)
	})
}

func TestPendingLargeBundlesLeaveMemoryToOtherClients(t *testing.T) {
	limiter, gate := newBundleLimiter(smallestMemoryBytes), load.NewGate()
	for _, client := range []string{"first", "second", "third"} {
		for range 100 {
			if limiter.checkPending(largeBundleBytes, gate.GetPendingBytes(client)) == nil {
				gate.AddPendingBytes(client, largeBundleBytes)
			}
		}
		if pending := gate.GetPendingBytes(client); pending.ClientBytes == 0 || pending.TotalBytes > smallestMemoryBytes/2 {
			t.Errorf("after the flood of client %q, the pending bytes are %+v", client, pending)
		}
	}
}

// acquireAfterBacklogs requests 600 KB for another client, after each of uploaderNames has requested 10 bundles and released none.
func acquireAfterBacklogs(t *testing.T, uploaderNames ...string) (err error) {
	synctest.Test(t, func(t *testing.T) {
		limiter, stopped := newBundleLimiter(smallestMemoryBytes), t.Context().Done()
		for _, clientName := range uploaderNames {
			for range 10 {
				go func() { _, _ = limiter.acquireBytes(t.Context(), clientName, 9_000_000, stopped) }()
			}
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = limiter.acquireBytes(ctx, "other", 600_000, stopped)
	})
	return err
}

func TestBacklogOfOneClientLeavesUnstoredBytesToOthers(t *testing.T) {
	if err := acquireAfterBacklogs(t, "uploader"); err != nil {
		t.Errorf("acquireBytes of another client = %v, expected nil", err)
	}
}

func TestBundleThatAloneExceedsTheMemoryBudgetIsRefused(t *testing.T) {
	const largestBundleBytes = 256 << 20
	require.NoError(t, Config{MemoryBytes: defaultMemoryBytes}.checkBundleFits(largestBundleBytes+bundle.MaxManifestBytes))
	ctx := context.WithValue(t.Context(), callerKey{}, caller{client: &genesis.Client{}})
	request := &pb.SubmitRequest{Evidence: &pb.Evidence{Contents: slices.Repeat([][]byte{make([]byte, largeBundleBytes)}, 5)}}
	_, _, err := (&service{config: Config{MemoryBytes: smallestMemoryBytes}}).prepareSubmission(ctx, nil, request)
	if connect.CodeOf(err) != connect.CodeUnavailable || !rpc.IsBundleLimitError(err) || !strings.Contains(err.Error(), "memory_bytes") {
		t.Errorf("prepareSubmission = %v, expected an unavailable error that names memory_bytes", err)
	}
}

// The test adds the limits that apply at the same time: request bodies, the copies of one bundle at its ingress, and one push of each peer.
func TestLimitsOnConcurrentBundlesFitIntoABudgetOfTwelveLargestBundles(t *testing.T) {
	const bundleBytes, peerCount = smallestMemoryBytes / 12, 3
	fixture := genesistest.New(peerCount+1, signing.Ed25519Verifier{}, func(source *pb.Genesis) { source.Configuration.Parameters.MaxBundleBytes = bundleBytes })
	bodyBytes := newAdmission(Config{Log: fixture.Log, MemoryBytes: smallestMemoryBytes}, nil, nil, nil, nil).limiter.totalLimit.byteCount
	var violation error
	if totalBytes := bodyBytes + (bundleMemoryFactor-1+peerCount)*bundleBytes; totalBytes > smallestMemoryBytes {
		violation = fmt.Errorf("the limits permit %d bytes, expected at most %d", totalBytes, smallestMemoryBytes)
	}
	knownbug.ExpectFailure(t, "SB3", violation, "the limits permit")
}
