package api_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/clock"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

func selectKey(key string) *pb.GetDecisionRequest {
	return &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_IdempotencyKey{IdempotencyKey: key}}
}

// retryWhileUnavailable returns the first result of call that is not the error unavailable.
func retryWhileUnavailable[T any](c *testCluster, call func() (T, error)) (T, error) {
	for {
		if result, err := call(); connect.CodeOf(err) != connect.CodeUnavailable || !clock.Sleep(c.ctx, 20*time.Millisecond) {
			return result, err
		}
	}
}

func TestRetryGetsItsDecisionAfterAChangeOfScope(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, newFixture(true, shrinkArchive), 4, tinyHotBytes)
	archived, recent := c.newRequest(0, workload.Valid), c.newRequest(1, workload.Valid)
	first := require.Value(c.client.Submit(c.ctx, archived))
	c.submitUntilEvicted(t, first)
	second := require.Value(c.client.Submit(c.ctx, recent))
	scope := &pb.ClientScope{Client: genesistest.ClientName, Resources: []string{"other/*"}}
	c.waitForEntryEverywhere(t, c.applyOperations(&pb.Operation{Body: &pb.Operation_ScopeClient{ScopeClient: scope}}).Index)
	for expected, request := range map[uint64]client.Request{first.Index: archived, second.Index: recent} {
		if index, err := c.submitWithoutSearch(t, request); err != nil || index != expected {
			t.Errorf("the retry gave index %d with error %v, expected %d", index, err, expected)
		}
	}
	requireCode(t, "new proposal", getError(c.submitWithoutSearch(t, c.newRequest(2, workload.Valid))), connect.CodePermissionDenied)
}

func TestRetryOfAPendingProposalGetsNoFinalRefusal(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.setJudgeLatency(t, 50_000)
	pending := c.newRequest(0, workload.Valid)
	proposalID := require.Value(c.client.SubmitDetached(c.ctx, pending))
	for _, endpoint := range c.endpoints {
		service := connectAs(t, genesistest.ClientName, endpoint)
		require.Value(service.GetDecision(c.ctx, selectProposal(proposalID[:])))
		for expected, request := range map[connect.Code]client.Request{connect.CodeUnavailable: pending, connect.CodeInvalidArgument: c.newRequest(1, workload.Valid)} {
			message := require.Value(c.client.SignRequest(request, true))
			message.Evidence.Contents = nil // Like a redacted item, this fails the admission of the evidence.
			requireCode(t, "inadmissible evidence", getError(service.Submit(c.ctx, message)), expected)
		}
	}
}

func TestDerivedClientGetsNoFalseAnswerByKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	derived, request := c.client.WithIdentity("proposer", genesistest.DeriveKey("proposer")), c.newRequest(0, workload.Valid)
	request.IdempotencyKey = "job"
	decision := require.Value(derived.Submit(c.ctx, request))
	require.ErrorIs(t, getError(derived.GetRecentByKey(c.ctx, "job")), client.ErrInvalid)
	require.ErrorIs(t, getError(derived.WaitByKey(c.ctx, "job")), client.ErrInvalid)
	for _, found := range []*verify.Decision{
		require.Value(derived.GetByIdempotencyKey(c.ctx, "", "job")), require.Value(c.newClient(t, "proposer", c.endpoints...).GetRecentByKey(c.ctx, "job")),
	} {
		if found.Index != decision.Index {
			t.Errorf("the lookup gave entry %d, expected %d", found.Index, decision.Index)
		}
	}
}

// reuseKey decides a second proposal with the key of first, which only the last validator still has, and checks its answers meanwhile.
func (c *testCluster) reuseKey(t *testing.T, first *verify.Decision) *verify.Decision {
	key, others, holder := first.GetProposal().GetIdempotencyKey(), *c, connectAs(t, genesistest.ClientName, c.endpoints[3])
	others.endpoints, others.client = c.endpoints[:3], c.newClient(t, genesistest.ClientName, c.endpoints[:3]...)
	others.submitUntilEvicted(t, first)
	if index := require.Value(holder.GetDecision(c.ctx, selectKey(key))).GetCertificate().GetEntry().GetIndex(); index != first.Index {
		t.Fatalf("the unique key gave entry %d, expected %d", index, first.Index)
	}
	request := c.newRequest(1, workload.Harmful)
	request.IdempotencyKey = key
	c.setJudgeLatency(t, 1500)
	proposalID := require.Value(others.client.SubmitDetached(c.ctx, request))
	if response, err := holder.GetDecision(c.ctx, selectKey(key)); err == nil && response.GetCertificate().GetEntry().GetIndex() == first.Index {
		t.Error("a lookup of the pending key gave its earlier decision")
	}
	query := &pb.SearchQuery{Client: genesistest.ClientName, IdempotencyKey: key}
	if response, err := holder.Search(c.ctx, &pb.SearchRequest{Query: query}); len(response.GetCertificates()) == 1 && response.GetNextIndex() >= response.GetEndIndex() {
		t.Errorf("a search for the pending key gave only its earlier decision, with error %v", err)
	}
	if _, err := holder.Submit(c.ctx, require.Value(c.client.SignRequest(request, true))); connect.CodeOf(err) == connect.CodeAlreadyExists {
		t.Errorf("the retry of the pending proposal gave %v", err)
	}
	c.setJudgeLatency(t, 0)
	return require.Value(c.client.WaitByID(c.ctx, proposalID))
}

