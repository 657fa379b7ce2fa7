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
	key    serverKey
	value  T
}

// attachSource returns the send function of an operation whose result names the endpoint and the validator that answered.
func attachSource[T any](request func(context.Context, *endpoint) (T, error)) func(context.Context, *endpoint, []*sentRequest) (sourcedAnswer[T], error) {
	return func(ctx context.Context, target *endpoint, _ []*sentRequest) (sourcedAnswer[T], error) {
		value, err := request(ctx, target)
		return sourcedAnswer[T]{target, getResponder(ctx).getKey(), value}, err
	}
}

// answerSet holds one answer for each validator. Its zero value is empty.
type answerSet[T any] struct {
	byKey map[serverKey]T
	// sources lists the endpoints that have answered.
	sources []*endpoint
}

func (s *answerSet[T]) addAnswer(answer sourcedAnswer[T]) {
	if s.byKey == nil {
		s.byKey = map[serverKey]T{}
	}
	s.byKey[answer.key], s.sources = answer.value, append(s.sources, answer.source)
}

func (s *answerSet[T]) listValues() []T { return slices.Collect(maps.Values(s.byKey)) }

func (s *answerSet[T]) removeFormerValidators(pool *pool) {
	maps.DeleteFunc(s.byKey, func(key serverKey, _ T) bool { return !pool.isCurrentValidator(key) })
}

// countOtherEndpoints returns the number of endpoints that have not answered.
func (s *answerSet[T]) countOtherEndpoints(pool *pool) (count int) {
	for _, target := range pool.listEndpoints() {
		if !slices.Contains(s.sources, target) {
			count++
		}
	}
	return count
}

// collectAnswers asks validators in parallel, until answers holds those of getCount distinct ones of the latest epoch.
// An answer can reveal a membership change, which changes the count. After an error, answers also holds those that had arrived.
func collectAnswers[T any](ctx context.Context, pool *pool, answers *answerSet[T], getCount func() int, hedgeDelay time.Duration, request func(context.Context, *endpoint) (T, error)) error {
	failures := &failureRecord{}
	for backoff := time.Duration(0); ; backoff = min(max(2*backoff, minBackoff), maxBackoff) {
		answers.removeFormerValidators(pool)
		missingCount := getCount() - len(answers.byKey)
		if missingCount <= 0 {
			return nil
		}
		if answers.countOtherEndpoints(pool) == 0 { // An endpoint may lead to another validator by now.
			answers.sources = nil
		}
		if backoff > 0 && !clock.Sleep(ctx, backoff) {
			return failures.wrapError(fmt.Errorf("%w; %d validators answered, expected %d", ctx.Err(), len(answers.byKey), getCount()))
		}
		op := operation[sourcedAnswer[T]]{
			send: attachSource(request), hedgeDelay: hedgeDelay, failures: failures, excluded: answers.sources, rankEndpoint: pool.rankWitness,
			siblings: &siblingRequests{requestCounts: map[*endpoint]int{}},
		}
		received := make([]sourcedAnswer[T], missingCount)
		group, groupCtx := errgroup.WithContext(ctx)
		for index := range received {
			group.Go(func() (err error) {
				received[index], err = execute(groupCtx, pool, op)
				return err
			})
		}
		err := group.Wait()
		for _, answer := range received {
			if answer.source != nil {
				answers.addAnswer(answer)
			}
		}
		if err != nil && len(answers.byKey) > 0 {
			return fmt.Errorf("%w; %d validators answered, expected %d", err, len(answers.byKey), getCount())
		} else if err != nil {
			return err
		}
	}
}

// rankWitness prefers the same few random endpoints in every call, so that a client that gates many changes does not connect to every validator.
// The next one replaces an endpoint that has failed, until that has answered another call. The caller holds p.mutex.
func (p *pool) rankWitness(target *endpoint) int {
	if !target.isClosed() {
		return 2
	}
	current, precedingCount := p.current.Load(), 0
	for _, other := range current.rotation {
		if other == target {
			return 0
		}
		if other.isClosed() {
			if precedingCount++; precedingCount == max(current.agreementCount+2, standbyCount) {
				break
			}
		}
	}
	return 1
}
