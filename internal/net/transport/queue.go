package transport

import (
	"sync"
	"time"
)

const (
	// maxFrameAge is the time after which a queued frame is dropped. Senders have retransmitted by then.
	maxFrameAge = 10 * time.Second
	// frameOverheadBytes is added to each frame's size in the queue limits, to bound the number of small frames.
	frameOverheadBytes = 256
)

type queuedFrame struct {
	frame
	enqueuedAt time.Duration
}

// sendQueue holds the frames of one connection. It accepts a frame of any size while it is below maxBytes.
//
// At most one goroutine is the writer, which pops frames. It keeps that role until the queue is empty, so a frame is
// never left behind by a caller of acquireWriter that has failed.
type sendQueue struct {
	maxBytes int

	mutex       sync.Mutex
	frames      []queuedFrame
	queuedBytes int
	hasWriter   bool
}

// push drops the frame if the queue is full.
func (q *sendQueue) push(f frame, now time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.dropExpired(now)
	if q.queuedBytes < q.maxBytes {
		q.frames = append(q.frames, queuedFrame{frame: f, enqueuedAt: now})
		q.queuedBytes += f.size + frameOverheadBytes
	}
}

// acquireWriter makes the caller the writer, unless there is one or the queue is empty.
func (q *sendQueue) acquireWriter() (isAcquired bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isAcquired = !q.hasWriter && len(q.frames) > 0
	q.hasWriter = q.hasWriter || isAcquired
	return isAcquired
}

// releaseWriter ends the caller's role if the queue is empty.
func (q *sendQueue) releaseWriter() (isReleased bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.hasWriter = len(q.frames) > 0
	return !q.hasWriter
}

// pop removes the first frame, unless its size exceeds maxFrameBytes.
func (q *sendQueue) pop(now time.Duration, maxFrameBytes int) (f frame, exists bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.dropExpired(now)
	if len(q.frames) == 0 || q.frames[0].size > maxFrameBytes {
		return frame{}, false
	}
	return q.removeFirst(), true
}

func (q *sendQueue) dropExpired(now time.Duration) {
	for len(q.frames) > 0 && now-q.frames[0].enqueuedAt > maxFrameAge {
		q.removeFirst()
	}
}

func (q *sendQueue) removeFirst() frame {
	first := q.frames[0].frame
	q.frames[0] = queuedFrame{}
	q.queuedBytes -= first.size + frameOverheadBytes
	if len(q.frames) == 1 {
		q.frames = q.frames[:0] // The usual case keeps its capacity, so the next push does not allocate.
	} else {
		q.frames = q.frames[1:]
	}
	return first
}
