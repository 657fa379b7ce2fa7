package client

import (
	"context"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestValidatorsBeforeVersion3GiveOnlyProvenAnswers(t *testing.T) {
	t.Parallel()
	ctx, shared := newContext(t, testTimeout), newMockLog("a")
	c := startValidators(t, &mockValidator{log: shared, omitsVersion: true, behavior: answerHonestly}, &mockValidator{log: shared, omitsVersion: true, behavior: answerHonestly})
	require.Value(c.GetByIndex(ctx, 0))
	require.Value(c.Submit(ctx, newRequest("b")))
	for _, err := range []error{
		getError(c.GetByIndex(ctx, 2)),
		getError(collectResources(c.Search(ctx, nil, 0))),
		getError(collectResources(c.ReadCurrentLog(ctx, 0))),
		getError(c.GetGovernance(ctx)),
	} {
		require.ErrorIs(t, err, ErrOldValidator)
		require.ErrorContains(t, err, "serve its data with the current release")
	}
}

func TestCurrentValidatorsReplaceOneBeforeVersion3(t *testing.T) {
	t.Parallel()
	shared := newMockLog("a")
	stale := &mockValidator{log: newMockLog(), omitsVersion: true, behavior: func(context.Context, any, func() (any, error)) (any, error) { return &pb.SearchResponse{}, nil }}
	c := startValidators(t, stale, &mockValidator{log: shared, behavior: answerHonestly}, &mockValidator{log: shared, behavior: answerHonestly}, &mockValidator{log: shared, behavior: answerHonestly})
	if resources, err := collectResources(c.Search(newContext(t, testTimeout), nil, 0)); resources != "a" || err != nil {
		t.Errorf("found %q with error %v, expected a", resources, err)
	}
}

func TestValidatorsBeforeVersion3RecordTheResultOfTheirGrant(t *testing.T) {
	t.Parallel()
	ctx, shared := newContext(t, testTimeout), newMockLog("a")
	c := startValidators(t, &mockValidator{log: shared, omitsVersion: true, behavior: answerHonestly}, &mockValidator{log: shared, omitsVersion: true, behavior: answerHonestly})
	require.ErrorIs(t, getError(c.RecordResult(ctx, "run", true, "", 0)), ErrOldValidator)
	granted := require.Value(c.submitClaim(ctx, require.Value(c.buildClaim(pb.ClaimKind_CLAIM_KIND_ACQUIRE, "run", "", []uint64{0}))))
	for range 2 {
		if recorded, err := c.RecordResult(ctx, "run", true, "", 0); err != nil || recorded.Index != granted.Index+1 {
			t.Fatalf("the result is %v with error %v, expected entry %d", recorded, err, granted.Index+1)
		}
	}
}
