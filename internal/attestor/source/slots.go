package source

import (
	"context"
	"hash/crc32"

	"golang.org/x/sync/semaphore"
)

// A source answers maxConcurrentQueries at a time, of which one requester gets maxRequesterQueries. Others wait in order of arrival.
const maxConcurrentQueries, maxRequesterQueries = 32, 16

// querySlots limits the queries of one source. Requesters with the same hash share a limit, which keeps the memory constant.
type querySlots struct {
	total           *semaphore.Weighted
	byRequesterHash [256]*semaphore.Weighted
}

func newQuerySlots() *querySlots {
	slots := &querySlots{total: semaphore.NewWeighted(maxConcurrentQueries)}
	for index := range slots.byRequesterHash {
		slots.byRequesterHash[index] = semaphore.NewWeighted(maxRequesterQueries)
	}
	return slots
}

func (s *querySlots) acquireSlot(ctx context.Context, query Query) (release func(), err error) {
	own := s.byRequesterHash[byte(crc32.ChecksumIEEE([]byte(query.Client+"\x00"+query.Caller)))]
	if err := own.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	if err := s.total.Acquire(ctx, 1); err != nil {
		own.Release(1)
		return nil, err
	}
	return func() {
		s.total.Release(1)
		own.Release(1)
	}, nil
}
