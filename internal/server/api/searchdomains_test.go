package api_test

import (
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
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
