package client

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

func TestSearchChecksEachResult(t *testing.T) {
	t.Parallel()
	ctx, shared := newContext(t, testTimeout), newMockLog("a", "b", "c")
	for name, test := range map[string]struct {
		behavior        behavior
		query           *pb.SearchQuery
		expectedIndexes []uint64
		expectedErr     error
	}{
		"all pages":       {answerHonestly, nil, []uint64{0, 1, 2}, nil},
		"other resource":  {answerHonestly, &pb.SearchQuery{Resource: "a"}, []uint64{0}, ErrVerification},
		"empty range":     {answerHonestly, &pb.SearchQuery{FirstTimeMs: 2, EndTimeMs: 2}, nil, ErrInvalid},
		"deleted entries": {alterResponse(func(r *pb.SearchResponse) { r.FirstRetainedIndex = 1 }), nil, []uint64{0, 1, 2}, ErrIncompleteSearch},
		"no progress":     {alterResponse(func(r *pb.SearchResponse) { r.NextIndex = 0 }), nil, nil, ErrVerification},
		"repeated result": {alterResponse(func(r *pb.SearchResponse) { r.Certificates = slices.Repeat(r.Certificates, 2) }), nil, nil, ErrVerification},
		"altered entry":   {alterResponse(func(r *pb.SearchResponse) { r.Certificates[0].InclusionProof = nil }), nil, nil, ErrVerification},
	} {
		c, _ := startCluster(t, shared, test.behavior)
		var indexes []uint64
		var lastErr error
		for decision, err := range c.Search(ctx, test.query, 0) {
			if lastErr = err; err == nil {
				indexes = append(indexes, decision.Index)
			}
		}
		if !slices.Equal(indexes, test.expectedIndexes) || !errors.Is(lastErr, test.expectedErr) {
			t.Errorf("%s: Search gave %v and error %v, expected %v and %v", name, indexes, lastErr, test.expectedIndexes, test.expectedErr)
		}
	}
}

func TestSearchIsCompleteDespiteTwoLyingValidators(t *testing.T) {
	t.Parallel()
	shared := newMockLog("a", "b", "c")
	for name, lie := range map[string]func(*pb.SearchResponse){
		"omits results":    func(r *pb.SearchResponse) { r.Certificates = nil },
		"skips entries":    func(r *pb.SearchResponse) { r.Certificates, r.NextIndex = nil, r.NextIndex+1 },
		"empty log":        func(r *pb.SearchResponse) { r.Reset() },
		"inflates the end": func(r *pb.SearchResponse) { r.Certificates, r.NextIndex, r.EndIndex = nil, 1<<59, 1<<60 },
	} {
		c, _ := startCluster(t, shared, alterResponse(lie), alterResponse(lie), answerHonestly, answerHonestly, answerHonestly)
		var indexes []uint64
		for decision, err := range c.Search(newContext(t, testTimeout), nil, 0) {
			indexes = append(indexes, require.Value(decision, err).Index)
		}
		if !slices.Equal(indexes, []uint64{0, 1, 2}) {
			t.Errorf("%s: Search gave %v, expected all three entries", name, indexes)
		}
	}
}

func TestSearchDoesNotCountOneValidatorTwice(t *testing.T) {
	t.Parallel()
	c, _ := startCluster(t, newMockLog("a"), answerHonestly, answerHonestly, failWith(connect.CodeUnavailable))
	if _, err := c.searchProposal(newContext(t, 300*time.Millisecond), &pb.SearchQuery{ProposalId: make([]byte, 32)}, 0); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("error is %v, expected %v", err, context.DeadlineExceeded)
	}
}

func TestValidatorsCannotHideAnArchivedDecision(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	shared := newMockLog("a", "b", "c")
	forgetKeys := func(_ context.Context, request any, honest func() (any, error)) (any, error) {
		if _, isLookup := request.(*pb.GetDecisionRequest); isLookup {
			return nil, newMockError(connect.CodeNotFound)
		}
		return honest()
	}
	omitResults := func(ctx context.Context, request any, honest func() (any, error)) (any, error) {
		if _, isProof := request.(*pb.ProveConsistencyRequest); isProof {
			return honest()
		}
		return forgetKeys(ctx, request, func() (any, error) { return &pb.SearchResponse{NextIndex: 3, EndIndex: 3}, nil })
	}
	c, _ := startCluster(t, shared, omitResults, omitResults, forgetKeys)
	proposalID, _ := signing.IdentifyEntry(shared.entries[2])
	if decision, err := c.GetByID(newContext(t, testTimeout), proposalID); err != nil || decision.Index != 2 {
		t.Errorf("GetByID gave %v and error %v, expected entry 2", decision, err)
	}
	if decision, err := c.WaitByID(newContext(t, testTimeout), proposalID); err != nil || decision.Index != 2 {
		t.Errorf("WaitByID gave %v and error %v, expected entry 2", decision, err)
	}
}

func TestSearchReachesTheVerifiedEntriesDespiteStaleValidators(t *testing.T) {
	t.Parallel()
	ctx, current, stale := newContext(t, testTimeout), newMockLog("a", "b", "c"), newMockLog("a")
	var validators []*mockValidator
	for _, log := range []*mockLog{stale, stale, stale, current, current, current} {
		validators = append(validators, &mockValidator{log: log, behavior: answerHonestly})
	}
	c := startValidators(t, validators...)
	require.Value(c.verifyCertificate(current.buildReceipt(2)))
	var indexes []uint64
	for decision, err := range c.Search(ctx, nil, 0) {
		indexes = append(indexes, require.Value(decision, err).Index)
	}
	if !slices.Equal(indexes, []uint64{0, 1, 2}) {
		t.Errorf("Search gave %v, expected all three entries", indexes)
	}
}

