package api_test

import (
	"bytes"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

func TestRedactedItemAndRationalesAreWithheldInBothTiers(t *testing.T) {
	t.Parallel()
	c := startClusterWith(t, newFixture(true, shrinkArchive), 4, tinyHotBytes)
	request, unrelatedRequest := c.newRequest(0, workload.Harmful), c.newRequest(1, workload.Harmful)
	leaked, unrelated := require.Value(c.client.Submit(c.ctx, request)), require.Value(c.client.Submit(c.ctx, unrelatedRequest))
	request.IdempotencyKey = "same evidence"
	repeated := require.Value(c.client.Submit(c.ctx, request))
	references := map[*verify.Decision]client.RationaleReference{}
	for _, decision := range []*verify.Decision{leaked, repeated, unrelated} {
		references[decision] = require.Value(c.client.ListRationales(c.ctx, decision))[0]
	}
	items := request.Bundle.Manifest.GetItems()
	position := slices.IndexFunc(request.Bundle.Contents, func(content []byte) bool {
		return !slices.ContainsFunc(unrelatedRequest.Bundle.Contents, func(other []byte) bool { return bytes.Equal(content, other) })
	})
	redactedName, keptName := items[position].GetName(), items[(position+1)%len(items)].GetName()
	action := require.Value(governance.State{Log: c.Log}.DraftRedaction("leak", leaked.Index, request.Bundle.Manifest, redactedName)).GetAction()
	redaction := require.Value(c.client.SubmitAction(c.ctx, c.SignAction(action, "operator-0", "operator-1")))

	checkReads := func(codeWithoutIndex connect.Code) {
		for _, decision := range []*verify.Decision{leaked, repeated} {
			for _, endpoint := range c.endpoints {
				service := connectAs(t, "reader", endpoint)
				require.Value(service.GetDecision(c.ctx, &pb.GetDecisionRequest{Selector: selectIndex(redaction.Index).GetSelector(), WaitMs: 30_000}))
				for description, err := range map[string]error{
					"bundle":           getError(service.GetEvidence(c.ctx, &pb.GetEvidenceRequest{Index: decision.Index})),
					"item":             getError(service.GetEvidence(c.ctx, &pb.GetEvidenceRequest{Index: decision.Index, ItemName: redactedName})),
					"full certificate": getError(service.GetDecision(c.ctx, &pb.GetDecisionRequest{Selector: selectIndex(decision.Index).GetSelector(), Full: true})),
				} {
					requireCode(t, description, err, connect.CodeFailedPrecondition)
				}
			}
			reference := references[decision]
			voter := connectAs(t, "reader", c.endpoints[reference.Validator])
			requireCode(t, "rationale without an index", getError(voter.GetRationale(c.ctx, &pb.GetRationaleRequest{Digest: reference.Digest[:]})), codeWithoutIndex)
			requireCode(t, "rationale with another index",
				getError(voter.GetRationale(c.ctx, &pb.GetRationaleRequest{Digest: reference.Digest[:], Index: &unrelated.Index})), connect.CodeNotFound)
			require.ErrorIs(t, getError(c.client.GetRationale(c.ctx, reference)), client.ErrRedacted)
			require.ErrorIs(t, getError(c.client.GetItem(c.ctx, decision, redactedName)), client.ErrRedacted)
			require.ErrorIs(t, getError(c.client.GetFullCertificate(c.ctx, require.Value(c.client.GetByIndex(c.ctx, decision.Index)))), client.ErrRedacted)
			require.NoError(t, getError(c.client.GetItem(c.ctx, decision, keptName)))
		}
		require.NoError(t, getError(c.client.GetRationale(c.ctx, references[unrelated])))
	}
	checkReads(connect.CodeInvalidArgument)
	c.submitUntilEvicted(t, redaction)
	checkReads(connect.CodeNotFound)
}
