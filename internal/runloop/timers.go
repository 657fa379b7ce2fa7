package runloop

import (
	"container/heap"
	"time"
)

type timer struct {
	deadline time.Duration
	sequence uint64
	callback func()
}

// timerElement repeats the deadline, so that a comparison among thousands of timers has no cache miss.
type timerElement struct {
	deadline time.Duration
	timer    *timer
}

// timerHeap implements heap.Interface. It orders timers by deadline, then by creation.
type timerHeap struct {
	timers       []timerElement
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
	return h.timers[0].timer
}

func (h *timerHeap) Len() int { return len(h.timers) }

func (h *timerHeap) Less(i, j int) bool {
	a, b := h.timers[i], h.timers[j]
	return a.deadline < b.deadline || a.deadline == b.deadline && a.timer.sequence < b.timer.sequence
}

func (h *timerHeap) Swap(i, j int) { h.timers[i], h.timers[j] = h.timers[j], h.timers[i] }

func (h *timerHeap) Push(value any) {
	added := value.(*timer)
	h.timers = append(h.timers, timerElement{added.deadline, added})
}

func (h *timerHeap) Pop() any {
	lastIndex := len(h.timers) - 1
	last := h.timers[lastIndex].timer
	h.timers[lastIndex] = timerElement{}
	h.timers = h.timers[:lastIndex]
	return last
}
