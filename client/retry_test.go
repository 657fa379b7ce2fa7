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
	"github.com/pilgrim-cloud/declog/signing"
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

func TestTimeOfGenesisDoesNotBoundTheSearch(t *testing.T) {
	t.Parallel()
	fixture := genesistest.New(4, signing.Ed25519Verifier{}, func(source *pb.Genesis) { source.CreatedAtMs += 2 * time.Hour.Milliseconds() })
	var latest atomic.Pointer[pb.SearchRequest]
	validator := &mockValidator{log: newMockLog(), behavior: recordSearch(&latest), key: fixture.ValidatorKeys[0]}
	validator.startServer(t, "127.0.0.1:0")
	c := require.Value(New(fixture.Log, genesistest.ClientName, fixture.ClientKey, []string{validator.address}))
	defer c.Close()
	request := newRequest("a")
	request.IsUniqueToCreatedAt = false
	require.Value(c.FindEarlierDecision(newContext(t, testTimeout), request))
	if query := latest.Load().GetQuery(); query == nil || query.GetFirstTimeMs() > 0 {
		t.Errorf("query is %v, expected a search of the whole log", query)
	}
}

func TestExpiryAdmitsNoDecisionBeforeTheSearchRangeAfterABackwardClockStep(t *testing.T) {
	t.Parallel()
	c, _ := startCluster(t, newMockLog(), nil)
	for name, attestedAt := range map[string]time.Time{"recent evidence": time.Now(), "old evidence": time.Now().Add(-2 * time.Hour)} {
		prepared, createdAt := require.Value(c.prepareSubmission(newAttestedRequest(attestedAt), false)), time.Now().Add(time.Hour)
		prepared.guard.createdAtMs = createdAt.UnixMilli() // The clock has since stepped back by an hour.
		message := prepared.buildMessage()
		admittedAtMs := message.GetSignedProposal().GetExpiresAtMs() - c.log.Parameters.GetMaxProposalLifetimeMs()
		if firstTimeMs := createdAt.Add(-30 * time.Minute).UnixMilli(); admittedAtMs != firstTimeMs {
			t.Errorf("%s: the signature is admissible from %d, expected %d", name, admittedAtMs, firstTimeMs)
		}
		if message.GetUndecidedAtMs() != createdAt.UnixMilli() {
			t.Errorf("%s: undecided_at_ms is %d, expected %d", name, message.GetUndecidedAtMs(), createdAt.UnixMilli())
		}
	}
}

func TestSearchBeforeABackwardClockStepBoundsNoLaterSearch(t *testing.T) {
	t.Parallel()
	var latest atomic.Pointer[pb.SearchRequest]
	c, _ := startCluster(t, newMockLog(), recordSearch(&latest))
	attestedAt := time.Now().Add(-2 * time.Hour)
	prepared := require.Value(c.prepareSubmission(newAttestedRequest(attestedAt), false))
	prepared.guard.searchedUntilMs.Store(time.Now().Add(time.Hour).UnixMilli())
	if undecidedAtMs := prepared.buildMessage().GetUndecidedAtMs(); undecidedAtMs != 0 {
		t.Errorf("undecided_at_ms is %d, expected 0", undecidedAtMs)
	}
	require.Value(prepared.guard.findDecision(newContext(t, testTimeout)))
	if actual, expected := latest.Load().GetQuery().GetFirstTimeMs(), attestedAt.Add(-30*time.Minute).UnixMilli(); actual != expected {
		t.Errorf("first_time_ms is %d, expected %d", actual, expected)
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
