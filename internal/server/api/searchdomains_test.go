package api_test

import (
	"net/http"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/verify"
)

func TestSearchByDomainFindsAChangeThatItsMatchExcludes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.waitForEntryEverywhere(t, c.applyOperations(newRegistration("added", "added", pb.Role_ROLE_READER)).Index) // Receipts now have excerpts.
	request := c.newRequest(0, workload.Uncalibrated)
	require.Value(c.client.Submit(c.ctx, request))
	request.Change = &pb.Change{Action: "access.grant", Resource: "role/a", Content: `{"actions":["sts:AssumeRole"],"duration_hours":1,"principal":"b","reason":"","resources":["role/a"]}`}
	grant := require.Value(c.client.Submit(c.ctx, request))
	draft := require.Value(require.Value(c.client.GetGovernance(c.ctx)).DraftResolutions("test", []*verify.Decision{grant}, false))
	draft.Signed.Signatures = c.SignAction(draft.Signed.GetAction(), "operator-0", "operator-1").GetSignatures()
	denial := require.Value(c.client.SubmitAction(c.ctx, draft.Signed))
	for query, expected := range map[*pb.SearchQuery][]uint64{
		{Domain: "access", IncludesUnmatched: true}: {grant.Index, denial.Index}, {Domain: "firewall", IncludesUnmatched: true}: nil, {Domain: "access"}: nil,
	} {
		var indexes []uint64
		for decision, err := range c.client.Search(c.ctx, query, 0) {
			indexes = append(indexes, require.Value(decision, err).Index)
		}
		if !slices.Equal(indexes, expected) {
			t.Errorf("query {%v} found %v, expected %v", query, indexes, expected)
		}
	}
}

func TestLiarHidesNoResultOfASearchByDomain(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, newFixture(true, func(source *pb.Genesis) { source.Configuration.ByzantineCount = 1 }), 4, 0)
	c.waitForEntryEverywhere(t, c.applyOperations(newRegistration("added", "added", pb.Role_ROLE_READER)).Index) // Receipts now have excerpts.
	request := c.newRequest(0, workload.Uncalibrated)
	request.Change = &pb.Change{Action: "access.grant", Resource: "role/a", Content: `{"actions":["sts:AssumeRole"],"duration_hours":1,"principal":"b","reason":"","resources":["role/a"]}`}
	grant := require.Value(c.client.Submit(c.ctx, request))
	draft := require.Value(require.Value(c.client.GetGovernance(c.ctx)).DraftResolutions("test", []*verify.Decision{grant}, false))
	draft.Signed.Signatures = c.SignAction(draft.Signed.GetAction(), "operator-0", "operator-1").GetSignatures()
	denial := require.Value(c.client.SubmitAction(c.ctx, draft.Signed))

	removeRoutes := func(certificates ...*pb.Certificate) {
		for _, certificate := range certificates {
			if excerpt := certificate.GetConfiguration(); excerpt != nil && certificate.GetEntry().GetDecision() != nil {
				excerpt.Route, excerpt.RouteProof, excerpt.Policies = nil, nil, nil
			}
		}
	}
	honest, handlers := connectAs(t, genesistest.ClientName, c.endpoints[0]), http.NewServeMux()
	relayProcedure(handlers, declogv1connect.DecisionServiceProveConsistencyProcedure, honest.ProveConsistency, func(*pb.ProveConsistencyResponse) {})
	relayProcedure(handlers, declogv1connect.DecisionServiceSearchProcedure, honest.Search, func(r *pb.SearchResponse) { removeRoutes(r.GetCertificates()...) })
	relayProcedure(handlers, declogv1connect.DecisionServiceGetDecisionProcedure, honest.GetDecision, func(r *pb.GetDecisionResponse) { removeRoutes(r.GetCertificate()) })
	liar := c.startRelay(t, handlers)
	for range 16 { // Each client orders the answers at random.
		var indexes []uint64
		misled := c.newClient(t, genesistest.ClientName, liar, c.endpoints[1])
		for decision, err := range misled.Search(c.ctx, &pb.SearchQuery{Domain: "access", IncludesUnmatched: true}, 0) {
			indexes = append(indexes, require.Value(decision, err).Index)
		}
		if expected := []uint64{grant.Index, denial.Index}; !slices.Equal(indexes, expected) {
			t.Fatalf("the search found %v, expected %v", indexes, expected)
		}
	}
}
