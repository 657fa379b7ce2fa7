package secrets

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync"
)

// ErrWorkLimit means that a Scanner stopped without a result, because it had reached its maxWorkBytes.
var ErrWorkLimit = errors.New("scan for secrets has reached its work limit")

// addWork counts bytes that are read or allocated. After its first error, it always returns one.
func (s *Scanner) addWork(byteCount int) error {
	if s.remainingWorkBytes.Add(-int64(byteCount)) < 0 {
		return ErrWorkLimit
	}
	return s.getContextError()
}

// maxOrdinaryMemoryBytes suffices for one compressed stream: its dictionary, a segment and a copy of that.
const maxOrdinaryMemoryBytes = 3 * segmentBytes

// holdMemory counts a buffer until the call of release.
func (s *Scanner) holdMemory(byteCount int) (release func()) {
	if s.heldBytes += byteCount; s.heldBytes > maxOrdinaryMemoryBytes && s.BeforeLargeMemory != nil {
		s.BeforeLargeMemory()
		s.BeforeLargeMemory = nil
	}
	return func() { s.heldBytes -= byteCount }
}

// meteredReader counts its bytes as work, and keeps its first error.
type meteredReader struct {
	scanner   *Scanner
	source    io.Reader
	byteCount int
	err       error
}

func (s *Scanner) newMeteredReader(source io.Reader) *meteredReader {
	return &meteredReader{scanner: s, source: source}
}

func (r *meteredReader) Read(buffer []byte) (readCount int, _ error) {
	if r.err == nil {
		readCount, r.err = r.source.Read(buffer)
		r.byteCount, r.err = r.byteCount+readCount, cmp.Or(r.scanner.addWork(readCount), r.err)
	}
	if r.err != nil {
		r.source = nil // Frees a decoder's dictionary before its output is scanned.
	}
	return readCount, r.err
}

// runTasks returns the error of the first task that has one.
func (s *Scanner) runTasks(tasks []func() error, isParallel bool) error {
	results := make([]error, len(tasks))
	var group sync.WaitGroup
	for index, task := range tasks {
		if isParallel && s.extraWorkers.TryAcquire(1) {
			group.Go(func() {
				defer s.extraWorkers.Release(1)
				results[index] = runWithRecovery(task)
			})
		} else if results[index] = runWithRecovery(task); results[index] != nil {
			break
		}
	}
	group.Wait()
	return cmp.Or(results...)
}

// errPanic refuses content on which a decoder has panicked. Validators scan what any proposer sends, and must not crash.
var errPanic = errors.New("scan for secrets has failed")

func runWithRecovery(task func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", errPanic, cause)
		}
	}()
	return task()
}
