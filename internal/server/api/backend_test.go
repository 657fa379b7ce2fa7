package api

import (
	"context"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
)

func TestLoopSkipsTheCallbackOfACanceledCall(t *testing.T) {
	var queued []func()
	ctx, cancel := context.WithCancel(t.Context())
	backend := &Backend{Post: func(callback func()) {
		queued = append(queued, callback)
		cancel()
	}}
	_, err := callOnLoop(ctx, backend, func(func(bool, error)) { t.Error("the loop ran the callback of a canceled call") })
	require.ErrorIs(t, err, context.Canceled)
	queued[0]()
}
