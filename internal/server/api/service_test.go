package api_test

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/api"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

func TestEveryProtocolSubmits(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	requireCommit := func(protocol string, response *pb.SubmitResponse, err error) {
		t.Helper()
		if err != nil {
			t.Fatalf("%s: %v", protocol, err)
		}
		decision, err := verify.New(c.Log).VerifyCertificate(response.GetCertificate())
		if err != nil || decision.Outcome != pb.Outcome_OUTCOME_COMMITTED || !bytes.Equal(decision.ProposalID[:], response.GetProposalId()) {
			t.Fatalf("%s: decision is %v with error %v, expected a commit of the proposal", protocol, decision, err)
		}
	}

	// A newer client's unknown field must not enter the proposal ID.
	message := require.Value(c.client.SignRequest(c.newRequest(0, workload.Valid), false))
	message.GetSignedProposal().GetProposal().ProtoReflect().SetUnknown([]byte{15 << 3, 1})
	response, err := connectAs(t, genesistest.ClientName, c.endpoints[0], connect.WithGRPC()).Submit(c.ctx, message)
	requireCommit("gRPC", response, err)

	body := require.Value(protojson.Marshal(require.Value(c.client.SignRequest(c.newRequest(1, workload.Valid), false))))
	url := "https://" + c.endpoints[1] + declogv1connect.DecisionServiceSubmitProcedure
	httpResponse, err := newHTTPClient(t, newTLSConfig(genesistest.ClientName), false).Post(url, "application/json", bytes.NewReader(body))
	require.NoError(t, err)
	defer httpResponse.Body.Close()
	requireCommit("JSON over "+httpResponse.Proto, response, protojson.Unmarshal(require.Value(io.ReadAll(httpResponse.Body)), response))
}

func TestRoles(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	other := require.Value(c.client.Submit(c.ctx, c.newRequest(0, workload.Valid)))
	proposerClient := c.client.WithIdentity("proposer", genesistest.DeriveKey("proposer"))
	submitRequest := require.Value(proposerClient.SignRequest(c.newRequest(1, workload.Harmful), false))
	own := require.Value(connectAs(t, "proposer", c.endpoints[0]).Submit(c.ctx, submitRequest))
	ownFull := selectProposal(own.GetProposalId())
	ownFull.Full = true
	rationale := require.Value(c.client.ListRationales(c.ctx, require.Value(c.client.WaitByIndex(c.ctx, 1))))[0]

	for _, caller := range singleRoleClients {
		service, voter := connectAs(t, caller.name, c.endpoints[0]), connectAs(t, caller.name, c.endpoints[rationale.Validator])
		for _, call := range []struct {
			name, allowed string
			err           error
		}{
			{"Submit", "proposer", getError(service.Submit(c.ctx, submitRequest))},
			{"proposer's decision", "proposer reader", getError(service.GetDecision(c.ctx, selectProposal(own.GetProposalId())))},
			{"proposer's full certificate", "reader", getError(service.GetDecision(c.ctx, ownFull))},
			{"other decision by index", "reader", getError(service.GetDecision(c.ctx, selectIndex(other.Index)))},
			{"other decision by ID", "reader", getError(service.GetDecision(c.ctx, selectProposal(other.ProposalID[:])))},
			{"ReadLog", "reader", getError(service.ReadLog(c.ctx, &pb.ReadLogRequest{}))},
			{"GetEvidence", "reader", getError(service.GetEvidence(c.ctx, &pb.GetEvidenceRequest{}))},
			{"GetEvidenceBatch", "reader", getError(service.GetEvidenceBatch(c.ctx, &pb.GetEvidenceBatchRequest{Indexes: []uint64{0}}))},
			{"ReadBallots", "reader", getError(service.ReadBallots(c.ctx, &pb.ReadBallotsRequest{FirstHeight: 1, MaxCount: 1}))},
			{"GetRationale", "reader", getError(voter.GetRationale(c.ctx, &pb.GetRationaleRequest{Digest: rationale.Digest[:]}))},
			{"GetStatus", "proposer reader operator", getError(service.GetStatus(c.ctx, &pb.GetStatusRequest{}))},
			{"SetFaults", "operator", getError(service.SetFaults(c.ctx, &pb.SetFaultsRequest{}))},
		} {
			if !strings.Contains(call.allowed, caller.name) {
				requireCode(t, call.name+" by "+caller.name, call.err, connect.CodePermissionDenied)
			} else if call.err != nil {
				t.Errorf("%s by %s: %v", call.name, caller.name, call.err)
			}
		}
	}

	if _, err := connectAs(t, "unregistered", c.endpoints[0]).GetStatus(c.ctx, &pb.GetStatusRequest{}); err == nil || connect.IsWireError(err) {
		t.Errorf("an unregistered client's request returned %v, expected a failed handshake", err)
	}
}

