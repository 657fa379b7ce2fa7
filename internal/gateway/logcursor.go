package gateway

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/pilgrim-cloud/declog/client"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/verify"
)

// logCursor is the position of an index of the log. Concurrent requests share one search, which outlasts them.
type logCursor struct {
	// indexEntries covers at least the entries from firstIndex on that the log has when it is called.
	indexEntries func(ctx context.Context, firstIndex uint64) error

	mutex sync.Mutex
	// nextIndex follows the indexed entries.
	nextIndex uint64
	search    *task[struct{}]
}

// advanceCursor returns nil once c has indexed the entries that this instance knows to exist.
func (p *pipeline) advanceCursor(ctx context.Context, c *logCursor) error {
	for endIndex := p.knownLogSize.Load(); ; {
		search := p.startSearch(c, endIndex)
		if search == nil {
			return nil
		} else if _, err := search.waitForValue(ctx); err != nil {
			return err
		}
	}
}

// startSearch returns the running search of c, or nil if c has reached endIndex.
func (p *pipeline) startSearch(c *logCursor, endIndex uint64) *task[struct{}] {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.nextIndex >= endIndex {
		return nil
	} else if c.search == nil {
		firstIndex, logSize := c.nextIndex, p.knownLogSize.Load()
		c.search = startTask(p.lifetime, &p.background, noTimeout, func(ctx context.Context) (struct{}, error) {
			err := c.indexEntries(ctx, firstIndex)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if c.search = nil; err == nil {
				c.nextIndex = logSize
			}
			return struct{}{}, err
		})
	}
	return c.search
}

// raiseKnownLogSize takes the size of a verified prefix of the log.
func (p *pipeline) raiseKnownLogSize(logSize uint64) {
	for known := p.knownLogSize.Load(); known < logSize && !p.knownLogSize.CompareAndSwap(known, logSize); {
		known = p.knownLogSize.Load()
	}
}

// searchRecent yields the retained entries from firstIndex on that match query. If firstIndex is 0, it omits those older than maxAge.
func (p *pipeline) searchRecent(ctx context.Context, query *pb.SearchQuery, firstIndex uint64, maxAge time.Duration) iter.Seq2[*verify.Decision, error] {
	return func(yield func(*verify.Decision, error) bool) {
		if firstIndex == 0 {
			last, err := p.cluster.WaitByIndex(ctx, p.knownLogSize.Load()-1) // A local clock that is ahead would hide entries.
			if err != nil {
				yield(nil, err)
				return
			}
			query.FirstTimeMs = max(min(last.Entry.GetLedgerTimeMs(), time.Now().UnixMilli())-maxAge.Milliseconds(), 0)
		}
		for entry, err := range p.cluster.Search(ctx, query, firstIndex) {
			if errors.Is(err, client.ErrIncompleteSearch) || !yield(entry, err) {
				return
			}
		}
	}
}

// followLog indexes the escalations and withdrawals of all instances, and closes loaded after its first search.
// It finds an escalation before validators evict its key, because operators may need days.
func (p *pipeline) followLog(loaded chan<- struct{}) {
	interval := min(p.getIdempotencyWindow()/4, maxIndexInterval)
	p.refreshIndexes()
	close(loaded)
	for waitForDelay(p.lifetime, interval) {
		p.refreshIndexes()
	}
}

func (p *pipeline) refreshIndexes() {
	if err := p.loadIndexes(p.lifetime); err != nil && p.lifetime.Err() == nil {
		p.logger.Warn("search for escalations and withdrawals failed", "error", err)
	}
}

func (p *pipeline) loadIndexes(ctx context.Context) error {
	startedAt := time.Now()
	logSize, err := p.cluster.GetLogSize(ctx)
	if err != nil {
		return err
	}
	p.raiseKnownLogSize(logSize)
	err = errors.Join(p.advanceCursor(ctx, &p.withdrawalCursor), p.advanceCursor(ctx, &p.escalationCursor))
	if err == nil {
		p.indexedAt.Store(&startedAt)
	}
	return err
}

// requireEscalationIndex returns nil once the index has each escalation whose key the validators may have evicted.
func (p *pipeline) requireEscalationIndex(ctx context.Context) error {
	if indexedAt := p.indexedAt.Load(); indexedAt != nil && measureAge(*indexedAt) < p.getIdempotencyWindow()/2 {
		return nil
	}
	if err := p.loadIndexes(ctx); err != nil {
		return fmt.Errorf("search for a withdrawal or an escalation of the call: %w", err)
	}
	return nil
}

func (p *pipeline) getIdempotencyWindow() time.Duration {
	return time.Duration(p.cluster.GetLog().GetIdempotencyWindowMs()) * time.Millisecond
}
