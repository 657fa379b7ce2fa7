package audit

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	"github.com/pilgrim-cloud/declog/verify"
)

// StaleEndNotice describes a read whose end passed no read barrier.
const StaleEndNotice = "no quorum confirmed the end of the log, so later entries may be missing"

// LogRange selects consecutive entries.
type LogRange struct {
	FirstIndex uint64
	// Count is 0 for all entries to the end of the log or, with IsFollowed, until the context ends.
	Count      uint64
	IsFollowed bool
	// Timeout bounds the wait for each entry, unless IsFollowed is set.
	Timeout time.Duration
	// OnStaleEnd, if not nil, keeps the log of a stopped cluster readable. It is called if the end may be stale.
	OnStaleEnd func()
}

// GetEndIndex returns the index after the range.
func (r LogRange) GetEndIndex() uint64 {
	if r.Count == 0 || r.Count > math.MaxUint64-r.FirstIndex {
		return math.MaxUint64
	}
	return r.FirstIndex + r.Count
}

// EntryReader is LogRange.ReadEntries, or a function that skips entries which its caller would ignore.
type EntryReader func(r LogRange, ctx context.Context, cluster *client.Client, handleEntry func(*verify.Decision) error) error

// ReadEntries calls handleEntry for each verified entry of the range.
func (r LogRange) ReadEntries(ctx context.Context, cluster *client.Client, handleEntry func(*verify.Decision) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	entries := cluster.ReadCurrentLog(ctx, r.FirstIndex)
	if r.OnStaleEnd != nil {
		entries = cluster.ReadAvailableLog(ctx, r.FirstIndex, r.Timeout/2, r.OnStaleEnd)
	}
	if r.IsFollowed {
		entries, r.Timeout = cluster.FollowLog(ctx, r.FirstIndex), math.MaxInt64
	}
	stallTimer := time.AfterFunc(r.Timeout, func() { cancel(context.DeadlineExceeded) })
	defer stallTimer.Stop()
	for decision, err := range entries {
		switch {
		case errors.Is(context.Cause(ctx), context.DeadlineExceeded):
			return errors.Join(fmt.Errorf("no answer within %s", r.Timeout), err)
		case r.IsFollowed && ctx.Err() != nil:
			return nil
		case err != nil:
			return err
		}
		stallTimer.Stop() // A slow consumer of the output is not a stalled cluster.
		if err := handleEntry(decision); err != nil {
			return err
		}
		if decision.Index-r.FirstIndex+1 == r.Count {
			break
		}
		stallTimer.Reset(r.Timeout)
	}
	return nil
}
