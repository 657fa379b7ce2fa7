package api_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/secrets"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/signing"
)

const examplePassword = "DB_PASSWORD=example-value"

func addNoteItem(request client.Request, content string) client.Request {
	request.Bundle = require.Value(bundle.New(append(request.Bundle.ListItems(), bundle.Item{Name: "note.txt", Kind: "note", Content: []byte(content)})))
	return request
}

func TestValidatorRefusesSecrets(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	service := connectAs(t, genesistest.ClientName, c.endpoints[0])
	requireRefusal := func(expected string, err error) {
		t.Helper()
		if connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), expected+" holds a credential") || strings.Contains(err.Error(), "example-value") {
			t.Errorf("error is %v, expected a refusal of %s without the value", err, expected)
		}
	}
	for _, lineCount := range []int{0, 50_000} {
		request := addNoteItem(c.newRequest(0, workload.Valid), strings.Repeat("an ordinary line\n", lineCount)+examplePassword)
		requireRefusal(fmt.Sprintf(`"note.txt": line %d`, lineCount+1), getError(service.Submit(c.ctx, require.Value(c.client.SignRequest(request, false)))))
	}

	claim := &pb.Claim{Kind: pb.ClaimKind_CLAIM_KIND_EXEMPT, Client: genesistest.ClientName, ClaimId: "run", Note: examplePassword, Nonce: make([]byte, genesis.ClaimNonceLength)}
	signedClaim := signing.SignClaim(c.Log.ID, c.ClientKey, claim, time.Now().UnixMilli()+c.Log.Parameters.GetMaxProposalLifetimeMs()/2)
	requireRefusal("the note: line 1", getError(service.SubmitClaim(c.ctx, &pb.SubmitClaimRequest{SignedClaim: signedClaim})))

	request := c.newRequest(1, workload.Valid)
	require.Value(service.Submit(c.ctx, require.Value(c.client.SignRequest(request, false)))) // This validator must have the entry before its label.
	decision := require.Value(c.client.Submit(c.ctx, request))
	label := require.Value(governance.State{Log: c.Log}.DraftLabel(examplePassword, decision, true))
	label.Signatures = c.SignAction(label.GetAction(), "operator-0").GetSignatures()
	requireRefusal("the reason: line 1", getError(service.SubmitAction(c.ctx, &pb.SubmitActionRequest{SignedAction: label})))
	if decision.Index != 0 {
		t.Errorf("the log has %d entries before the first valid proposal, expected 0", decision.Index)
	}
}

// buildSlowContent returns a few hundred kilobytes whose complete scan would take minutes.
func buildSlowContent(t *testing.T) string {
	var stream bytes.Buffer
	writer := gzip.NewWriter(&stream)
	require.Value(writer.Write(bytes.Repeat([]byte("token"), 1<<20))) // Each keyword starts a search of 8 KiB.
	require.NoError(t, writer.Close())
	return strings.Repeat(stream.String(), 40)
}

func TestCostlyScansAreRefusedAndDoNotBlockOtherProposals(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	message := require.Value(c.client.SignRequest(addNoteItem(c.newRequest(0, workload.Valid), buildSlowContent(t)), false))

	floodContext, cancelFlood := context.WithCancel(c.ctx)
	var calls, acknowledgements sync.WaitGroup
	defer calls.Wait()
	defer cancelFlood()
	service := connectAs(t, genesistest.ClientName, c.endpoints[0])
	for range min(runtime.GOMAXPROCS(0), 8) {
		acknowledgements.Add(1)
		calls.Go(func() { submitUntilCanceled(floodContext, t, service, message, acknowledgements.Done) })
	}
	acknowledgements.Wait()
	require.Value(service.Submit(c.ctx, require.Value(c.client.SignRequest(c.newRequest(1, workload.Valid), false))))
	proposer := require.Value(client.New(c.Log, "proposer", genesistest.DeriveKey("proposer"), c.endpoints))
	defer proposer.Close()
	largeRequest := addNoteItem(c.newRequest(2, workload.Valid), strings.Repeat("another line\n", 50_000))
	require.Value(connectAs(t, "proposer", c.endpoints[0]).Submit(c.ctx, require.Value(proposer.SignRequest(largeRequest, false))))
	calls.Wait()
}

func TestLongScansOfTwoClientsLeaveUnstoredBytesToOthers(t *testing.T) {
	t.Parallel()
	const largeBundleBytes = 16 << 20 // Two of them fill the limit on unstored bytes.
	uploaderNames := []string{"first", "second"}
	c := startClusterWith(t, genesistest.New(4, signing.Ed25519Verifier{}, func(source *pb.Genesis) {
		source.Simulation, source.Configuration.Parameters.MaxBundleBytes = true, largeBundleBytes
		for _, name := range uploaderNames {
			source.Configuration.Clients = append(source.Configuration.Clients,
				&pb.Client{Name: name, PublicKey: genesistest.DeriveKey(name).GetPublicKey(), Roles: []pb.Role{pb.Role_ROLE_PROPOSER}})
		}
	}), 4, 0)
	content := buildSlowContent(t)
	request := addNoteItem(c.newRequest(0, workload.Valid), content+strings.Repeat(" ", largeBundleBytes-len(content)-300_000))
	uploadContext, cancelUploads := context.WithCancel(c.ctx)
	var calls, acknowledgements sync.WaitGroup
	defer calls.Wait()
	defer cancelUploads()
	for _, name := range uploaderNames {
		uploader := require.Value(client.New(c.Log, name, genesistest.DeriveKey(name), c.endpoints))
		defer uploader.Close()
		service, message := connectAs(t, name, c.endpoints[0]), require.Value(uploader.SignRequest(request, false))
		acknowledgements.Add(1)
		calls.Go(func() { submitUntilCanceled(uploadContext, t, service, message, acknowledgements.Done) })
	}
	acknowledgements.Wait()
	otherRequest := addNoteItem(c.newRequest(1, workload.Valid), strings.Repeat("a further line\n", 50_000))
	require.Value(connectAs(t, genesistest.ClientName, c.endpoints[0]).Submit(c.ctx, require.Value(c.client.SignRequest(otherRequest, false))))
}

func submitUntilCanceled(ctx context.Context, t *testing.T, service declogv1connect.DecisionServiceClient, message *pb.SubmitRequest, onAcknowledged func()) {
	acknowledge := sync.OnceFunc(onAcknowledged)
	defer acknowledge()
	if _, err := service.Submit(rpc.RequestProgress(ctx, func(rpc.Progress) { acknowledge() }), message); ctx.Err() == nil && !strings.Contains(fmt.Sprint(err), "cannot be scanned") {
		t.Errorf("a long scan ended with %v, expected a refusal of its cost", err)
	}
}

func TestValidatorRepeatsOnlyAScanUnderOtherRules(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	service := connectAs(t, genesistest.ClientName, c.endpoints[0])
	for index, lineCount := range []int{0, 50_000} {
		request := addNoteItem(c.newRequest(uint64(index), workload.Valid), strings.Repeat("an ordinary line\n", lineCount)+examplePassword)
		message := require.Value(c.client.SignRequest(request, false))
		if message.GetScannedRulesId() != "" {
			t.Errorf("SignRequest reports a scan under %q, although it has run none", message.GetScannedRulesId())
		}
		message.ScannedRulesId = "other"
		requireCode(t, "other rules", getError(service.Submit(c.ctx, message)), connect.CodeInvalidArgument)
		message.ScannedRulesId = secrets.RulesID
		require.Value(service.Submit(c.ctx, message))
	}
}
