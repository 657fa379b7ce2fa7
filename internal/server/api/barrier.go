package api

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"connectrpc.com/connect"
	"golang.org/x/sync/singleflight"

	"github.com/pilgrim-cloud/declog/governance"
	"github.com/pilgrim-cloud/declog/internal/server/ingress"
	"github.com/pilgrim-cloud/declog/proto/declog/v1/declogv1connect"
)

// maxBarrierWaiters bounds the waiting handshakes and requests of unknown keys, which the limiter does not count.
const maxBarrierWaiters = 1024

var errTooManyWaiters = errors.New("too many answers await confirmation")

// readBarrier delays a read, or a refusal that governance could have lifted, until the validator is known to be up to date.
// Concurrent callers share one replica.RunReadBarrier, so unregistered keys cannot load the loop or the chain.
type readBarrier struct {
	config       Config
	rounds       singleflight.Group
	startedCount atomic.Uint64
	waiterCount  atomic.Int64
}

// waitUntilCurrent returns nil once the replica has executed every block that was finalized before the call.
func (b *readBarrier) waitUntilCurrent(ctx context.Context) error {
	if ctx.Value(passedBarrierKey{}) != nil {
		return nil
	}
	if ctx.Value(callerKey{}) == nil {
		defer b.waiterCount.Add(-1)
		if b.waiterCount.Add(1) > maxBarrierWaiters {
			return errTooManyWaiters
		}
	}
	for earlierCount := b.startedCount.Load(); ; {
		select {
		case result := <-b.rounds.DoChan("", b.runRound):
			if result.Err != nil || result.Val.(uint64) > earlierCount { // A round that began before the call proves nothing.
				return result.Err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// requireCurrent is waitUntilCurrent with an error that names the subject of the answer.
func (b *readBarrier) requireCurrent(ctx context.Context, subject string) error {
	if err := b.waitUntilCurrent(ctx); err != nil {
		return fmt.Errorf("validator's %s may be outdated: %w", subject, err)
	}
	return nil
}

// runRound returns the number of the round, from 1.
func (b *readBarrier) runRound() (any, error) {
	number := b.startedCount.Add(1)
	backend, _, err := getView(b.config)
	if err != nil {
		return nil, err
	}
	return callOnLoop(context.Background(), backend, func(done func(uint64, error)) {
		backend.Replica.RunReadBarrier(func(err error) { done(number, err) })
	})
}

// confirmRefusal returns a handler's refusal if the governance state at admission is still in force, or a retryable error.
func (b *readBarrier) confirmRefusal(ctx context.Context, refusal error, admitted governance.State) error {
	err := b.waitUntilCurrent(ctx)
	if err != nil {
		return newUnconfirmedError(refusal, err)
	}
	backend, _, err := getView(b.config)
	if err != nil {
		return newUnconfirmedError(refusal, err)
	}
	// Within one configuration, suspensions are only added.
	if current := backend.Replica.GetGovernance(); current.Log != admitted.Log || len(current.Suspensions) != len(admitted.Suspensions) ||
		!slices.Equal(current.Restrictions, admitted.Restrictions) {
		return newUnconfirmedError(refusal, errors.New("a governance action took effect during the request"))
	}
	return refusal
}

// confirmAbsence follows a lookup that found nothing. It returns nil once a second lookup is conclusive, or a retryable error.
func (b *readBarrier) confirmAbsence(ctx context.Context, notFound error) error {
	if err := b.waitUntilCurrent(ctx); err != nil {
		return newUnconfirmedError(notFound, err)
	}
	return nil
}

// dependsOnGovernance reports whether a later governance action could turn a handler's error into a success.
func dependsOnGovernance(procedure string, err error) bool {
	return errors.Is(err, ingress.ErrInvalidAttestation) || errors.Is(err, ingress.ErrInvalidAction) || errors.Is(err, governance.ErrRestrictionAbsent) ||
		connect.CodeOf(err) == connect.CodePermissionDenied && procedure != declogv1connect.DecisionServiceSetFaultsProcedure
}

func newUnconfirmedError(refusal, cause error) error {
	text := refusal.Error()
	if coded, hasCode := errors.AsType[*connect.Error](refusal); hasCode {
		text = coded.Message()
	}
	return newError(connect.CodeUnavailable, "validator's state may be outdated (%s); under it, %s", cause.Error(), text)
}
