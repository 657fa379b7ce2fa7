package api

import (
	"context"
	"fmt"
	"path"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

func TestCanceledLookupWaitsForItsArchiveJob(t *testing.T) {
	for _, procedure := range []string{declogv1connect.DecisionServiceGetDecisionProcedure, declogv1connect.DecisionServiceGetRationaleProcedure} {
		t.Run(path.Base(procedure), func(t *testing.T) {
			var violation error
			synctest.Test(t, func(t *testing.T) {
				runCallback := func(callback func()) { callback() }
				backend, startedAt := &Backend{Post: runCallback, PostUrgent: runCallback}, time.Now()
				ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), callerKey{}, caller{procedure: procedure}), time.Millisecond)
				defer cancel()
				_, _ = runArchiveJob(ctx, backend, func(done func(bool, error)) { time.AfterFunc(time.Second, func() { done(true, nil) }) })
				if elapsed := time.Since(startedAt); elapsed < time.Second {
					violation = fmt.Errorf("the call returned after %v, while its archive job runs for 1s", elapsed)
				}
			})
			require.NoError(t, violation)
		})
	}
}

func TestArchiveJobsOfCanceledSubmissionsCountAgainstTheirClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var startedCount atomic.Int64
		limits, stopped := newLimiter(usage{requestCount: 1000}), make(chan struct{})
		defer close(stopped)
		countJob := func(func()) { startedCount.Add(1) }
		backend := &Backend{Stopped: stopped, Post: countJob, PostUrgent: countJob}
		for range 4 * maxConcurrentScans {
			origin := caller{procedure: declogv1connect.DecisionServiceSubmitProcedure, lease: require.Value(limits.acquireLease("proposer", 0, nil))}
			ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), callerKey{}, origin), time.Millisecond)
			_, err := runArchiveJob(ctx, backend, func(func(bool, error)) {})
			cancel()
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		if startedCount.Load() != maxConcurrentScans {
			t.Errorf("%d archive jobs are running, expected %d", startedCount.Load(), maxConcurrentScans)
		}
	})
}
