package api

import (
	"context"
	"fmt"
	"path"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pilgrim-cloud/declog/internal/knownbug"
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
			knownbug.ExpectFailure(t, "N68", violation)
		})
	}
}
