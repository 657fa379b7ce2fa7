package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pilgrim-cloud/declog/internal/clock"
)

type sourcedAnswer[T any] struct {
	source *endpoint
	value  T
}

// attachSource returns the send function of an operation whose result names the endpoint that answered.
func attachSource[T any](request func(context.Context, *endpoint) (T, error)) func(context.Context, *endpoint, []*endpoint) (sourcedAnswer[T], error) {
	return func(ctx context.Context, target *endpoint, _ []*endpoint) (sourcedAnswer[T], error) {
		value, err := request(ctx, target)
		return sourcedAnswer[T]{target, value}, err
	}
}

// collectAnswers asks validators in parallel, until answers holds those of getCount distinct ones.
// An answer can reveal a membership change, which changes the count.
func collectAnswers[T any](ctx context.Context, pool *pool, answers map[*endpoint]T, getCount func() int, hedgeDelay time.Duration, request func(context.Context, *endpoint) (T, error)) error {
	failures := &failureRecord{}
	for backoff := minBackoff; ; backoff = min(2*backoff, maxBackoff) {
		op := operation[sourcedAnswer[T]]{
			send: attachSource(request), hedgeDelay: hedgeDelay, failures: failures, avoided: slices.Collect(maps.Keys(answers)), rankEndpoint: pool.rankWitness,
		}
		received := make([]sourcedAnswer[T], max(getCount()-len(answers), 0))
		group, groupCtx := errgroup.WithContext(ctx)
		for index := range received {
			group.Go(func() (err error) {
				received[index], err = execute(groupCtx, pool, op)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		for _, answer := range received {
			answers[answer.source] = answer.value
		}
		if count := getCount(); len(answers) >= count {
			return nil
		} else if !clock.Sleep(ctx, backoff) {
			return failures.wrapError(fmt.Errorf("%w; %d validators answered, expected %d", ctx.Err(), len(answers), count))
		}
	}
}

// rankWitness prefers the same few random endpoints in every call, so that a client that gates many changes does not connect to every validator.
func (p *pool) rankWitness(target *endpoint, _ bool) int {
	current := p.current.Load()
	if slices.Index(current.rotation, target) < max(current.claimQuorum+2, standbyCount) {
		return 0
	}
	return 1
}
