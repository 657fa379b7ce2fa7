package api

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/pilgrim-cloud/declog/internal/server/execution"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/search"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
	"github.com/pilgrim-cloud/declog/signing"
)

// waitForKey returns the index of the latest decision with a client's idempotency key, if the store's index has any.
func (s *service) waitForKey(ctx context.Context, client, key string, waitMs uint32) (index uint64, findErr error) {
	keyID := signing.HashIdempotencyKey(&pb.Proposal{Client: client, IdempotencyKey: key})
	backend, view, err := waitForView(ctx, s.config, waitMs, func(backend *Backend, view *execution.View) bool {
		index, findErr = backend.Store.FindKey(keyID)
		return findErr == nil && index < getLogSize(view)
	})
	switch {
	case err != nil:
		return 0, err
	case findErr == nil && index < getLogSize(view):
		return s.findLatestUse(ctx, backend, &pb.SearchQuery{Client: client, IdempotencyKey: key}, index)
	case findErr != nil && !errors.Is(findErr, storage.ErrNotFound):
		return 0, fmt.Errorf("find idempotency key %.256q: %w", key, findErr)
	case !view.HasAllEntries:
		return 0, fmt.Errorf("validator is restoring its history and cannot tell whether idempotency key %.256q is used", key)
	default:
		return 0, newError(connect.CodeNotFound, "no decision in the idempotency window has the key %.256q", key)
	}
}

// findLatestUse returns the index of the last decision that matches query, as the entry at index does. Validators evict a key at different
// times, so others may have admitted another proposal with it. While that is pending, the key has no decision.
func (s *service) findLatestUse(ctx context.Context, backend *Backend, query *pb.SearchQuery, index uint64) (uint64, error) {
	entry, err := backend.readEntry(ctx, index)
	if err != nil && !errors.Is(err, archive.ErrPruned) {
		return 0, err
	}
	corrections := backend.Replica.GetArchive().ListCorrectionIndexes()
	isMisdated := len(corrections) > 0 && corrections[len(corrections)-1] > index
	if !isMisdated && !search.MayHaveLaterUse(s.config.Log, entry, max(time.Now().UnixMilli(), backend.Replica.GetLedgerTimeMs())) {
		return index, nil
	}
	if err := s.barrier.requireCurrent(ctx, "log"); err != nil {
		return 0, err
	}
	isPending, logSize, err := s.checkKeyPending(ctx, query)
	if err != nil {
		return 0, err
	} else if isPending {
		return 0, newError(connect.CodeNotFound, "the latest proposal with the key %.256q is pending; entry %d is an earlier one", query.GetIdempotencyKey(), index)
	}
	release, err := getCaller(ctx).lease.acquireScanSlot(ctx, declogv1connect.DecisionServiceSearchProcedure)
	if err != nil {
		return 0, err
	}
	defer release()
	for nextIndex := index + 1; nextIndex < logSize; {
		page, err := backend.searchLog(ctx, query, nextIndex, logSize, maxSearchCount, time.Now().Add(searchTime))
		if err != nil {
			return 0, err
		}
		index, nextIndex = slices.Max(append(page.Indexes, index)), page.NextIndex
	}
	return index, nil
}

// checkKeyPending reports whether a proposal with the client and the idempotency key of query is pending.
// Otherwise the view covers logSize, below which are all decisions with that key that the validator has executed.
func (s *service) checkKeyPending(ctx context.Context, query *pb.SearchQuery) (isPending bool, logSize uint64, _ error) {
	backend, _, err := getView(s.config)
	if err != nil {
		return false, 0, err
	}
	type keyState struct {
		isPending bool
		logSize   uint64
	}
	keyID := signing.HashIdempotencyKey(&pb.Proposal{Client: query.GetClient(), IdempotencyKey: query.GetIdempotencyKey()})
	state, err := callOnLoop(ctx, backend, func(done func(keyState, error)) {
		isPending, logSize := backend.Replica.GetKeyState(keyID)
		done(keyState{isPending, logSize}, nil)
	})
	if err != nil || state.isPending {
		return state.isPending, 0, err
	}
	_, view, err := waitForLogSize(ctx, s.config, state.logSize, catchUpWaitMs)
	if err == nil && getLogSize(view) < state.logSize {
		err = newError(connect.CodeUnavailable, "no checkpoint covers the validator's %d entries yet", state.logSize)
	}
	return false, state.logSize, err
}
