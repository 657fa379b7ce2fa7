package api_test

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

func (c *testCluster) claimChanges(claimant *client.Client, claimID string, decisions ...*verify.Decision) error {
	return getError(claimant.ClaimChanges(c.ctx, verify.GateOptions{AllowSimulation: true, ClaimID: claimID}, decisions...))
}

func TestOnlyTheHolderRetriesAClaimAlsoFromTheArchive(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, newFixture(true, shrinkArchive), 4, tinyHotBytes)
	proposer := require.Value(client.New(c.Log, "proposer", genesistest.DeriveKey("proposer"), c.endpoints))
	t.Cleanup(proposer.Close)
	first, second := require.Value(proposer.Submit(c.ctx, c.newRequest(0, workload.Valid))), require.Value(proposer.Submit(c.ctx, c.newRequest(1, workload.Valid)))
	require.ErrorIs(t, c.claimChanges(c.client, "run", first), verify.ErrNotPermitted)
	granted := require.Value(proposer.ClaimChanges(c.ctx, verify.GateOptions{AllowSimulation: true, ClaimID: "run"}, second, first))
	c.submitUntilEvicted(t, granted)

	require.NoError(t, c.claimChanges(proposer, "run", first, second))
	require.ErrorIs(t, c.claimChanges(proposer, "", first, second), verify.ErrClaimed)
	require.ErrorIs(t, c.claimChanges(proposer, "run", first), verify.ErrClaimed)
	require.ErrorIs(t, getError(proposer.RecordResult(c.ctx, "other run", true, "", first.Index, second.Index)), verify.ErrNotClaimed)
	failed := require.Value(proposer.RecordResult(c.ctx, "run", false, "quota", first.Index, second.Index))
	require.NoError(t, c.claimChanges(proposer, "run", first, second))
	applied := require.Value(proposer.RecordResult(c.ctx, "run", true, "", first.Index, second.Index))
	require.ErrorIs(t, c.claimChanges(proposer, "run", first, second), verify.ErrClaimed)
	execution := require.Value(proposer.ListExecution(c.ctx, second))
	if len(execution) != 3 || execution[0].Index != granted.Index || execution[1].Index != failed.Index || execution[2].Index != applied.Index {
		t.Errorf("the execution has %d entries, expected the entries %d, %d and %d", len(execution), granted.Index, failed.Index, applied.Index)
	}
}

func TestLyingValidatorCannotPassAWithdrawnClaim(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	decision := require.Value(c.client.Submit(c.ctx, c.newRequest(0, workload.Valid)))
	granted := require.Value(c.client.ClaimChanges(c.ctx, verify.GateOptions{AllowSimulation: true, ClaimID: "run"}, decision))
	label := require.Value(governance.State{Log: c.Log}.DraftLabel("", decision, true))
	label.Signatures = c.SignAction(label.GetAction(), "operator-0").GetSignatures()
	require.Value(c.client.SubmitAction(c.ctx, label))
	require.ErrorIs(t, c.claimChanges(c.client, "run", decision), verify.ErrWithdrawn)

	for name, alterResponse := range map[string]func(*pb.SubmitClaimResponse){
		"replayed grant": func(response *pb.SubmitClaimResponse) { response.Certificate = granted.Certificate },
		"altered denial": func(response *pb.SubmitClaimResponse) {
			response.Certificate.Entry.Claim = &pb.ClaimRecord{Claim: response.GetCertificate().GetEntry().GetClaim().GetClaim()}
		},
	} {
		honest := connectAs(t, genesistest.ClientName, c.endpoints[0])
		handlers := http.NewServeMux()
		handlers.Handle(declogv1connect.DecisionServiceProveConsistencyProcedure, connect.NewUnaryHandlerSimple(declogv1connect.DecisionServiceProveConsistencyProcedure, honest.ProveConsistency))
		handlers.Handle(declogv1connect.DecisionServiceSubmitClaimProcedure, connect.NewUnaryHandlerSimple(declogv1connect.DecisionServiceSubmitClaimProcedure,
			func(_ context.Context, request *pb.SubmitClaimRequest) (*pb.SubmitClaimResponse, error) {
				response, err := honest.SubmitClaim(c.ctx, request)
				if err == nil {
					alterResponse(response)
				}
				return response, err
			}))
		misled := require.Value(client.New(c.Log, genesistest.ClientName, c.ClientKey, []string{c.startRelay(t, handlers)}))
		if err := c.claimChanges(misled, "run", decision); !errors.Is(err, client.ErrVerification) || !strings.Contains(err.Error(), "entry") {
			t.Errorf("%s: error is %v, expected %v for the entry", name, err, client.ErrVerification)
		}
		misled.Close()
	}
}

