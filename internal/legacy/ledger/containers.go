package ledger

import (
	"container/heap"
	"iter"
	"slices"
)

// linkedList is a doubly linked list whose links are fields of its values, so it allocates nothing. The zero value is empty.
type linkedList[T any] struct{ first, last *link[T] }

// link is a value's membership in at most one list. The zero value is in none.
type link[T any] struct {
	list           *linkedList[T]
	previous, next *link[T]
	value          *T
}

// listValues iterates from the oldest value. The loop body may remove the current one.
func (l *linkedList[T]) listValues() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for current := l.first; current != nil; {
			next := current.next
			if !yield(current.value) {
				return
			}
			current = next
		}
	}
}

// moveTo removes value from its current list and appends it to target.
func (k *link[T]) moveTo(target *linkedList[T], value *T) {
	k.remove()
	if *k = (link[T]{list: target, previous: target.last, value: value}); target.last == nil {
		target.first = k
	} else {
		target.last.next = k
	}
	target.last = k
}

func (k *link[T]) remove() {
	if k.list == nil {
		return
	}
	if k.previous == nil {
		k.list.first = k.next
	} else {
		k.previous.next = k.next
	}
	if k.next == nil {
		k.list.last = k.previous
	} else {
		k.next.previous = k.previous
	}
	*k = link[T]{}
}

// timerHeap is a min-heap of timers by atMs.
type timerHeap []timer

type timer struct {
	atMs     int64
	proposal *proposal
	number   *timerNumber
}

// timerNumber is a field of a proposal: one more than the index of its timer in a timerHeap, or 0.
type timerNumber uint32

// setTimer replaces the proposal's timer. An atMs of 0 cancels it.
func (h *timerHeap) setTimer(p *proposal, number *timerNumber, atMs int64) {
	if *number != 0 {
		heap.Remove(h, int(*number-1))
		*number = 0
	}
	if atMs != 0 {
		*h = append(*h, timer{atMs: atMs, proposal: p, number: number})
		*number = timerNumber(len(*h))
		heap.Fix(h, len(*h)-1) // heap.Push would allocate.
	}
}

// visitDue visits the proposals whose time is at most nowMs, in the subtree at index. visit must not change the heap.
func (h timerHeap) visitDue(index int, nowMs int64, visit func(*proposal)) {
	if index < len(h) && h[index].atMs <= nowMs {
		visit(h[index].proposal)
		h.visitDue(2*index+1, nowMs, visit)
		h.visitDue(2*index+2, nowMs, visit)
	}
}

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(a, b int) bool { return h[a].atMs < h[b].atMs }

func (h timerHeap) Swap(a, b int) {
	h[a], h[b] = h[b], h[a]
	*h[a].number, *h[b].number = timerNumber(a+1), timerNumber(b+1)
}

func (h *timerHeap) Push(value any) { *h = append(*h, value.(timer)) }

// Pop returns nil, because no caller needs the timer.
func (h *timerHeap) Pop() any {
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return nil
}

// spareValues holds zero values that Prepare has allocated, which keeps the allocator and its page faults out of Execute.
type spareValues[T any] []*T

func (s *spareValues[T]) takeValue() *T {
	if len(*s) == 0 {
		return new(T)
	}
	value := (*s)[0]
	(*s)[0], *s = nil, (*s)[1:]
	return value
}
