// Package resumable lets a judge call outlive its caller, so that a later caller with the same ID gets its result instead of a second draw.
package resumable

import (
	"context"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/expirable"

	"github.com/pilgrim-cloud/declog/judge"
	"github.com/pilgrim-cloud/declog/justification"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// Retention is the time for which a call runs without a caller, and for which a judgment is kept.
	Retention        = 2 * time.Minute
	maxJudgmentCount = 1 << 14
	// maxRationaleBytes bounds the memory of a kept judgment. A validator omits a longer rationale.
	maxRationaleBytes = 64 << 10
)

// IdentifyCase returns the same ID for all attempts of one proposal under one policy and judge version.
func IdentifyCase(c *justification.Case) signing.Digest {
	return signing.Hash("judge-case", c.ProposalID[:], c.Policy.Digest[:], []byte(c.JudgeVersion))
}

// Calls runs at most one call per ID. It is safe for concurrent use.
//
//	State     Ends when
//	awaited   the call returns, or its last caller leaves: that cancels it, unless the caller may return
//	detached  the call returns, a caller arrives, or Retention has passed, which cancels it
//	finished  Retention has passed, newer judgments evict it, or DeleteJudgment is called. An error is not kept
type Calls struct {
	mutex    sync.Mutex
	running  map[signing.Digest]*call
	finished *expirable.LRU[signing.Digest, judge.Judgment]
}

type call struct {
	cancel      context.CancelFunc
	callerCount int
	detachedAt  time.Time
	// done is closed once judgment and err are set.
	done     chan struct{}
	judgment judge.Judgment
	err      error
}

// NewCalls returns an empty table.
func NewCalls() *Calls {
	return &Calls{running: map[signing.Digest]*call{}, finished: expirable.NewLRU[signing.Digest, judge.Judgment](maxJudgmentCount, nil, Retention)}
}

// RunCall returns the result of the call with id, which it starts with judgeCase if there is none. The caller must not modify the judgment.
// If ctx ends first, mayReturn reports whether the call is to continue for a later caller.
func (c *Calls) RunCall(ctx context.Context, id signing.Digest, mayReturn func() bool, judgeCase func(context.Context) (judge.Judgment, error)) (judge.Judgment, error) {
	c.mutex.Lock()
	if judgment, isFinished := c.finished.Get(id); isFinished {
		c.mutex.Unlock()
		return judgment, nil
	}
	current := c.running[id]
	if current == nil {
		current = c.startCall(context.WithoutCancel(ctx), id, judgeCase)
	}
	current.callerCount++
	c.mutex.Unlock()

	select {
	case <-current.done:
		return current.judgment, current.err
	case <-ctx.Done():
	}
	c.mutex.Lock()
	current.callerCount, current.detachedAt = current.callerCount-1, time.Now()
	c.mutex.Unlock()
	if mayReturn() {
		time.AfterFunc(Retention, func() { c.cancelDetached(id, current, Retention) })
	} else {
		c.cancelDetached(id, current, 0)
	}
	return judge.Judgment{}, ctx.Err()
}

// DeleteJudgment makes the next RunCall with id start a new call, if the last one has finished.
func (c *Calls) DeleteJudgment(id signing.Digest) { c.finished.Remove(id) }

// startCall requires the mutex.
func (c *Calls) startCall(ctx context.Context, id signing.Digest, judgeCase func(context.Context) (judge.Judgment, error)) *call {
	started := &call{done: make(chan struct{})}
	ctx, started.cancel = context.WithCancel(ctx)
	c.running[id] = started
	go func() {
		defer close(started.done)
		defer started.cancel()
		started.judgment, started.err = judgeCase(ctx)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.running[id] != started {
			return
		}
		if delete(c.running, id); started.err == nil {
			kept := started.judgment
			if len(kept.Rationale) > maxRationaleBytes {
				kept.Rationale = ""
			}
			c.finished.Add(id, kept)
		}
	}()
	return started
}

// cancelDetached cancels the call if it has had no caller for minDuration.
func (c *Calls) cancelDetached(id signing.Digest, detached *call, minDuration time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.running[id] == detached && detached.callerCount == 0 && time.Since(detached.detachedAt) >= minDuration {
		delete(c.running, id)
		detached.cancel()
	}
}
