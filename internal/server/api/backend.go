package api

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pilgrim-cloud/declog/internal/net/rpc"
	"github.com/pilgrim-cloud/declog/internal/server/execution"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

var (
	errStorageDown = errors.New("validator's storage is down")
	errRecovering  = errors.New("validator is recovering")
	errStopped     = errors.New("validator stopped")
)

// getView returns the running replica and the part of the log that it may serve.
func getView(config Config) (*Backend, *execution.View, error) {
	backend := config.GetBackend()
	if backend == nil {
		if _, isMember := config.Log.FindValidatorByName(config.Name); !isMember {
			return nil, nil, fmt.Errorf("this node is not a validator of epoch %d", config.Log.GetEpoch())
		}
		if config.CheckStorage != nil {
			if err := config.CheckStorage(); err != nil {
				return nil, nil, fmt.Errorf("%w: %w", errStorageDown, err)
			}
		}
		return nil, nil, errStorageDown
	}
	view := backend.Replica.GetView()
	if view == nil {
		return nil, nil, errRecovering
	}
	return backend, view, nil
}

func getLogSize(view *execution.View) uint64 {
	return view.Certificate.GetHeader().GetCheckpoint().GetLogSize()
}

// waitForView calls isDone with the current view and each later one, until it returns true or waitMs has passed.
// It returns the last view that isDone saw.
func waitForView(ctx context.Context, config Config, waitMs uint32, isDone func(*Backend, *execution.View) bool) (*Backend, *execution.View, error) {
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

func waitForLogSize(ctx context.Context, config Config, logSize uint64, waitMs uint32) (*Backend, *execution.View, error) {
	return waitForView(ctx, config, waitMs, func(_ *Backend, view *execution.View) bool { return getLogSize(view) >= logSize })
}

// callOnLoop runs start on the replica's loop and returns the first result that it passes to done, then or later.
// It skips start if ctx ends first. The limits on a client count only live calls, so its canceled ones must cost the loop nothing.
func callOnLoop[T any](ctx context.Context, backend *Backend, start func(done func(T, error))) (T, error) {
	type result struct {
		value T
		err   error
	}
	results := make(chan result, 1)
	origin, _ := ctx.Value(callerKey{}).(caller) // A read barrier has none.
	backend.postRequest(origin.procedure, func() {
		if ctx.Err() != nil {
			return
		}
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

// readHistory runs operation on the local data, and through the archive if that does not suffice.
func readHistory[T any](ctx context.Context, backend *Backend, operation func(*archive.Reader) (T, error)) (T, error) {
	service := backend.Replica.GetArchive()
	if result, err := operation(service.NewReader()); !errors.Is(err, archive.ErrNotFetched) {
		return result, err
	}
	return runArchiveJob(ctx, backend, func(done func(T, error)) { archive.Read(service, operation, done) })
}

// archiveJobSlotSuffix separates the slots of a procedure's archive jobs from those of its scans.
const archiveJobSlotSuffix = " archive job"

// runArchiveJob is callOnLoop for a job that cannot be canceled. The job keeps one of its client's slots until it ends.
// A canceled read also waits for it, and so keeps its lease. A submission does not, because it has a deadline.
func runArchiveJob[T any](ctx context.Context, backend *Backend, start func(done func(T, error))) (zero T, err error) {
	if ctx.Err() != nil {
		return zero, ctx.Err()
	}
	origin, _ := ctx.Value(callerKey{}).(caller)
	release, canceled := func() {}, (<-chan struct{})(nil)
	if origin.lease != nil {
		if release, err = origin.lease.acquireScanSlot(ctx, origin.procedure+archiveJobSlotSuffix); err != nil {
			return zero, err
		}
	}
	switch origin.procedure {
	case declogv1connect.DecisionServiceSubmitProcedure, declogv1connect.DecisionServiceSubmitActionProcedure, declogv1connect.DecisionServiceSubmitClaimProcedure:
		canceled = ctx.Done()
	}
	var result T
	var jobErr error
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		defer release()
		result, jobErr = callOnLoop(context.WithoutCancel(ctx), backend, start)
	}()
	select {
	case <-finished:
		return result, jobErr
	case <-canceled:
		return zero, ctx.Err()
	}
}

// readEntry returns an entry that the caller knows to be covered by a view.
func (b *Backend) readEntry(ctx context.Context, index uint64) (*pb.Entry, error) {
	return readHistory(ctx, b, func(r *archive.Reader) (*pb.Entry, error) { return r.GetEntry(index) })
}
