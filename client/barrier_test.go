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
