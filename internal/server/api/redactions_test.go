package api_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

func TestRedactedItemAndRationalesAreWithheldInBothTiers(t *testing.T) {
	t.Parallel()
	// One change is submitted three times, and on a busy machine an expired signature counts as a further attempt.
	allowAttempts := func(source *pb.Genesis) { source.Configuration.Parameters.MaxAttemptsPerChange = 100 }
	c := startClusterWith(t, newFixture(true, shrinkArchive, allowAttempts), 4, tinyHotBytes)
	request, unrelatedRequest := c.newRequest(0, workload.Harmful), c.newRequest(1, workload.Harmful)
	leaked, unrelated := require.Value(c.client.Submit(c.ctx, request)), require.Value(c.client.Submit(c.ctx, unrelatedRequest))
	request.IdempotencyKey = "same evidence"
	repeated := require.Value(c.client.Submit(c.ctx, request))
	renamedRequest := request
	renamedRequest.IdempotencyKey, renamedRequest.Bundle = "other manifest", &bundle.Bundle{Manifest: proto.CloneOf(request.Bundle.Manifest), Contents: request.Bundle.Contents}
	renamedRequest.Bundle.Manifest.Items[len(request.Bundle.Contents)-1].Name += "2"
	renamedRequest.Bundle.Manifest.Items[len(request.Bundle.Contents)-1].Attestation = nil
	renamed := require.Value(c.client.Submit(c.ctx, renamedRequest))
	references := map[*verify.Decision]client.RationaleReference{}
	for _, decision := range []*verify.Decision{leaked, repeated, renamed, unrelated} {
		references[decision] = require.Value(c.client.ListRationales(c.ctx, decision))[0]
	}
	items := request.Bundle.Manifest.GetItems()
	position := slices.IndexFunc(request.Bundle.Contents, func(content []byte) bool {
		return !slices.ContainsFunc(unrelatedRequest.Bundle.Contents, func(other []byte) bool { return bytes.Equal(content, other) })
	})
	redactedName, keptName := items[position].GetName(), items[(position+1)%len(items)].GetName()
	itemDigests := require.Value(governance.SelectItemDigests(request.Bundle.Manifest, redactedName))
	searched := audit.LogRange{Count: renamed.Index + 1, Timeout: time.Minute}
	if found := require.Value(searched.FindEntriesToRedact(c.ctx, c.client, audit.LogRange.ReadEntries, itemDigests, func(uint64) {})); len(found) != 3 {
		t.Fatalf("the search found %d entries with the item, expected 3", len(found))
	}
	action := require.Value(governance.State{Log: c.Log}.DraftRedaction("leak", itemDigests, leaked.Entry)).GetAction()
	mislabelled := proto.CloneOf(action)
	mislabelled.GetRedaction().GetBundles()[0].ShardRoot = unrelated.Entry.GetDecision().GetEncoding().GetShardRoot()
	require.ErrorIs(t, getError(c.client.SubmitAction(c.ctx, c.SignAction(mislabelled, "operator-0", "operator-1"))), client.ErrInvalid)
	redaction := require.Value(c.client.SubmitAction(c.ctx, c.SignAction(action, "operator-0", "operator-1")))

	checkReads := func(codeWithoutIndex connect.Code) {
		for _, decision := range []*verify.Decision{leaked, repeated, renamed} {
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
		}
		require.ErrorIs(t, getError(c.client.GetItem(c.ctx, leaked, keptName)), client.ErrRedacted)
		require.NoError(t, getError(c.client.GetItem(c.ctx, renamed, keptName)))
		require.NoError(t, getError(c.client.GetBundle(c.ctx, unrelated)))
		c.checkBatchesWithhold(t, leaked, unrelated, repeated, renamed)
		if found := require.Value(searched.FindEntriesToRedact(c.ctx, c.client, audit.LogRange.ReadEntries, itemDigests, func(uint64) {})); len(found) != 2 {
			t.Fatalf("the search found %d entries that the redaction does not list, expected 2", len(found))
		}
		require.NoError(t, getError(c.client.GetRationale(c.ctx, references[unrelated])))
	}
	checkReads(connect.CodeInvalidArgument) // It also waits until every validator has executed the redaction.
	request.IdempotencyKey = "after the redaction"
	require.ErrorIs(t, getError(c.client.Submit(c.ctx, request)), client.ErrInvalid)
	c.submitUntilEvicted(t, redaction)
	checkReads(connect.CodeNotFound)
}