func TestBadRequestsGetTypedErrorsAndNoEntry(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	service := connectAs(t, genesistest.ClientName, c.endpoints[0])
	first := c.newRequest(0, workload.Valid)
	first.IdempotencyKey = "used"
	require.Value(service.Submit(c.ctx, require.Value(c.client.SignRequest(first, false))))

	signAgain := func(r *pb.SubmitRequest, validity time.Duration) {
		r.SignedProposal = c.SignSaltedProposal(r.SignedProposal.Proposal, time.Now().Add(validity).UnixMilli())
		r.Salt = c.DeriveSalt(r.SignedProposal.Proposal)
	}
	for name, testCase := range map[string]struct {
		edit     func(*pb.SubmitRequest)
		expected connect.Code
	}{
		"empty":             {func(r *pb.SubmitRequest) { r.Reset() }, connect.CodeInvalidArgument},
		"no evidence":       {func(r *pb.SubmitRequest) { r.Evidence = nil }, connect.CodeInvalidArgument},
		"wrong digest":      {func(r *pb.SubmitRequest) { r.Evidence.Contents[0][0] ^= 1 }, connect.CodeInvalidArgument},
		"oversized body":    {func(r *pb.SubmitRequest) { r.Evidence.Contents[0] = make([]byte, 3*maxBundleBytes) }, connect.CodeInvalidArgument},
		"invalid signature": {func(r *pb.SubmitRequest) { r.SignedProposal.Signature[0] ^= 1 }, connect.CodePermissionDenied},
		"expired":           {func(r *pb.SubmitRequest) { signAgain(r, -time.Hour) }, connect.CodeFailedPrecondition},
		"expiry too late":   {func(r *pb.SubmitRequest) { signAgain(r, time.Hour) }, connect.CodeFailedPrecondition},
		"reused key": {func(r *pb.SubmitRequest) {
			r.SignedProposal.Proposal.IdempotencyKey = "used"
			signAgain(r, time.Minute)
		}, connect.CodeAlreadyExists},
	} {
		message := proto.CloneOf(require.Value(c.client.SignRequest(c.newRequest(1, workload.Valid), false)))
		testCase.edit(message)
		requireCode(t, name, getError(service.Submit(c.ctx, message)), testCase.expected)
		grpcService := connectAs(t, genesistest.ClientName, c.endpoints[0], connect.WithGRPC())
		requireCode(t, name+" over gRPC", getError(grpcService.Submit(c.ctx, message)), testCase.expected)
	}

	requireCode(t, "no selector", getError(service.GetDecision(c.ctx, &pb.GetDecisionRequest{})), connect.CodeInvalidArgument)
	requireCode(t, "short ID", getError(service.GetDecision(c.ctx, selectProposal([]byte{1}))), connect.CodeInvalidArgument)
	requireCode(t, "unknown ID", getError(service.GetDecision(c.ctx, selectProposal(make([]byte, 32)))), connect.CodeNotFound)
	requireCode(t, "next index", getError(service.GetDecision(c.ctx, selectIndex(1))), connect.CodeNotFound)
	requireCode(t, "largest index", getError(service.GetDecision(c.ctx, selectIndex(math.MaxUint64))), connect.CodeNotFound)
	requireCode(t, "unknown item", getError(service.GetEvidence(c.ctx, &pb.GetEvidenceRequest{ItemName: "absent"})), connect.CodeNotFound)
	requireCode(t, "unknown rationale", getError(service.GetRationale(c.ctx, &pb.GetRationaleRequest{Digest: make([]byte, 32)})), connect.CodeNotFound)
	requireCode(t, "reader ahead", getError(service.ReadLog(c.ctx, &pb.ReadLogRequest{KnownLogSize: 2})), connect.CodeUnavailable)
	if status := require.Value(c.client.GetStatus(c.ctx, 0)); status.GetLogSize() != 1 || status.GetPendingProposals() != 0 {
		t.Errorf("status is %v, expected one entry and nothing pending", status)
	}
}

