package gateway

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"
)

// noTimeout is for a task that ends by itself.
const noTimeout = time.Duration(math.MaxInt64)

// task is work that can outlast the request that started it.
type task[T any] struct {
	done  chan struct{}
	value T
	err   error
}

// startTask calls run in a goroutine of group, with a context that ends with ctx or after timeout.
func startTask[T any](ctx context.Context, group *sync.WaitGroup, timeout time.Duration, run func(context.Context) (T, error)) *task[T] {
	t := &task[T]{done: make(chan struct{})}
	group.Go(func() {
		defer close(t.done)
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		t.value, t.err = run(ctx)
	})
	return t
}

func (t *task[T]) waitForValue(ctx context.Context) (value T, _ error) {
	select {
	case <-t.done:
		return t.value, t.err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

// getValue does not wait.
func (t *task[T]) getValue() (value T, _ error) {
	select {
	case <-t.done:
		return t.value, t.err
	default:
		return value, errors.New("the task is still running")
	}
}

// waitForDelay reports whether delay has passed before ctx ended.
func waitForDelay(ctx context.Context, delay time.Duration) bool {
	select {
	case <-time.After(delay):
		return true
	case <-ctx.Done():
		return false
	}
}
