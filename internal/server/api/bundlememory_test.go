package api

import (
	"context"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

const smallestMemoryBytes, largeBundleBytes = 512 << 20, 16 << 20

func TestBundleThatAloneExceedsTheMemoryBudgetIsRefused(t *testing.T) {
	const largestBundleBytes = 256 << 20
	require.NoError(t, Config{MemoryBytes: 8 << 30}.checkBundleFits(largestBundleBytes+bundle.MaxManifestBytes))
	ctx := context.WithValue(t.Context(), callerKey{}, caller{client: &genesis.Client{}})
	request := &pb.SubmitRequest{Evidence: &pb.Evidence{Contents: slices.Repeat([][]byte{make([]byte, largeBundleBytes)}, 5)}}
	_, err := (&service{config: Config{MemoryBytes: smallestMemoryBytes}}).prepareSubmission(ctx, nil, request)
	if connect.CodeOf(err) != connect.CodeUnavailable || !rpc.IsBundleLimitError(err) || !strings.Contains(err.Error(), "memory_bytes") {
		t.Errorf("prepareSubmission = %v, expected an unavailable error that names memory_bytes", err)
	}
}

// The test adds the limits that apply at the same time: request bodies, the copies of one bundle at its ingress, and one push of each peer.
func TestLimitsOnConcurrentBundlesFitIntoABudgetOfTwelveLargestBundles(t *testing.T) {
	const bundleBytes, peerCount = smallestMemoryBytes / 12, 3
	fixture := genesistest.New(peerCount+1, signing.Ed25519Verifier{}, func(source *pb.Genesis) { source.Configuration.Parameters.MaxBundleBytes = bundleBytes })
	bodyBytes := newAdmission(Config{Log: fixture.Log, MemoryBytes: smallestMemoryBytes}, nil, nil, nil).limiter.totalLimit.byteCount
	if totalBytes := bodyBytes + (bundleMemoryFactor-1+peerCount)*bundleBytes; totalBytes > smallestMemoryBytes {
		t.Errorf("the limits permit %d bytes, expected at most %d", totalBytes, smallestMemoryBytes)
	}
}

// SB3.
func TestLargestAdmittedBundleFitsBesideThePushesOfPeers(t *testing.T) {
	config := Config{MemoryBytes: smallestMemoryBytes}
	for _, bundleBytes := range []int64{smallestMemoryBytes / bundleMemoryFactor, 40_000_000, largeBundleBytes + 2<<20} {
		require.ErrorContains(t, config.checkBundleFits(bundleBytes), "memory_bytes")
	}
	require.NoError(t, config.checkBundleFits(int64(genesis.NewDefaultParameters().GetMaxBundleBytes())+bundle.MaxManifestBytes))
}
