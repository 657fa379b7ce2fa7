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
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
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

func TestLongScansDoNotBlockOtherProposals(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	var stream bytes.Buffer
	writer := gzip.NewWriter(&stream)
	require.Value(writer.Write(bytes.Repeat([]byte("token"), 1<<20))) // Each keyword starts a search of 8 KiB.
	require.NoError(t, writer.Close())
	message := require.Value(c.client.SignRequest(addNoteItem(c.newRequest(0, workload.Valid), strings.Repeat(stream.String(), 40)), false))

	floodContext, cancelFlood := context.WithCancel(c.ctx)
	var calls, acknowledgements sync.WaitGroup
	defer calls.Wait()
	defer cancelFlood()
	service := connectAs(t, genesistest.ClientName, c.endpoints[0])
	for range min(runtime.GOMAXPROCS(0), 8) {
		acknowledgements.Add(1)
		calls.Go(func() {
			acknowledge := sync.OnceFunc(acknowledgements.Done)
			defer acknowledge()
			if _, err := service.Submit(rpc.RequestAcknowledgement(floodContext, acknowledge), message); floodContext.Err() == nil {
				t.Errorf("a long scan ended with %v before the other proposals", err)
			}
		})
	}
	acknowledgements.Wait()
	require.Value(service.Submit(c.ctx, require.Value(c.client.SignRequest(c.newRequest(1, workload.Valid), false))))
	proposer := require.Value(client.New(c.Log, "proposer", genesistest.DeriveKey("proposer"), c.endpoints))
	defer proposer.Close()
	largeRequest := addNoteItem(c.newRequest(2, workload.Valid), strings.Repeat("another line\n", 50_000))
	require.Value(connectAs(t, "proposer", c.endpoints[0]).Submit(c.ctx, require.Value(proposer.SignRequest(largeRequest, false))))
}
