package pipeline

import (
	"context"
	"fmt"
	"testing"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/genesis"
	"github.com/pilgrim-cloud/declog/internal/require"
)

// scriptedSource returns its errors in turn.
type scriptedSource []error

func (s *scriptedSource) GetRecentConfiguration(context.Context) (*genesis.Log, error) {
	err := (*s)[0]
	*s = (*s)[1:]
	return nil, err
}

// V6-10.
func TestWaitForConfigurationRepeatsOnlyTimeoutsUntilItsContextEnds(t *testing.T) {
	t.Parallel()
	timeoutErr := fmt.Errorf("fetch: %w", context.DeadlineExceeded)
	require.NoError(t, WaitForConfiguration(t.Context(), &scriptedSource{timeoutErr, timeoutErr, nil}))
	err := WaitForConfiguration(t.Context(), &scriptedSource{timeoutErr, client.ErrPermission, nil})
	require.ErrorIs(t, err, client.ErrPermission)

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, WaitForConfiguration(ctx, &scriptedSource{timeoutErr, nil}), timeoutErr)
}