func TestOversizedBodyIsRefusedBeforeItArrives(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	body, _ := io.Pipe() // Nothing is ever written.
	request := require.Value(http.NewRequestWithContext(c.ctx, http.MethodPost, "https://"+c.endpoints[0]+declogv1connect.DecisionServiceSubmitProcedure, body))
	request.ContentLength = 1 << 30
	request.Header.Set("Content-Type", "application/json")
	response, err := newHTTPClient(t, newTLSConfig("proposer"), true).Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	if text := require.Value(io.ReadAll(response.Body)); response.StatusCode != http.StatusBadRequest || !bytes.Contains(text, []byte("exceeds the limit")) {
		t.Fatalf("response is %s: %s", response.Status, text)
	}
}

func TestPendingProposalIsDecidedWithoutItsClient(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.setJudgeLatency(t, 3000)
	service := connectAs(t, genesistest.ClientName, c.endpoints[0])
	detached := require.Value(service.Submit(c.ctx, require.Value(c.client.SignRequest(c.newRequest(0, workload.Valid), true))))
	request := selectProposal(detached.GetProposalId())
	if response := require.Value(service.GetDecision(c.ctx, request)); response.GetState() != pb.ProposalState_PROPOSAL_STATE_STORED || response.GetCertificate() != nil {
		t.Errorf("response is %v, expected the state STORED", response)
	}

	var group errgroup.Group
	group.Go(func() error { return getError(c.client.Submit(c.ctx, c.newRequest(1, workload.Valid))) })
	request.WaitMs = 30_000
	if response := require.Value(connectAs(t, "reader", c.endpoints[1]).GetDecision(c.ctx, request)); response.GetCertificate() == nil {
		t.Errorf("response is %v, expected a certificate", response)
	}
	page := require.Value(service.ReadLog(c.ctx, &pb.ReadLogRequest{FirstIndex: 1, KnownLogSize: 1, WaitMs: 30_000}))
	if err := group.Wait(); err != nil || len(page.GetRange().GetEntries()) != 1 {
		t.Errorf("error is %v and the page is %v, expected the second entry", err, page)
	}
}

func TestValidatorBehindTheReaderClaimsNoAbsence(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	decision := require.Value(c.client.Submit(c.ctx, c.newRequest(0, workload.Valid)))
	service := connectAs(t, "reader", c.endpoints[0])
	for _, test := range []struct {
		index, knownLogSize uint64
		expected            connect.Code // 0 for a certificate
	}{
		{decision.Index, 1, 0},
		{decision.Index, 2, 0},
		{1, 1, connect.CodeNotFound},
		{1, 2, connect.CodeUnavailable},
	} {
		request := &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_Index{Index: test.index}, KnownLogSize: test.knownLogSize}
		if test.expected == 0 {
			request.WaitMs = 30_000
		}
		if _, err := service.GetDecision(c.ctx, request); (err == nil) != (test.expected == 0) || err != nil && connect.CodeOf(err) != test.expected {
			t.Errorf("request %v returned %v, expected code %v", request, err, test.expected)
		}
	}
}

func TestOverloadIsRetryable(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, newFixture(true, func(source *pb.Genesis) {
		source.Configuration.Parameters.JudgeTimeoutMs, source.Configuration.Parameters.DecisionDeadlineMs = 90_000, 120_000
	}), 4, 0)
	c.setJudgeLatency(t, 60_000) // No proposal is decided before c.ctx expires.
	service := connectAs(t, genesistest.ClientName, c.endpoints[0])
	const clientShare = (4*maxPendingPerIngress + 4) / 5
	for index := range uint64(clientShare) {
		require.Value(service.Submit(c.ctx, require.Value(c.client.SignRequest(c.newRequest(index, workload.Valid), true))))
	}
	excess := require.Value(c.client.SignRequest(c.newRequest(maxPendingPerIngress, workload.Valid), true))
	requireCode(t, "excess proposal", getError(service.Submit(c.ctx, excess)), connect.CodeResourceExhausted)
	if _, err := connectAs(t, genesistest.ClientName, c.endpoints[1]).Submit(c.ctx, excess); err != nil {
		t.Errorf("retry at another validator: %v", err)
	}
}

