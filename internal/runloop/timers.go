package runloop

import (
	"cmp"
	"container/heap"
	"time"
)

type timer struct {
	deadline time.Duration
	sequence uint64
	callback func()
}

// timerHeap implements heap.Interface. It orders timers by deadline, then by creation.
type timerHeap struct {
	timers       []*timer
	nextSequence uint64
}

func (h *timerHeap) add(deadline time.Duration, callback func()) {
	heap.Push(h, &timer{deadline: deadline, sequence: h.nextSequence, callback: callback})
	h.nextSequence++
}

// getFirst returns the next timer to run, or nil.
func (h *timerHeap) getFirst() *timer {
	if len(h.timers) == 0 {
		return nil
	}
	return h.timers[0]
}

func (h *timerHeap) Len() int { return len(h.timers) }

func (h *timerHeap) Less(i, j int) bool {
	a, b := h.timers[i], h.timers[j]
	return cmp.Or(cmp.Compare(a.deadline, b.deadline), cmp.Compare(a.sequence, b.sequence)) < 0
}

func (h *timerHeap) Swap(i, j int) { h.timers[i], h.timers[j] = h.timers[j], h.timers[i] }

func (h *timerHeap) Push(value any) { h.timers = append(h.timers, value.(*timer)) }

func (h *timerHeap) Pop() any {
	lastIndex := len(h.timers) - 1
	last := h.timers[lastIndex]
	h.timers[lastIndex] = nil
	h.timers = h.timers[:lastIndex]
	return last
}
