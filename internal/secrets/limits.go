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

// The work on an item is at most linear in its size. Audit logs take 5 units per byte, text full of keywords 40 to 80, logs in gzip 90, and a table that gzip shrinks 20-fold over 300.
const baseItemWorkBytes, maxWorkPerItemByte = 1 << 20, 512

var errCostlyItem = fmt.Errorf("it cannot be scanned for secrets within %d times its size in work; submit it uncompressed, or without repeated keywords such as \"token\"", maxWorkPerItemByte)

// addWork counts bytes that are read or allocated. After its first error, it always returns one for the same item.
func (s *Scanner) addWork(byteCount int) error {
	switch remainingBytes := s.remainingWorkBytes.Add(-int64(byteCount)); {
	case remainingBytes < s.itemLimitBytes:
		return errCostlyItem
	case remainingBytes < 0:
		return ErrWorkLimit
	}
	return s.getContextError()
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