// Concurrent proposals share ballots, which then refer to attempts in several blocks.
func TestConcurrentProposalsHaveFullCertificates(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	const proposalCount = 48
	var group errgroup.Group
	group.SetLimit(12)
	for index := range uint64(proposalCount) {
		group.Go(func() error {
			request := c.newRequest(index, workload.Kind(index%4))
			decision, err := c.client.Submit(c.ctx, request)
			if err != nil {
				return err
			}
			full, err := c.client.GetFullCertificate(c.ctx, decision)
			if err == nil && (!full.IsFull || signing.HashManifest(full.Certificate.GetEvidence().GetManifest()) != request.Bundle.GetDigest()) {
				t.Errorf("certificate of entry %d lacks the submitted evidence", full.Index)
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	var entryCount int
	for decision, err := range c.client.ReadLog(c.ctx, 0) {
		require.Value(decision, err)
		entryCount++
	}
	if failures := c.client.GetCounters().VerificationFailures; entryCount != proposalCount || failures != 0 {
		t.Errorf("read %d entries with %d verification failures, expected %d and 0", entryCount, failures, proposalCount)
	}
}

func requireUnavailable(t *testing.T, ctx context.Context, service declogv1connect.DecisionServiceClient) {
	t.Helper()
	requireCode(t, "Submit", getError(service.Submit(ctx, &pb.SubmitRequest{})), connect.CodeUnavailable)
	requireCode(t, "GetDecision by index", getError(service.GetDecision(ctx, selectIndex(0))), connect.CodeUnavailable)
	requireCode(t, "GetDecision by ID", getError(service.GetDecision(ctx, selectProposal(make([]byte, 32)))), connect.CodeUnavailable)
	requireCode(t, "ReadLog", getError(service.ReadLog(ctx, &pb.ReadLogRequest{})), connect.CodeUnavailable)
	requireCode(t, "GetEvidence", getError(service.GetEvidence(ctx, &pb.GetEvidenceRequest{})), connect.CodeUnavailable)
	requireCode(t, "JudgeCase", getError(service.JudgeCase(ctx, &pb.JudgeCaseRequest{})), connect.CodeUnavailable)
	if status, err := service.GetStatus(ctx, &pb.GetStatusRequest{}); err != nil || status.GetReady() || status.GetValidator() != "validator-0" {
		t.Errorf("status is %v with error %v, expected validator-0 and not ready", status, err)
	}
}

func TestRecoveringValidatorAnswersNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	requireUnavailable(t, c.ctx, connectWithoutRetries(t, genesistest.ClientName, c.endpoints[0]))
}

func TestProductionValidatorWithoutStorage(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	fixture, listener := newFixture(false), require.Value(net.Listen("tcp", "127.0.0.1:0"))
	var sentBytes atomic.Uint64
	server := api.NewFrontend(api.NewServer(api.Config{
		Log: fixture.Log, Name: "validator-0", Key: fixture.ValidatorKeys[0], Logger: slog.New(slog.DiscardHandler),
		GetBackend: func() *api.Backend { return nil },
		GetUsage:   func() *pb.ResourceUsage { return &pb.ResourceUsage{} },
		SetFaults:  func(*pb.Faults) error { t.Error("SetFaults was called outside a simulation"); return nil },
	}), &sentBytes)
	served := make(chan error)
	go func() { served <- server.Serve(listener) }()

	service := connectWithoutRetries(t, genesistest.ClientName, listener.Addr().String())
	requireUnavailable(t, t.Context(), service)
	requireCode(t, "SetFaults", getError(service.SetFaults(t.Context(), &pb.SetFaultsRequest{})), connect.CodePermissionDenied)
	if shutdownErr, serveErr := server.Shutdown(t.Context()), <-served; shutdownErr != nil || serveErr != nil || sentBytes.Load() == 0 {
		t.Errorf("Shutdown returned %v and Serve %v after %d sent bytes", shutdownErr, serveErr, sentBytes.Load())
	}
}
