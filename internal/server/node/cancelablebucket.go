package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pilgrim-cloud/declog/internal/store/archive"
)

// abandonTimeout is the duration after which a closing session abandons an operation on the archive directory.
const abandonTimeout = time.Second

// abandonedWrites holds the writes to the archive directory that earlier sessions left running. The zero value is empty.
type abandonedWrites struct {
	mutex      sync.Mutex
	operations []*diskOperation
}

func (w *abandonedWrites) addOperation(operation *diskOperation) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.operations = append(w.operations, operation)
}

// waitUntilDone returns nil once all writes have ended, unless ctx has ended.
func (w *abandonedWrites) waitUntilDone(ctx context.Context) error {
	w.mutex.Lock()
	operations := slices.Clone(w.operations)
	w.mutex.Unlock()
	for _, operation := range operations {
		select {
		case <-operation.done:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// cancelableBucket ends the calls on an object store with ctx, so that a stalled mount or credential_process does not block the next session.
// Each call first waits for the abandoned writes, which could otherwise invalidate its result.
type cancelableBucket struct {
	ctx       context.Context
	directory archive.Bucket
	abandoned *abandonedWrites
}

func runBucketOperation[Result any](b cancelableBucket, isWrite bool, call func() (Result, error)) (Result, error) {
	var zero, result Result
	err := b.abandoned.waitUntilDone(b.ctx)
	if err != nil {
		return zero, err
	}
	operation := &diskOperation{startedAt: time.Now(), done: make(chan struct{})}
	go func() {
		defer close(operation.done)
		result, err = call()
	}()
	if operation.waitUntilDone(b.ctx, abandonTimeout) {
		return result, err
	}
	if isWrite {
		b.abandoned.addOperation(operation)
	}
	return zero, b.ctx.Err()
}

func (b cancelableBucket) Put(key string, object []byte) error {
	_, err := runBucketOperation(b, true, func() (struct{}, error) { return struct{}{}, b.directory.Put(key, object) })
	return err
}

func (b cancelableBucket) Delete(key string) error {
	_, err := runBucketOperation(b, true, func() (struct{}, error) { return struct{}{}, b.directory.Delete(key) })
	return err
}

func (b cancelableBucket) Get(key string) ([]byte, error) {
	return runBucketOperation(b, false, func() ([]byte, error) { return b.directory.Get(key) })
}

func (b cancelableBucket) GetRange(key string, offset, length uint64) ([]byte, error) {
	return runBucketOperation(b, false, func() ([]byte, error) { return b.directory.GetRange(key, offset, length) })
}

func (b cancelableBucket) List(directoryKey string) ([]string, error) {
	return runBucketOperation(b, false, func() ([]string, error) { return b.directory.List(directoryKey) })
}

func (b cancelableBucket) ListVersions(directoryKey string) (map[string]string, error) {
	return runBucketOperation(b, false, func() (map[string]string, error) {
		return b.directory.ListVersions(directoryKey)
	})
}
