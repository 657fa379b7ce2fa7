// Package logqueue decouples a service from its log output, which can block or fail for as long as its collector does.
package logqueue

import (
	"io"
	"slices"
	"sync"
	"time"
)

const (
	maxQueuedBytes = 1 << 20
	// Close waits for drainTimeout. It then keeps only the latest finalBytes, and waits for finalTimeout.
	drainTimeout = time.Second
	finalBytes   = 16 << 10
	finalTimeout = 2 * time.Second
)

// Writer queues each call of Write as one record, which a goroutine writes to the output. It is safe for concurrent
// use.
//
// Invariants:
//
//  1. Write neither blocks nor fails, because its caller may be the loop on which all commits depend.
//  2. A full queue drops its oldest records and never its latest, which may be the cause of an exit.
//  3. Each record is written or counted, and a notice with the count takes the position of those that were dropped.
type Writer struct {
	output       io.Writer
	formatNotice func(droppedCount uint64) []byte
	stopped      chan struct{}

	mutex sync.Mutex
	// changed signals a change of records or isClosed.
	changed     sync.Cond
	records     [][]byte
	queuedBytes int
	isClosed    bool
	// unreportedCount is the part of droppedCount that no notice has covered.
	droppedCount, unreportedCount uint64
}

// NewWriter starts the goroutine. formatNotice returns the record that reports droppedCount others.
func NewWriter(output io.Writer, formatNotice func(droppedCount uint64) []byte) *Writer {
	w := &Writer{output: output, formatNotice: formatNotice, stopped: make(chan struct{})}
	w.changed.L = &w.mutex
	go w.writeRecords()
	return w
}

// Write always returns len(record) and nil.
func (w *Writer) Write(record []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.records, w.queuedBytes = append(w.records, slices.Clone(record)), w.queuedBytes+len(record)
	w.dropOldest(maxQueuedBytes)
	w.changed.Signal()
	return len(record), nil
}

// CountDropped returns the number of records that were displaced from the queue, or whose write failed.
func (w *Writer) CountDropped() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.droppedCount
}

// Close waits until the queue is written, but for at most drainTimeout plus finalTimeout.
func (w *Writer) Close() {
	w.mutex.Lock()
	w.isClosed = true
	w.changed.Signal()
	w.mutex.Unlock()
	if w.waitUntilStopped(drainTimeout) {
		return
	}
	w.mutex.Lock()
	w.dropOldest(finalBytes)
	w.mutex.Unlock()
	w.waitUntilStopped(finalTimeout)
}

func (w *Writer) waitUntilStopped(timeout time.Duration) (isStopped bool) {
	select {
	case <-w.stopped:
		return true
	case <-time.After(timeout):
		return false
	}
}

// dropOldest and takeOldest require w.mutex.
func (w *Writer) dropOldest(maxBytes int) {
	for w.queuedBytes > maxBytes && len(w.records) > 1 {
		w.takeOldest()
		w.droppedCount++
		w.unreportedCount++
	}
}

func (w *Writer) takeOldest() []byte {
	record := w.records[0]
	w.records[0], w.records, w.queuedBytes = nil, w.records[1:], w.queuedBytes-len(record)
	return record
}

func (w *Writer) writeRecords() {
	defer close(w.stopped)
	isLineOpen := false
	writeLine := func(line []byte) (isWritten bool) {
		if isLineOpen { // A full disk has truncated the previous record.
			line = slices.Concat([]byte{'\n'}, line)
		}
		byteCount, err := w.output.Write(line)
		if byteCount > 0 {
			isLineOpen = err != nil && line[byteCount-1] != '\n'
		}
		return err == nil
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.records) > 0 || !w.isClosed {
		if len(w.records) == 0 {
			w.changed.Wait()
			continue
		}
		record, noticeCount := w.takeOldest(), w.unreportedCount
		w.mutex.Unlock()
		isReported := noticeCount > 0 && writeLine(w.formatNotice(noticeCount))
		isWritten := writeLine(record)
		w.mutex.Lock()
		if isReported {
			w.unreportedCount -= noticeCount
		}
		if !isWritten {
			w.droppedCount++
			w.unreportedCount++
		}
	}
}