func TestLyingValidatorsNeitherHideNorInventDeletedEntries(t *testing.T) {
	t.Parallel()
	reportDeletion := alterResponse(func(r *pb.SearchResponse) { r.FirstRetainedIndex = 1 })
	for name, test := range map[string]struct {
		lying, honest behavior
		expectedErr   error
	}{"hidden": {answerHonestly, reportDeletion, ErrIncompleteSearch}, "invented": {reportDeletion, answerHonestly, nil}} {
		c, _ := startCluster(t, newMockLog("a"), test.lying, test.lying, test.honest, test.honest, test.honest)
		if _, err := collectResources(c.Search(newContext(t, testTimeout), nil, 0)); !errors.Is(err, test.expectedErr) {
			t.Errorf("%s: error is %v, expected %v", name, err, test.expectedErr)
		}
	}
}

func TestSearchHasNoGapWhereOnlyLyingValidatorsHadEntries(t *testing.T) {
	t.Parallel()
	answerFirstPage := func(nextIndex, endIndex uint64) behavior {
		return alterResponse(func(r *pb.SearchResponse) {
			if r.NextIndex == 1 {
				r.NextIndex, r.EndIndex = nextIndex, endIndex
			}
		})
	}
	c, _ := startCluster(t, newMockLog("a", "b", "c"), answerFirstPage(2, 3), answerFirstPage(2, 3), answerFirstPage(1, 1))
	if resources, err := collectResources(c.Search(newContext(t, testTimeout), nil, 0)); resources != "abc" || err != nil {
		t.Errorf("found %q with error %v, expected abc", resources, err)
	}
}

// advanceByOne answers each search with an empty page of one index, and stores the page's next index.
func advanceByOne(nextIndex *atomic.Uint64) behavior {
	return func(_ context.Context, request any, honest func() (any, error)) (any, error) {
		if search, isSearch := request.(*pb.SearchRequest); isSearch {
			nextIndex.Store(search.GetFirstIndex() + 1)
			return &pb.SearchResponse{NextIndex: search.GetFirstIndex() + 1, EndIndex: 1 << 60}, nil
		}
		return honest()
	}
}

func TestLyingValidatorsCannotProlongASearch(t *testing.T) {
	t.Parallel()
	var lyingPageCount atomic.Uint64
	c, _ := startCluster(t, newMockLog("a"), advanceByOne(&lyingPageCount), advanceByOne(&lyingPageCount), answerHonestly, answerHonestly, answerHonestly)
	for range 10 {
		if resources, err := collectResources(c.Search(newContext(t, testTimeout), nil, 0)); resources != "a" || err != nil || lyingPageCount.Load() > 1 {
			t.Fatalf("found %q with error %v and further pages: %t, expected a in one page", resources, err, lyingPageCount.Load() > 1)
		}
	}
}

// Four of the 2f+1 = 5 validators answer. One of the three honest ones answers only after the liar, so each first quorum includes that.
func TestLyingValidatorCannotProlongASearchWithoutAMajority(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	var lyingPageCount atomic.Uint64
	answerAfterLiar := func(_ context.Context, request any, honest func() (any, error)) (any, error) {
		if search, isSearch := request.(*pb.SearchRequest); isSearch && lyingPageCount.Load() <= search.GetFirstIndex() {
			return nil, newMockError(connect.CodeUnavailable)
		}
		return honest()
	}
	c, _ := startCluster(t, newMockLog("a"), advanceByOne(&lyingPageCount), failWith(connect.CodeUnavailable), answerAfterLiar, answerHonestly, answerHonestly)
	if resources, err := collectResources(c.Search(newContext(t, 2*testTimeout), nil, 0)); resources != "a" || err != nil {
		t.Errorf("found %q with error %v, expected a", resources, err)
	}
}

// The f validators that report the end of the log could be the liars, and the one that advances slowly could be honest.
func TestSearchWithOnlyFHonestValidatorsEndsWithATimeoutAndNotAsComplete(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	c, _ := startCluster(t, newMockLog("a"), advanceByOne(&atomic.Uint64{}), answerHonestly, answerHonestly)
	_, err := collectResources(c.Search(newContext(t, unansweredTimeout), nil, 0))
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestPagesThatSkipDeletedEntriesDoNotReplaceCompleteOnes(t *testing.T) {
	complete, skipping := searchPage{nextIndex: 1, endIndex: 100}, searchPage{nextIndex: 100, endIndex: 100, firstRetainedIndex: 50}
	if merged := mergeSearchPages(selectLeadingPages([]searchPage{skipping, complete, complete}, 2), 2); merged.nextIndex != 1 || merged.firstRetainedIndex != 0 {
		t.Errorf("merged page is %+v, expected that of the validators without deletions", merged)
	}
}

func TestLiarCannotAnswerAReusedKeyWithItsEarlierDecision(t *testing.T) {
	t.Parallel()
	shared := newMockLog()
	for _, resource := range []string{"earlier", "later"} {
		request := newRequest(resource)
		request.IdempotencyKey = "nightly"
		shared.decide(&pb.SubmitRequest{SignedProposal: getFixture().SignProposal(require.Value(request.BuildProposal(genesistest.ClientName)), 1)})
	}
	c, _ := startCluster(t, shared, answerHonestly, answerHonestly, answerHonestly) // The mock answers each key with entry 0.
	if decision := require.Value(c.GetRecentByKey(newContext(t, testTimeout), "nightly")); decision.Index != 1 {
		t.Errorf("the key gave entry %d, expected 1", decision.Index)
	}
}