func TestLargestClaimIsAnsweredInJSON(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	claim := &pb.Claim{
		Kind: pb.ClaimKind_CLAIM_KIND_ACQUIRE, Client: genesistest.ClientName, Nonce: make([]byte, genesis.ClaimNonceLength),
		ClaimId: strings.Repeat("i", genesis.MaxClaimIDLength), Note: strings.Repeat("n", genesis.MaxClaimNoteLength),
	}
	for offset := range uint64(genesis.MaxClaimIndexes) {
		claim.EntryIndexes = append(claim.EntryIndexes, 1<<41+offset)
	}
	submitClaim := func(caller, signer string) (*pb.SubmitClaimResponse, error) {
		signed := signing.SignClaim(c.Log.ID, genesistest.DeriveKey(signer), claim, time.Now().Add(time.Minute).UnixMilli())
		return connectAs(t, caller, c.endpoints[1], connect.WithProtoJSON()).SubmitClaim(c.ctx, &pb.SubmitClaimRequest{SignedClaim: signed})
	}
	for range 2 {
		answer := require.Value(verify.New(c.Log).VerifyCertificate(require.Value(submitClaim("proposer", genesistest.ClientName)).GetCertificate()))
		if require.ErrorIs(t, answer.CheckAccepted(), verify.ErrNotCommitted); answer.Index != 0 {
			t.Errorf("the answer is entry %d, expected 0", answer.Index)
		}
	}
	requireCode(t, "another client's signature", getError(submitClaim("proposer", "proposer")), connect.CodePermissionDenied)
	requireCode(t, "reader", getError(submitClaim("reader", genesistest.ClientName)), connect.CodePermissionDenied)
	claim.EntryIndexes = append(claim.EntryIndexes, 1<<42)
	requireCode(t, "too many indexes", getError(submitClaim("proposer", genesistest.ClientName)), connect.CodeInvalidArgument)
}

func TestEachFailureIsRecordedUntilTheClaimIsApplied(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	decision := require.Value(c.client.Submit(c.ctx, c.newRequest(0, workload.Valid)))
	require.NoError(t, c.claimChanges(c.client, "run", decision))
	for _, note := range []string{"quota", "quota", "timeout", "timeout"} {
		require.Value(c.client.RecordResult(c.ctx, "run", false, note, decision.Index))
	}
	for _, note := range []string{"done", "repeated"} {
		require.Value(c.client.RecordResult(c.ctx, "run", true, note, decision.Index))
	}
	require.ErrorIs(t, getError(c.client.RecordResult(c.ctx, "run", false, "quota", decision.Index)), verify.ErrNotClaimed)
	var notes []string
	for _, entry := range require.Value(c.client.ListExecution(c.ctx, decision)) {
		notes = append(notes, entry.GetClaim().GetNote())
	}
	if expected := []string{"", "quota", "quota", "timeout", "timeout", "done"}; !slices.Equal(notes, expected) {
		t.Errorf("notes are %q, expected %q", notes, expected)
	}
}

func TestSearchForAClaimScansNoLaterEntryBeforeItAnswers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	decision := require.Value(c.client.Submit(c.ctx, c.newRequest(0, workload.Valid)))
	require.NoError(t, c.claimChanges(c.client, "run", decision))
	first := require.Value(c.client.RecordResult(c.ctx, "run", false, "quota", decision.Index))
	second := require.Value(c.client.RecordResult(c.ctx, "run", false, "timeout", decision.Index))
	id := signing.HashAcceptedClaim(first.GetClaim())
	query := &pb.SearchQuery{ProposalId: id[:]}
	page := require.Value(c.client.ListServices()[0].Search(c.ctx, &pb.SearchRequest{Query: query}))
	if matchCount := len(page.GetCertificates()); matchCount != 1 || page.GetNextIndex() != first.Index+1 {
		t.Errorf("the page has %d matches and ends at %d, expected 1 and %d", matchCount, page.GetNextIndex(), first.Index+1)
	}
	var indexes []uint64
	for found, err := range c.client.Search(c.ctx, query, 0) {
		require.NoError(t, err)
		indexes = append(indexes, found.Index)
	}
	if expected := []uint64{first.Index, second.Index}; !slices.Equal(indexes, expected) {
		t.Errorf("the search found %d, expected %d", indexes, expected)
	}
}
