package api

import (
	"context"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// Both manifests have 16 KB, and each lease begins with a reservation of 1 MiB.
func TestWaitingRequestIsChargedForItsDecodedSize(t *testing.T) {
	for expectedCount, manifest := range map[int]*pb.Manifest{
		16: {Items: slices.Repeat([]*pb.Item{{}}, 8000)}, 100: {Items: []*pb.Item{{Digest: make([]byte, 16_000)}}},
	} {
		limiter, waitingCount := newLimiter(usage{requestCount: 1000, byteCount: 32 << 20}), 0
		handle := chargeDecodedRequest(func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
			waitingCount++
			return nil, nil
		})
		for range 100 {
			lease := require.Value(limiter.acquireLease("client", 16_000, func() {}))
			ctx, request := context.WithValue(t.Context(), callerKey{}, caller{lease: lease}), &pb.SubmitRequest{Evidence: &pb.Evidence{Manifest: manifest}}
			err := lease.reserveBytes(1 << 20)
			if err == nil {
				_, err = handle(ctx, connect.NewRequest(request))
			}
			if err != nil {
				lease.close()
			}
		}
		if waitingCount != expectedCount {
			t.Errorf("%d requests with %d items wait, expected %d", waitingCount, len(manifest.GetItems()), expectedCount)
		}
	}
}
