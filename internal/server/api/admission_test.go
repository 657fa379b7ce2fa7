package api_test

import (
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/signing"
)

// stallUploads opens uploads that send no body, until the first validator refuses one. It returns the number of the others.
func (c *testCluster) stallUploads(t *testing.T, clientName, procedure string, bodyBytes int64) int {
	httpClient := newHTTPClient(t, newTLSConfig(clientName), true)
	for admittedCount := 0; ; admittedCount++ {
		body, writer := io.Pipe()
		t.Cleanup(func() { writer.Close() })
		isAdmitted := make(chan bool, 2)
		ctx := httptrace.WithClientTrace(c.ctx, &httptrace.ClientTrace{Got100Continue: func() { isAdmitted <- true }})
		request := require.Value(http.NewRequestWithContext(ctx, http.MethodPost, "https://"+c.endpoints[0]+procedure, body))
		request.ContentLength, request.Header = bodyBytes, http.Header{"Content-Type": {"application/proto"}, "Expect": {"100-continue"}}
		go func() {
			if response, err := httpClient.Do(request); err == nil {
				defer response.Body.Close()
			}
			isAdmitted <- false
		}()
		if !<-isAdmitted {
			return admittedCount
		}
	}
}

func TestStalledUploadsLockNoClientOut(t *testing.T) {
	t.Parallel()
	stallers := []string{"first", "second", "third"}
	cluster := startClusterWith(t, newFixture(true, func(source *pb.Genesis) {
		for _, name := range stallers {
			source.Configuration.Clients = append(source.Configuration.Clients,
				&pb.Client{Name: name, PublicKey: genesistest.DeriveKey(name).GetPublicKey(), Roles: []pb.Role{pb.Role_ROLE_PROPOSER}})
		}
	}), 4, 0)
	for _, name := range stallers {
		cluster.stallUploads(t, name, declogv1connect.DecisionServiceSubmitProcedure, 2<<20)
	}
	service := connectAs(t, genesistest.ClientName, cluster.endpoints[0])
	request := require.Value(cluster.client.SignRequest(cluster.newRequest(0, workload.Valid), false))
	proposalID := signing.HashProposal(request.GetSignedProposal().GetProposal())
	lookup := selectProposal(proposalID[:])
	lookup.BeforeSubmit = true
	if before, err := service.GetDecision(cluster.ctx, lookup); err != nil || before.GetState() != pb.ProposalState_PROPOSAL_STATE_UNSPECIFIED || before.GetRetryAfterMs() != 0 {
		t.Fatalf("the lookup of a new proposal gives {%v} and the error %v, expected no state and no delay", before, err)
	}
	require.NoError(t, getError(service.Submit(cluster.ctx, request)))
	if after := require.Value(service.GetDecision(cluster.ctx, lookup)); after.GetCertificate() == nil {
		t.Errorf("the lookup of a decided proposal gives {%v}, expected its receipt", after)
	}
}

func TestActionIsChargedForItsDecodedSizeBeforeItIsRead(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 4)
	largeCount := cluster.stallUploads(t, "operator", declogv1connect.DecisionServiceSubmitActionProcedure, 256<<10)
	smallCount := cluster.stallUploads(t, genesistest.ClientName, declogv1connect.DecisionServiceSubmitActionProcedure, 8<<10)
	if largeCount != 1 || smallCount < 16 {
		t.Errorf("%d large and %d small actions are admitted at once, expected 1 and at least 16", largeCount, smallCount)
	}
}

func TestActionOfAnySizeAndProtocolIsReadBesideAnotherRequestOfItsClient(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 4)
	body, writer := io.Pipe()
	defer writer.Close()
	isAdmitted := make(chan bool)
	ctx := httptrace.WithClientTrace(cluster.ctx, &httptrace.ClientTrace{Got100Continue: func() { close(isAdmitted) }})
	request := require.Value(http.NewRequestWithContext(ctx, http.MethodPost, "https://"+cluster.endpoints[0]+declogv1connect.DecisionServiceGetStatusProcedure, body))
	request.ContentLength, request.Header = 1000, http.Header{"Content-Type": {"application/proto"}, "Expect": {"100-continue"}}
	httpClient := newHTTPClient(t, newTLSConfig("operator"), true)
	go func() {
		if response, err := httpClient.Do(request); err == nil {
			defer response.Body.Close()
		}
	}()
	<-isAdmitted
	for _, options := range [][]connect.ClientOption{nil, {connect.WithGRPC()}} {
		for _, reasonBytes := range []int{10, 300 << 10} {
			malformed := &pb.SubmitActionRequest{SignedAction: &pb.SignedAction{Action: &pb.Action{Reason: strings.Repeat("a", reasonBytes)}}}
			requireCode(t, "malformed action", getError(connectAs(t, "operator", cluster.endpoints[0], options...).SubmitAction(cluster.ctx, malformed)), connect.CodeInvalidArgument)
		}
	}
}
