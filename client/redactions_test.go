package client

import (
	"context"
	"errors"
	"testing"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func citeLaterRedaction(_ context.Context, request any, answer func() (any, error)) (any, error) {
	if _, readsEvidence := request.(*pb.GetEvidenceRequest); !readsEvidence {
		return answer()
	}
	refusal := connect.NewError(connect.CodeFailedPrecondition, errors.New("redacted"))
	refusal.AddDetail(require.Value(connect.NewErrorDetail(&pb.RedactedItem{RedactionIndex: 42})))
	return nil, refusal
}

func TestRedactionBeyondTheLogIsReportedAsUnverified(t *testing.T) {
	t.Parallel()
	ctx, shared := newContext(t, testTimeout), newMockLog("a", "b")
	c, _ := startCluster(t, shared, citeLaterRedaction, citeLaterRedaction, citeLaterRedaction, citeLaterRedaction)
	decision := require.Value(c.verifyCertificate(shared.buildReceipt(1)))
	_, err := c.GetBundle(ctx, decision)
	if require.ErrorContains(t, err, "is redacted by entry 42"); errors.Is(err, ErrRedacted) || ctx.Err() != nil {
		t.Errorf("error is %v, expected neither ErrRedacted nor a timeout", err)
	}
	c, _ = startCluster(t, shared, citeLaterRedaction, answerHonestly)
	require.Value(c.GetBundle(ctx, decision))
}
