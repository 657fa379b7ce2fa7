package api_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis/genesistest"
	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/lab/workload"
	"github.com/pilgrim-cloud/declog/internal/operator/audit"
	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/textfile"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

func TestGroupSignatureCoversExactlyTheListedEscalations(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	var escalations []*verify.Decision
	for index := range uint64(4) {
		escalations = append(escalations, require.Value(c.client.Submit(c.ctx, c.newRequest(index, workload.Uncalibrated))))
	}
	draft, path, saved := require.Value(governance.State{Log: c.Log}.DraftResolutions("test", escalations[:3], true)), filepath.Join(t.TempDir(), "draft.json"), &pb.Draft{}
	require.NoError(t, errors.Join(draft.WriteFile(path), textfile.ReadMessage(path, saved)))
	for _, receipts := range [][]*pb.Certificate{nil, {escalations[1].Certificate}, {escalations[1].Certificate, escalations[3].Certificate}} {
		saved.GroupReceipts = receipts
		require.NoError(t, textfile.WriteMessage(path, saved, 0o600))
		require.ErrorContains(t, getError(governance.ReadDraftFile(path, c.Log)), "would not cover exactly")
	}
	require.ErrorContains(t, governance.Sign(c.Log, draft.Signed, genesistest.DeriveKey("operator-0")), "would not cover exactly")
	require.NoError(t, errors.Join(draft.Sign(genesistest.DeriveKey("operator-0")), draft.Sign(genesistest.DeriveKey("operator-1"))))

	unlisted := proto.CloneOf(draft.Signed)
	unlisted.Receipt, unlisted.Action.GetResolution().EscalationIndex, unlisted.Action.GetResolution().Proposal = escalations[3].Certificate, 3, escalations[3].GetProposal()
	require.ErrorIs(t, getError(c.client.SubmitAction(c.ctx, unlisted)), client.ErrPermission)
	require.Value(c.client.SubmitResolutions(c.ctx, draft))
	if indexes := require.Value(audit.FetchQueue(c.ctx, c.client, audit.EscalationFilter{})).ListIndexes(); !slices.Equal(indexes, []uint64{3}) {
		t.Errorf("the open escalations are %v, expected only entry 3", indexes)
	}

	var states []string
	listed := []audit.Escalation{audit.DescribeEscalation(escalations[2], nil)}
	require.ErrorIs(t, audit.FollowEscalations(c.ctx, c.client, audit.EscalationFilter{}, 2, listed, func(changed audit.Escalation) error {
		if states = append(states, fmt.Sprint(changed.Index, " ", changed.State)); len(states) == 4 {
			return io.EOF
		}
		return nil
	}), io.EOF)
	if slices.Sort(states); !slices.Equal(states, []string{"0 approved", "1 approved", "2 approved", "3 open"}) {
		t.Errorf("the stream is %q, expected entry 3 and the three approvals", states)
	}
}

func TestItemAboveTheClientsLimitIsReadInParts(t *testing.T) {
	t.Parallel()
	const clientLimit, partBytes = maxBundleBytes / 4, maxBundleBytes / 5
	c, content := startCluster(t, 4), make([]byte, maxBundleBytes/2)
	for offset := range content {
		content[offset] = byte(offset % 251)
	}
	request := c.newRequest(0, workload.Uncalibrated)
	request.Bundle = require.Value(bundle.New([]bundle.Item{{Name: "large", Kind: "note", Content: content}}))
	require.Value(c.client.Submit(c.ctx, request))
	service := connectAs(t, "reader", c.endpoints[0], connect.WithGRPC(), connect.WithReadMaxBytes(clientLimit))
	var joined []byte
	for offset := uint64(0); offset < uint64(len(content)); offset += partBytes {
		joined = append(joined, require.Value(service.GetEvidence(c.ctx, &pb.GetEvidenceRequest{ItemName: "large", Offset: offset, MaxBytes: partBytes})).GetContents()[0]...)
	}
	if !bytes.Equal(joined, content) {
		t.Errorf("the parts have %d bytes and differ from the item of %d bytes", len(joined), len(content))
	}
	for _, invalid := range []*pb.GetEvidenceRequest{{MaxBytes: 1}, {ItemName: "large", Offset: maxBundleBytes}} {
		requireCode(t, invalid.String(), getError(service.GetEvidence(c.ctx, invalid)), connect.CodeInvalidArgument)
	}
}
