package api_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/verify"
)

func (c *testCluster) applyOperations(operations ...*pb.Operation) *verify.Decision {
	draft := require.Value(require.Value(c.client.GetGovernance(c.ctx)).DraftChange("test", operations...))
	return require.Value(c.client.SubmitAction(c.ctx, c.SignAction(draft.GetAction(), "operator-0", "operator-2")))
}

func (c *testCluster) waitForEntryEverywhere(t *testing.T, index uint64) {
	for _, endpoint := range c.endpoints {
		request := selectIndex(index)
		request.WaitMs = 30_000
		require.Value(connectAs(t, genesistest.ClientName, endpoint).GetDecision(c.ctx, request))
	}
}

func TestUpgradeUnderLoadCommitsEveryProposal(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	const workerCount, proposalsPerWorker = 4, 6
	var workers sync.WaitGroup
	for worker := range uint64(workerCount) {
		workers.Go(func() {
			for index := range uint64(proposalsPerWorker) {
				if decision, err := c.client.Submit(c.ctx, c.newRequest(worker*proposalsPerWorker+index, workload.Valid)); err != nil || decision.Outcome != pb.Outcome_OUTCOME_COMMITTED {
					t.Errorf("decision is %v with error %v, expected a commit", decision, err)
				}
			}
		})
	}
	require.Value(c.client.WaitByIndex(c.ctx, 0))
	operation := &pb.Operation{Body: &pb.Operation_SetJudgeVersion{SetJudgeVersion: &pb.JudgeVersion{Lineage: "lineage-1", Version: "2"}}}
	upgraded := require.Value(governance.State{Log: c.Log}.ApplyOperations(operation))
	upgrade := c.applyOperations(append(genesistest.ListProfileOperations(upgraded.Log.Configuration), operation)...)
	workers.Wait()
	latest := require.Value(c.client.Submit(c.ctx, c.newRequest(1000, workload.Valid)))
	if upgrade.Outcome != pb.Outcome_OUTCOME_CONFIGURED || latest.Configuration.Validators[1].GetJudgeVersion() != "2" || latest.Outcome != pb.Outcome_OUTCOME_COMMITTED {
		t.Fatalf("after %v, the decision is %v under configuration %d", upgrade.Outcome, latest.Outcome, latest.Configuration.Sequence)
	}
	// The server must now read the first configuration from its entry, and a new reader must fetch it.
	revocation := c.applyOperations(&pb.Operation{Body: &pb.Operation_RevokeClient{RevokeClient: "proposer"}})
	c.waitForEntryEverywhere(t, revocation.Index) // The end of a new reader's ReadLog may be stale.
	require.Value(verify.New(c.Log).VerifyCertificate(require.Value(c.client.GetFullCertificate(c.ctx, latest)).Certificate))
	reader := require.Value(client.New(c.Log, "reader", genesistest.DeriveKey("reader"), c.endpoints))
	defer reader.Close()
	var outcomes []pb.Outcome
	for decision, err := range reader.ReadLog(c.ctx, latest.Index) {
		outcomes = append(outcomes, require.Value(decision, err).Outcome)
	}
	if len(outcomes) != 2 || outcomes[0] != pb.Outcome_OUTCOME_COMMITTED || outcomes[1] != pb.Outcome_OUTCOME_CONFIGURED {
		t.Errorf("outcomes are %v, expected a commit and a configuration change", outcomes)
	}
}

func TestRevocationEndsAccessOnOpenConnections(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	service := connectAs(t, "reader", c.endpoints[0])
	require.Value(service.ReadLog(c.ctx, &pb.ReadLogRequest{}))
	waitResult := make(chan error)
	go func() { waitResult <- getError(service.ReadLog(c.ctx, &pb.ReadLogRequest{WaitMs: 30_000})) }()
	revocation := c.applyOperations(&pb.Operation{Body: &pb.Operation_RevokeClient{RevokeClient: "reader"}})
	requireCode(t, "waiting ReadLog", <-waitResult, connect.CodePermissionDenied)
	requireCode(t, "later ReadLog", getError(service.ReadLog(c.ctx, &pb.ReadLogRequest{})), connect.CodePermissionDenied)

	c.waitForEntryEverywhere(t, revocation.Index)
	revoked := require.Value(client.New(c.Log, "reader", genesistest.DeriveKey("reader"), c.endpoints))
	defer revoked.Close()
	if _, err := revoked.GetByIndex(c.ctx, 0); !errors.Is(err, client.ErrPermission) {
		t.Errorf("error on a new connection is %v, expected ErrPermission", err)
	}
}

