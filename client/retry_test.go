package client

import (
	"context"
	"errors"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/knownbug"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func newAttestedRequest(attestedAt time.Time) Request {
	fixture := getFixture()
	generator := require.Value(workload.New(workload.Config{LogID: fixture.Log.ID, Signers: fixture.Attestors, Shape: workload.Small, NowMs: attestedAt.UnixMilli()}))
	generated := require.Value(generator.Generate(0, workload.Options{Kind: workload.Valid}))
	return Request{Change: generated.Change, Bundle: generated.Bundle}
}

// recordSearch stores the latest search request, and answers each submission with an overload error.
func recordSearch(latest *atomic.Pointer[pb.SearchRequest]) behavior {
	return func(_ context.Context, request any, honest func() (any, error)) (any, error) {
		switch request := request.(type) {
		case *pb.SearchRequest:
			latest.Store(request)
		case *pb.SubmitRequest:
			return nil, newMockError(connect.CodeUnavailable)
		}
		return honest()
	}
}

func TestOnlyARequestThatValidatorsMayHaveForgottenIsSearched(t *testing.T) {
	t.Parallel()
	now := time.Now().Truncate(time.Millisecond)
	created, unattested := newAttestedRequest(now.Add(-2*time.Hour)), newRequest("a")
	created.CreatedAt, unattested.CreatedAt = now, time.Time{}
	redated := created
	created.IsUniqueToCreatedAt = true
	path := filepath.Join(t.TempDir(), "proposal.json")
	require.NoError(t, WriteProposalFile(path, created))
	for name, test := range map[string]struct {
		request Request
		// expectedStart is zero if no search is expected.
		expectedStart time.Time
	}{
		"recent evidence":            {newAttestedRequest(now.Add(-20 * time.Minute)), time.Time{}},
		"new request, old evidence":  {created, time.Time{}},
		"new request from a file":    {require.Value(ReadProposalFile(path)), time.Time{}},
		"retry with a new CreatedAt": {redated, now.Add(-150 * time.Minute)},
		"old evidence":               {newAttestedRequest(now.Add(-40 * time.Minute)), now.Add(-70 * time.Minute)},
		"evidence from the future":   {newAttestedRequest(now.Add(time.Hour)), time.UnixMilli(genesistest.CreatedAtMs).Add(-30 * time.Minute)},
		"no attestation":             {unattested, time.UnixMilli(genesistest.CreatedAtMs).Add(-30 * time.Minute)},
	} {
		var latest atomic.Pointer[pb.SearchRequest]
		c, _ := startCluster(t, newMockLog(), recordSearch(&latest))
		decision, err := c.FindEarlierDecision(newContext(t, testTimeout), test.request)
		var start time.Time
		if search := latest.Load(); search != nil {
			start = time.UnixMilli(search.GetQuery().GetFirstTimeMs())
		}
		if decision != nil || err != nil || !start.Equal(test.expectedStart) {
			t.Errorf("%s: decision is %v, error is %v and the search starts at %v, expected %v", name, decision, err, start, test.expectedStart)
		}
	}
}

func TestSubmitSearchesOnceItHasRetriedForHalfOfTheWindow(t *testing.T) {
	t.Parallel()
	var latest atomic.Pointer[pb.SearchRequest]
	c, _ := startCluster(t, newMockLog(), recordSearch(&latest))
	request := newAttestedRequest(time.Now().Add(-30*time.Minute + 300*time.Millisecond))
	ctx, cancel := context.WithCancel(newContext(t, testTimeout))
	go func() {
		defer cancel()
		for latest.Load() == nil && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}()
	if _, err := c.Submit(ctx, request); !errors.Is(err, context.Canceled) || latest.Load().GetMinLedgerTimeMs() == 0 {
		t.Errorf("error is %v and search is %v, expected a search with min_ledger_time_ms", err, latest.Load())
	}
}

func TestNewRequestWithOnlyCreatedAtIsDecidedWithoutTheArchive(t *testing.T) {
	refuseSearch := func(_ context.Context, request any, honest func() (any, error)) (any, error) {
		if _, isSearch := request.(*pb.SearchRequest); isSearch {
			return nil, newMockError(connect.CodeUnavailable)
		}
		return honest()
	}
	var violation error
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.UnixMilli(genesistest.CreatedAtMs).Add(time.Hour)))
		c, _ := newInProcessCluster(newMockLog(), refuseSearch)
		require.Value(c.Submit(newContext(t, time.Minute), newRequest("unique")))
		request := newRequest("a")
		request.IsUniqueToCreatedAt = false
		violation = getError(c.Submit(newContext(t, time.Minute), request))
	})
	knownbug.ExpectFailure(t, "K5x", violation)
}
