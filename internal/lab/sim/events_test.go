package sim

import (
	"container/heap"
	"time"

	"github.com/pilgrim-cloud/declog/internal/runloop"
)

type event struct {
	at time.Duration
	// sequence orders events of equal time by their creation.
	sequence uint64
	// owner is nil for events of the simulator itself.
	owner    *process
	lane     runloop.Lane
	callback func()
}

// eventQueue implements heap.Interface.
type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(*event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	(*q)[len(*q)-1], *q = nil, (*q)[:len(*q)-1]
	return last
}

// maxEventsPerInstant detects a callback that schedules itself forever without a delay.
const maxEventsPerInstant = 1_000_000

func (s *simulation) scheduleEvent(delay time.Duration, owner *process, callback func()) {
	s.scheduleInLane(delay, owner, runloop.LaneOrdering, callback)
}

func (s *simulation) scheduleInLane(delay time.Duration, owner *process, lane runloop.Lane, callback func()) {
	s.eventCount++
	heap.Push(&s.events, &event{at: s.now + max(delay, 0), sequence: s.eventCount, owner: owner, lane: lane, callback: callback})
}

func (s *simulation) runAfter(delay time.Duration, callback func()) {
	s.scheduleEvent(delay, nil, callback)
}

// runFor executes all events of the next duration.
func (s *simulation) runFor(duration time.Duration) {
	end, instantCount := s.now+duration, 0
	for len(s.events) > 0 && s.events[0].at <= end {
		next := heap.Pop(&s.events).(*event)
		if next.at > s.now {
			s.now, instantCount = next.at, 0
		} else if instantCount++; instantCount > maxEventsPerInstant {
			s.failf("livelock: %d events without progress of time", instantCount)
		}
		if next.owner == nil {
			next.callback()
		} else {
			next.owner.postCallback(next.lane, next.callback)
		}
	}
	s.now = end
}

// runUntil polls findObstacle until it returns nil, and fails with its last error after timeout.
func (s *simulation) runUntil(timeout, interval time.Duration, findObstacle func() error) {
	for end := s.now + timeout; ; s.runFor(min(interval, end-s.now)) {
		if err := findObstacle(); err == nil {
			return
		} else if s.now >= end {
			s.failf("after waiting %v: %v", timeout, err)
		}
	}
}

// skipTime advances all clocks without executing events, as if every machine were suspended.
func (s *simulation) skipTime(duration time.Duration) {
	s.tracef("skip %v", duration)
	s.now += duration
}

func (s *simulation) drawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(s.random.Int64N(int64(maximum-minimum)+1))
}

func (s *simulation) drawChance(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

func drawElement[T any](s *simulation, elements []T) T {
	return elements[s.random.IntN(len(elements))]
}

// drawSubset returns count distinct elements in random order.
func drawSubset[T any](s *simulation, elements []T, count int) []T {
	subset := make([]T, count)
	for index, source := range s.random.Perm(len(elements))[:count] {
		subset[index] = elements[source]
	}
	return subset
}
