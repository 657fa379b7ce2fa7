package client

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

// proofSource answers ProveConsistency after a delay.
type proofSource struct {
	declogv1connect.DecisionServiceClient
	log          *mockLog
	delay        time.Duration
	requestCount atomic.Int32
}

func (s *proofSource) ProveConsistency(_ context.Context, request *pb.ProveConsistencyRequest) (*pb.ProveConsistencyResponse, error) {
	s.requestCount.Add(1)
	time.Sleep(s.delay)
	hashes, err := s.log.tree.ConsistencyProof(request.GetFirstSize(), request.GetSecondSize())
	return &pb.ProveConsistencyResponse{FirstRoot: s.log.tree.HashAt(request.GetFirstSize()), Hashes: hashes}, err
}

func TestAnswersShareOnlyTheProofOfTheirOwnCheckpoint(t *testing.T) {
	t.Parallel()
	p := &pool{pin: pinResources(t, "a").OpenPin()}
	honest, forked := &proofSource{log: newMockLog("a", "b", "c"), delay: time.Millisecond}, &proofSource{log: newMockLog("a", "x")}
	silent := &proofSource{log: honest.log, delay: time.Minute}
	buildHeader := func(resources ...string) *pb.BlockHeader {
		return newMockLog(resources...).buildReceipt(0).GetCheckpoint().GetHeader()
	}
	first, second, other := buildHeader("a", "b"), buildHeader("a", "b", "c"), buildHeader("a", "x")
	synctest.Test(t, func(t *testing.T) {
		var answers sync.WaitGroup
		for range 20 {
			answers.Go(func() { require.Value(0, p.confirmCheckpoint(t.Context(), honest, first)) })
		}
		if answers.Wait(); honest.requestCount.Load() != 1 {
			t.Errorf("one checkpoint took %d proofs", honest.requestCount.Load())
		}
		for range 2 {
			require.ErrorIs(t, p.confirmCheckpoint(t.Context(), forked, other), ErrForked)
		}

		answers.Go(func() { require.Value(0, p.confirmCheckpoint(t.Context(), silent, second)) })
		synctest.Wait()
		startedAt := time.Now()
		if require.NoError(t, p.confirmCheckpoint(t.Context(), honest, second)); time.Since(startedAt) > sharedProofWait+honest.delay {
			t.Errorf("a silent validator delayed the answer of another by %s", time.Since(startedAt))
		}
		answers.Wait()
	})
}
