package api

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

func TestCanceledRetrievalsStillCountAgainstTheirClient(t *testing.T) {
	store, _, err := storage.Open(storage.Options{FS: vfs.NewMem(), Directory: "/data", OpenIndex: storage.OpenMemoryIndex})
	require.NoError(t, err)
	defer store.Close()
	synctest.Test(t, func(t *testing.T) {
		var startedCount atomic.Int64
		stopped, limits := make(chan struct{}), newLimiter(usage{requestCount: 1000, byteCount: 1 << 20})
		defer close(stopped)
		// The loop finishes no retrieval.
		backend := &Backend{Store: store, Stopped: stopped, Post: func(func()) { startedCount.Add(1) }, ListPeerRedactions: func() []*storage.Redactions { return nil }}
		for range 4 * maxConcurrentScans {
			ctx, cancel := context.WithCancel(context.WithValue(t.Context(), callerKey{}, caller{lease: require.Value(limits.acquireLease("reader", 0, nil))}))
			go func() { _, _ = retrieveEvidence(ctx, backend, &pb.Entry{Decision: &pb.Decision{}}) }()
			time.Sleep(100 * time.Millisecond)
			cancel()
		}
		if synctest.Wait(); startedCount.Load() != maxConcurrentScans {
			t.Errorf("%d retrievals are running, expected %d", startedCount.Load(), maxConcurrentScans)
		}
	})
}

func TestCanceledScanWaitsForItsArchiveJobAndStartsNoOther(t *testing.T) {
	for _, procedure := range []string{declogv1connect.DecisionServiceSearchProcedure, declogv1connect.DecisionServiceReadLogProcedure} {
		synctest.Test(t, func(t *testing.T) {
			runCallback := func(callback func()) { callback() }
			backend, startedAt := &Backend{Post: runCallback, PostUrgent: runCallback}, time.Now()
			ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), callerKey{}, caller{procedure: procedure}), time.Millisecond)
			defer cancel()
			for range 2 {
				_, _ = runArchiveJob(ctx, backend, func(done func(bool, error)) { time.AfterFunc(time.Second, func() { done(true, nil) }) })
			}
			if elapsed := time.Since(startedAt); elapsed != time.Second {
				t.Errorf("%s ended after %v, expected the 1s of one job", procedure, elapsed)
			}
		})
	}
}
