package api

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/server/execution"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// waitForKey returns the index of the decision that holds a client's idempotency key. It reads only the store's index.
func (s *service) waitForKey(ctx context.Context, client, key string, waitMs uint32) (index uint64, findErr error) {
	keyID := signing.HashIdempotencyKey(&pb.Proposal{Client: client, IdempotencyKey: key})
	_, view, err := waitForView(ctx, s.config, waitMs, func(backend *Backend, view *execution.View) bool {
		index, findErr = backend.Store.FindKey(keyID)
		return findErr == nil && index < getLogSize(view)
	})
	switch {
	case err != nil:
		return 0, err
	case findErr == nil && index < getLogSize(view):
		return index, nil
	case findErr != nil && !errors.Is(findErr, storage.ErrNotFound):
		return 0, fmt.Errorf("find idempotency key %.256q: %w", key, findErr)
	case !view.HasAllEntries:
		return 0, fmt.Errorf("validator is restoring its history and cannot tell whether idempotency key %.256q is used", key)
	default:
		return 0, newError(connect.CodeNotFound, "no decision in the idempotency window has the key %.256q", key)
	}
}