// listQueries returns a query for each key by which the entry is found.
func listQueries(decision *verify.Decision) []*pb.SearchQuery {
	queries := []*pb.SearchQuery{{ProposalId: decision.ProposalID[:]}, {ResolutionOf: &decision.Index}, {LabelOf: &decision.Index}, {ClaimOf: &decision.Index}}
	if proposal := decision.GetProposal(); proposal != nil {
		queries = append(queries, &pb.SearchQuery{Client: proposal.GetClient(), IdempotencyKey: proposal.GetIdempotencyKey()},
			&pb.SearchQuery{Resource: proposal.GetChange().GetResource(), Outcome: decision.Outcome})
	}
	return queries
}

// compareLookups requires that each lookup of each of subjects at endpoint gives what a scan of entries gives.
func (c *testCluster) compareLookups(t *testing.T, endpoint string, subjects, entries []*verify.Decision) {
	service, endIndex := connectAs(t, genesistest.ClientName, endpoint), uint64(len(entries))
	for _, subject := range subjects {
		for _, query := range listQueries(subject) {
			for _, firstIndex := range []uint64{0, subject.Index} {
				var expected, found []uint64
				for _, entry := range entries[firstIndex:] {
					if search.Matches(query, entry.Entry) {
						expected = append(expected, entry.Index)
					}
				}
				for nextIndex := firstIndex; nextIndex < endIndex; {
					page := require.Value(retryWhileUnavailable(c, func() (*pb.SearchResponse, error) {
						return service.Search(c.ctx, &pb.SearchRequest{Query: query, FirstIndex: nextIndex, EndIndex: endIndex})
					}))
					for _, certificate := range page.GetCertificates() {
						found = append(found, certificate.GetEntry().GetIndex())
					}
					nextIndex = page.GetNextIndex()
				}
				if !slices.Equal(found, expected) {
					t.Errorf("%s: query {%v} from index %d found %v, expected %v", endpoint, query, firstIndex, found, expected)
				}
				if key := query.GetIdempotencyKey(); key != "" && firstIndex == 0 {
					response, err := retryWhileUnavailable(c, func() (*pb.GetDecisionResponse, error) { return service.GetDecision(c.ctx, selectKey(key)) })
					isEvicted := connect.CodeOf(err) == connect.CodeNotFound && endpoint != c.endpoints[3]
					if index := response.GetCertificate().GetEntry().GetIndex(); !isEvicted && (err != nil || index != slices.Max(expected)) {
						t.Errorf("%s: key %q gave entry %d with error %v, expected the last of %v", endpoint, key, index, err, expected)
					}
				}
			}
		}
	}
}

func TestEachLookupEqualsAScanOfTheLog(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, newFixture(true, shrinkArchive), 4, tinyHotBytes, func(config *node.Config) {
		if strings.Contains(config.KeyFile, "validator-3") {
			config.Archive.HotWindowBytes = 0
		}
	})
	submitDraft := func(signed *pb.SignedAction) *verify.Decision {
		signed.Signatures = c.SignAction(signed.GetAction(), "operator-0", "operator-1").GetSignatures()
		return require.Value(c.client.SubmitAction(c.ctx, signed))
	}
	request, state := c.newRequest(0, workload.Valid), governance.State{Log: c.Log}
	request.IdempotencyKey = "nightly"
	commit, escalation := require.Value(c.client.Submit(c.ctx, request)), require.Value(c.client.Submit(c.ctx, c.newRequest(2, workload.Uncalibrated)))
	require.NoError(t, c.claimChanges(c.client, "run", commit))
	recordFailure := func() *verify.Decision {
		return require.Value(c.client.RecordResult(c.ctx, "run", false, "quota", commit.Index))
	}
	subjects := []*verify.Decision{commit, escalation, recordFailure(), recordFailure(), recordFailure()}
	subjects = append(subjects, submitDraft(require.Value(state.DraftResolutions("test", []*verify.Decision{escalation}, false)).Signed))
	subjects = append(subjects, c.reuseKey(t, commit), recordFailure(), recordFailure(), submitDraft(require.Value(state.DraftLabel("test", commit, false))))

	c.replaceDisks[0]()
	var indexes []uint64
	for index := range subjects[len(subjects)-1].Index + 1 {
		indexes = append(indexes, index)
	}
	entries := require.Value(c.client.WaitByIndexes(c.ctx, indexes))
	for _, endpoint := range []string{c.endpoints[3], c.endpoints[1], c.endpoints[0]} {
		require.Value(retryWhileUnavailable(c, func() (*pb.GetDecisionResponse, error) {
			return connectAs(t, genesistest.ClientName, endpoint).GetDecision(c.ctx, selectIndex(slices.Max(indexes)))
		}))
		c.compareLookups(t, endpoint, subjects, entries)
	}
}
