package api_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestOnlyAValidatorWithTPeersServesRedactableContent(t *testing.T) {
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
			return getError(service.GetRationale(c.ctx, &pb.GetRationaleRequest{Digest: reference.Digest[:]}))
		},
	}
	partner, others := (author+1)%4, []uint32{(author + 2) % 4, (author + 3) % 4}
	blockPeers := func(validator uint32, peers ...uint32) {
		require.NoError(t, c.client.SetFaults(c.ctx, int(validator), &pb.Faults{BlockedPeers: peers}))
	}

	// Two of four validators are no quorum, but they serve the history.
	blockPeers(author, others...)
	blockPeers(partner, others...)
	for require.Value(service.GetStatus(c.ctx, &pb.GetStatusRequest{})).GetReady() {
		time.Sleep(50 * time.Millisecond)
	}
	for description, read := range reads {
		for err := read(); err != nil; err = read() { // A busy peer can miss one check.
			require.NoError(t, c.ctx.Err())
			requireCode(t, description, err, connect.CodeUnavailable)
		}
	}

	// The other three can now redact the evidence or revoke the reader.
	blockPeers(author, append(others, partner)...)
	blockPeers(partner)
	for reads["rationale"]() == nil { // The last answer of partner is valid for one leader timeout.
		time.Sleep(50 * time.Millisecond)
	}
	for description, read := range reads {
		err := read()
		requireCode(t, description, err, connect.CodeUnavailable)
		require.ErrorContains(t, err, "redactions and revocations may be outdated")
	}
}