// Moving the commit's dates ahead has the effect of clocks that were set back after it.
func TestExplanationFindsARevocationThatIsDatedBeforeTheCommit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	proposer := require.Value(client.New(c.Log, "proposer", genesistest.DeriveKey("proposer"), c.endpoints))
	defer proposer.Close()
	commit := *require.Value(proposer.Submit(c.ctx, c.newRequest(0, workload.Valid)))
	c.applyOperations(&pb.Operation{Body: &pb.Operation_RevokeClient{RevokeClient: "proposer"}})
	const shiftMs = 3_600_000
	commit.Entry = proto.CloneOf(commit.Entry)
	commit.Entry.LedgerTimeMs += shiftMs
	commit.Entry.Decision.SignedProposal.ExpiresAtMs += shiftMs
	if withdrawal := audit.FetchReferences(c.ctx, c.client, &commit).Withdrawal; !strings.Contains(withdrawal, "revocation") {
		t.Errorf("the withdrawal is %q, expected the revocation", withdrawal)
	}
}

func TestWaitingProposerLosesTheReaderRole(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	promotion := c.applyOperations(newRegistration("proposer", "proposer", pb.Role_ROLE_PROPOSER, pb.Role_ROLE_READER))
	require.Value(c.newClient(t, "proposer", c.endpoints[0]).WaitByIndex(c.ctx, promotion.Index))
	service, request := connectAs(t, "proposer", c.endpoints[0]), selectIndex(promotion.Index+2)
	require.Value(service.GetStatus(c.ctx, &pb.GetStatusRequest{}))
	request.WaitMs = 30_000
	waitResult := make(chan error)
	go func() { waitResult <- getError(service.GetDecision(c.ctx, request)) }()
	c.applyOperations(newRegistration("proposer", "proposer", pb.Role_ROLE_PROPOSER))
	require.Value(c.client.Submit(c.ctx, c.newRequest(0, workload.Valid)))
	if err := <-waitResult; err == nil {
		t.Error("a client received another client's later decision after it lost the reader role")
	}
}

func TestActionErrors(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	state := require.Value(c.client.GetGovernance(c.ctx))
	draft := func(name string) *pb.Action {
		return require.Value(state.DraftChange("", &pb.Operation{Body: &pb.Operation_RevokeClient{RevokeClient: name}})).GetAction()
	}
	requireFailure := func(signed *pb.SignedAction, expected error) {
		t.Helper()
		if _, err := c.client.SubmitAction(c.ctx, signed); !errors.Is(err, expected) {
			t.Errorf("error is %v, expected %v", err, expected)
		}
	}
	requireFailure(nil, client.ErrInvalid)
	requireFailure(c.SignAction(draft("reader"), "operator-0"), client.ErrPermission)
	mismatched := proto.CloneOf(draft("reader"))
	mismatched.GetChange().Operations = draft("proposer").GetChange().GetOperations()
	requireFailure(c.SignAction(mismatched, "operator-0", "operator-1"), client.ErrInvalid)

	signed := c.SignAction(draft("reader"), "operator-0", "operator-1")
	requireCode(t, "proposer", getError(connectAs(t, "proposer", c.endpoints[0]).SubmitAction(c.ctx, &pb.SubmitActionRequest{SignedAction: signed})), connect.CodePermissionDenied)
	if first, second := require.Value(c.client.SubmitAction(c.ctx, signed)), require.Value(c.client.SubmitAction(c.ctx, signed)); first.Index != 0 || second.Index != 0 {
		t.Errorf("a repeated action has indexes %d and %d, expected 0", first.Index, second.Index)
	}
	requireFailure(c.SignAction(draft("proposer"), "operator-0", "operator-1"), client.ErrKeyConflict)
}

func TestRevocationAppliesToARequestWhoseBodyArrivesLater(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	body, bodyWriter := io.Pipe()
	httpClient, statusCodes := newHTTPClient(t, newTLSConfig("reader"), true), make(chan int, 1)
	go func() {
		response, err := httpClient.Post("https://"+c.endpoints[0]+declogv1connect.DecisionServiceGetEvidenceProcedure, "application/json", body)
		if err != nil {
			t.Error(err)
			close(statusCodes)
			return
		}
		defer response.Body.Close()
		statusCodes <- response.StatusCode
	}()
	// The transport reads the body only after it has sent the headers.
	require.Value(io.WriteString(bodyWriter, "{"))
	c.applyOperations(&pb.Operation{Body: &pb.Operation_RevokeClient{RevokeClient: "reader"}})
	later := require.Value(c.client.Submit(c.ctx, c.newRequest(0, workload.Valid)))
	c.waitForEntryEverywhere(t, later.Index)
	_, _ = fmt.Fprintf(bodyWriter, `"index":%d}`, later.Index) // It fails if admission has already refused.
	require.NoError(t, bodyWriter.Close())
	if code := <-statusCodes; code != http.StatusForbidden {
		t.Errorf("GetEvidence of an entry after the revocation has status %d, expected %d", code, http.StatusForbidden)
	}
}
