package api

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/internal/replica"
	"github.com/pilgrim-cloud/declog/internal/rpc"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

var (
	errStorageDown = errors.New("validator's storage is down")
	errRecovering  = errors.New("validator is recovering")
	errStopped     = errors.New("validator stopped")
)

// getView returns the running replica and the part of the log that it may serve.
func getView(config Config) (*Backend, *replica.View, error) {
	backend := config.GetBackend()
	if backend == nil {
		if _, isMember := config.Log.FindValidatorByName(config.Name); !isMember {
			return nil, nil, fmt.Errorf("this node is not a validator of epoch %d", config.Log.GetEpoch())
		}
		return nil, nil, errStorageDown
	}
	view := backend.Replica.GetView()
	if view == nil {
		return nil, nil, errRecovering
	}
	return backend, view, nil
}

func getLogSize(view *replica.View) uint64 {
	return view.Certificate.GetHeader().GetCheckpoint().GetLogSize()
}

// waitForView calls isDone with the current view and each later one, until it returns true or waitMs has passed.
// It returns the last view that isDone saw.
func waitForView(ctx context.Context, config Config, waitMs uint32, isDone func(*Backend, *replica.View) bool) (*Backend, *replica.View, error) {
	timeout := time.After(min(time.Duration(waitMs)*time.Millisecond, rpc.MaxWait))
	for {
		backend, view, err := getView(config)
		if err != nil || isDone(backend, view) {
			return backend, view, err
		}
		select {
		case <-view.Replaced:
		case <-timeout:
			return backend, view, nil
		case <-backend.Stopped:
			return nil, nil, errStopped
		case <-ctx.Done():
			return nil, nil, ctx.Err()
		}
	}
}

func waitForLogSize(ctx context.Context, config Config, logSize uint64, waitMs uint32) (*Backend, *replica.View, error) {
	return waitForView(ctx, config, waitMs, func(_ *Backend, view *replica.View) bool { return getLogSize(view) >= logSize })
}

// callOnLoop runs start on the replica's loop and returns the first result that it passes to done, then or later.
func callOnLoop[T any](ctx context.Context, backend *Backend, start func(done func(T, error))) (T, error) {
	type result struct {
		value T
		err   error
	}
	results := make(chan result, 1)
	backend.Post(func() {
		start(func(value T, err error) {
			select {
			case results <- result{value, err}:
			default:
			}
		})
	})
	var zero T
	select {
	case first := <-results:
		return first.value, first.err
	case <-backend.Stopped:
		return zero, errStopped
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}

// readEntry returns an entry that the caller knows to be covered by a view.
func (b *Backend) readEntry(index uint64) (*pb.Entry, error) {
	encoded, err := b.Store.GetEntries(index, 1, maxRangeBytes)
	if err != nil {
		return nil, fmt.Errorf("read entry %d: %w", index, err)
	}
	if len(encoded) == 0 {
		return nil, fmt.Errorf("entry %d is missing", index)
	}
	entry := &pb.Entry{}
	if err := signing.Unmarshal(encoded[0], entry); err != nil {
		return nil, fmt.Errorf("decode entry %d: %w", index, err)
	}
	return entry, nil
}
