package client

import (
	"context"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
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
	redated := created
	redated.CreatedAt, redated.IsUniqueToCreatedAt = now, true
	created.IdempotencyKey = BuildTimedKey(now, "a")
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
		"evidence from the future":   {newAttestedRequest(now.Add(time.Hour)), time.Time{}},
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

func TestTimeOfGenesisDoesNotBoundTheSearch(t *testing.T) {
	t.Parallel()
	fixture := genesistest.New(4, signing.Ed25519Verifier{}, func(source *pb.Genesis) { source.CreatedAtMs += 2 * time.Hour.Milliseconds() })
	var latest atomic.Pointer[pb.SearchRequest]
	validator := &mockValidator{log: newMockLog(), behavior: recordSearch(&latest), key: fixture.ValidatorKeys[0]}
	validator.startServer(t, "127.0.0.1:0")
	c := require.Value(New(fixture.Log, genesistest.ClientName, fixture.ClientKey, []string{validator.address}))
	defer c.Close()
	request := newRequest("a")
	require.Value(c.FindEarlierDecision(newContext(t, testTimeout), request))
	if query := latest.Load().GetQuery(); query == nil || query.GetFirstTimeMs() > 0 {
		t.Errorf("query is %v, expected a search of the whole log", query)
	}
}

func TestSubmitMakesNoSearchAndKeepsTheDefaultKey(t *testing.T) {
	t.Parallel()
	c, _ := startCluster(t, newMockLog(), func(_ context.Context, request any, honest func() (any, error)) (any, error) {
		if _, isSearch := request.(*pb.SearchRequest); isSearch {
			t.Error("Submit sent a search request")
		}
		return honest()
	})
	request := newRequest("a")
	first := require.Value(c.Submit(newContext(t, testTimeout), request))
	request.CreatedAt, request.IsUniqueToCreatedAt = time.Now(), true
	if retried := require.Value(c.Submit(newContext(t, testTimeout), request)); retried.ProposalID != first.ProposalID {
		t.Errorf("the proposal ID with CreatedAt is %s, expected %s", retried.ProposalID, first.ProposalID)
	}
}
