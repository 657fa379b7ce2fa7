package api_test

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

func addPayTeam(source *pb.Genesis) {
	reviewer := &pb.Reviewer{Name: "ann", PublicKey: genesistest.DeriveKey("ann").GetPublicKey()}
	source.Configuration.ReviewerTeams = []*pb.ReviewerTeam{{Name: "pay", Threshold: 1, Resources: []string{"pay/*"}, Reviewers: []*pb.Reviewer{reviewer}}}
}

func (c *testCluster) escalateResource(resource string) *verify.Decision {
	request := c.newRequest(0, workload.Valid)
	request.IdempotencyKey, request.Change = client.BuildTimedKey(time.Now(), resource), &pb.Change{Action: "dns.update", Resource: resource, Content: "{}"}
	return require.Value(c.client.Submit(c.ctx, request))
}

func TestReviewerReadsOnlyWithinItsScope(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, newFixture(true, addPayTeam), 4, 0)
	own, foreign := c.escalateResource("pay/a"), c.escalateResource("payroll/a")
	service := connectAs(t, "ann", c.endpoints[0])
	require.Value(service.GetEvidence(c.ctx, &pb.GetEvidenceRequest{Index: own.Index}))
	groups := require.Value(service.ListEscalations(c.ctx, &pb.ListEscalationsRequest{})).GetGroups()
	if len(groups) != 1 || fmt.Sprint(groups[0].GetIndexes()) != fmt.Sprint([]uint64{own.Index}) {
		t.Errorf("the list is %v, expected only entry %d", groups, own.Index)
	}
	byID := &pb.GetDecisionRequest_ProposalId{ProposalId: foreign.ProposalID[:]}
	for name, err := range map[string]error{
		"evidence":         getError(service.GetEvidence(c.ctx, &pb.GetEvidenceRequest{Index: foreign.Index})),
		"by index":         getError(service.GetDecision(c.ctx, &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_Index{Index: foreign.Index}})),
		"by ID":            getError(service.GetDecision(c.ctx, &pb.GetDecisionRequest{Selector: byID})),
		"before_submit":    getError(service.GetDecision(c.ctx, &pb.GetDecisionRequest{Selector: byID, BeforeSubmit: true})),
		"full certificate": getError(service.GetDecision(c.ctx, &pb.GetDecisionRequest{Selector: &pb.GetDecisionRequest_Index{Index: own.Index}, Full: true})),
		"batch":            getError(service.GetEvidenceBatch(c.ctx, &pb.GetEvidenceBatchRequest{})),
		"ballots":          getError(service.ReadBallots(c.ctx, &pb.ReadBallotsRequest{})),
		"log":              getError(service.ReadLog(c.ctx, &pb.ReadLogRequest{})),
		"search":           getError(service.Search(c.ctx, &pb.SearchRequest{})),
		"claim":            getError(service.SubmitClaim(c.ctx, &pb.SubmitClaimRequest{})),
	} {
		if connect.CodeOf(err) != connect.CodePermissionDenied {
			t.Errorf("%s: error is %v, expected permission_denied", name, err)
		}
	}
}
