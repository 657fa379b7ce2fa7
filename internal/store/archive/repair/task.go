package repair

import (
	"math"
	"time"

	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
)

// task is one kind of operation of the reconciler's loop.
type task struct {
	// startOperation reports whether it has started one. That passes done the time for which its slot stays occupied.
	startOperation func(done func(pause time.Duration)) bool
	slotCount      int
	activeCount    int
	// No operation starts before DueAt.
	DueAt time.Duration
}

// cursor visits a changing set in descending passes, so that a segment that keeps failing delays no other.
// The newest come first, because eviction waits for them.
type cursor struct{ end uint64 }

// selectNext returns the greatest of candidates below the last result, or else begins the next pass.
func (c *cursor) selectNext(candidates format.NumberSet) (number uint64, isFound bool) {
	if rest := candidates.RemoveRange(format.NumberRange{First: c.end, End: math.MaxUint64}); !rest.IsEmpty() {
		candidates = rest
	}
	if candidates.IsEmpty() {
		c.end = 0
		return 0, false
	}
	c.end = candidates.GetBounds().End - 1
	return c.end, true
}

// semaphore admits callbacks in order while their weights fit its capacity, and a heavier one alone. It is confined to the loop.
type semaphore struct {
	capacity, usedWeight uint64
	waiters              []waiter
}

type waiter struct {
	weight uint64
	run    func(release func())
}

func (s *semaphore) acquireWeight(weight uint64, run func(release func())) {
	s.waiters = append(s.waiters, waiter{weight, run})
	s.admitWaiters()
}

func (s *semaphore) admitWaiters() {
	for len(s.waiters) > 0 && (s.usedWeight == 0 || s.usedWeight+s.waiters[0].weight <= s.capacity) {
		weight, run := s.waiters[0].weight, s.waiters[0].run
		s.waiters[0], s.waiters, s.usedWeight = waiter{}, s.waiters[1:], s.usedWeight+weight
		run(func() {
			s.usedWeight -= weight
			s.admitWaiters()
		})
	}
}
