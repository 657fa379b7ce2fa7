package api_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/server/node"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestRedactableContentNeedsTheEvidenceLease(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	decision := require.Value(c.client.Submit(c.ctx, c.newRequest(0, workload.Harmful)))
	c.waitForEntryEverywhere(t, decision.Index)
	reference := require.Value(c.client.ListRationales(c.ctx, decision))[0]
	author := uint32(reference.Validator)
	service := connectAs(t, "reader", c.endpoints[author])
	reads := map[string]func() error{
		"evidence": func() error {
			return getError(service.GetEvidence(c.ctx, &pb.GetEvidenceRequest{Index: decision.Index}))
		},
		"full certificate": func() error {
			return getError(service.GetDecision(c.ctx, &pb.GetDecisionRequest{Selector: selectIndex(decision.Index).GetSelector(), Full: true}))
		},
		"rationale": func() error {
			return getError(service.GetRationale(c.ctx, &pb.GetRationaleRequest{Digest: reference.Digest[:], Index: &decision.Index}))
		},
	}
	partner, others := (author+1)%4, []uint32{(author + 2) % 4, (author + 3) % 4}
	blockPeers := func(validator uint32, peers ...uint32) {
		require.NoError(t, c.client.SetFaults(c.ctx, int(validator), &pb.Faults{BlockedPeers: peers}))
	}

	requireAllServed := func() {
		for description, read := range reads {
			for err := read(); err != nil; err = read() { // A validator that returns from a partition first catches up.
				require.NoError(t, c.ctx.Err())
				requireCode(t, description, err, connect.CodeUnavailable)
				time.Sleep(50 * time.Millisecond)
			}
		}
	}
	requireAllServed()

	// If partner lies, it forms a quorum with the others, which can redact the evidence.
	blockPeers(author, others...)
	blockPeers(partner, others...)
	time.Sleep(governance.EvidenceLease)
	for description, read := range reads {
		err := read()
		requireCode(t, description, err, connect.CodeUnavailable)
		require.ErrorContains(t, err, "redactions and revocations may be outdated by over 5s")
	}
	require.Value(service.GetDecision(c.ctx, selectIndex(decision.Index)))
	require.Value(service.ReadLog(c.ctx, &pb.ReadLogRequest{}))

	blockPeers(author)
	blockPeers(partner)
	requireAllServed()
}

func TestValidatorThatIsCutOffServesNoRevokedClient(t *testing.T) {
	t.Parallel()
	const leaseSeconds = 2
	c := startClusterWith(t, newFixture(true), 4, 0, func(config *node.Config) { config.EntryLeaseSeconds = leaseSeconds })
	c.waitForEntryEverywhere(t, require.Value(c.client.Submit(c.ctx, c.newRequest(0, workload.Valid))).Index)
	service := connectAs(t, "reader", c.endpoints[staleIndex])
	reads := map[string]func() error{
		"receipt":       func() error { return getError(service.GetDecision(c.ctx, selectIndex(0))) },
		"log":           func() error { return getError(service.ReadLog(c.ctx, &pb.ReadLogRequest{})) },
		"search":        func() error { return getError(service.Search(c.ctx, &pb.SearchRequest{EndIndex: 1})) },
		"configuration": func() error { return getError(service.GetConfiguration(c.ctx, &pb.GetConfigurationRequest{})) },
		"evidence":      func() error { return getError(service.GetEvidence(c.ctx, &pb.GetEvidenceRequest{})) },
	}
	for _, read := range reads {
		require.NoError(t, read())
	}
	c.cutOffValidator(t)
	c.applyOperations(newRegistration("reader", "new-key", pb.Role_ROLE_READER))
	time.Sleep(leaseSeconds * time.Second)
	for description, read := range reads {
		err := read()
		requireCode(t, description, err, connect.CodeUnavailable)
		require.ErrorContains(t, err, "may be outdated by over 2s")
	}
	require.Value(service.GetStatus(c.ctx, &pb.GetStatusRequest{}))
}
