package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/verify"
)

const (
	ballotPageBlocks = 64
	// maxPendingBlocks exceeds the default decision deadline at 10 ms per block. An entry that was pending for longer needs its full certificate.
	maxPendingBlocks = 16384
	// The cache keeps the pages of the pending proposals. Its bytes are those of the received ballots.
	maxCachedPages, maxCachedBallotBytes = 2 * maxPendingBlocks / ballotPageBlocks, 512 << 20
	maxParallelPages                     = 8
)

// pageKey selects the page with the heights from number*ballotPageBlocks+1 on, as verified under the committee of epoch.
type pageKey struct{ epoch, number uint64 }

func getPageNumber(height uint64) uint64 { return (height - 1) / ballotPageBlocks }

// pageQuery selects the page that has the block at height. The page may lack later blocks, if the log ended there.
type pageQuery struct {
	committee *signing.Committee
	height    uint64
}

func (q pageQuery) getKey() pageKey { return pageKey{q.committee.Epoch, getPageNumber(q.height)} }

// pageQueries holds the query with the greatest height for each page.
type pageQueries map[pageKey]pageQuery

func (queries pageQueries) addQuery(query pageQuery) {
	if query.height > queries[query.getKey()].height {
		queries[query.getKey()] = query
	}
}

// loadPages calls loadPage for several queries at once.
func (queries pageQueries) loadPages(loadPage func(pageQuery) (*fetchedPage, error)) (map[pageKey]*verify.BallotPage, error) {
	var mutex sync.Mutex
	pages := map[pageKey]*verify.BallotPage{}
	group, failure := errgroup.WithContext(context.Background())
	group.SetLimit(maxParallelPages)
	for _, query := range slices.SortedFunc(maps.Values(queries), func(a, b pageQuery) int { return cmp.Compare(a.height, b.height) }) {
		group.Go(func() error {
			if failure.Err() != nil {
				return failure.Err()
			}
			page, err := loadPage(query)
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				pages[query.getKey()] = page.BallotPage
			}
			return err
		})
	}
	return pages, group.Wait()
}

// pageSlot is an element of the cache. Its mutex is held during a fetch, so that concurrent batches share that.
type pageSlot struct {
	mutex sync.Mutex
	page  *fetchedPage
	// byteCount is guarded by ballotCache.mutex.
	byteCount int
}

// fetchedPage has a mutex that is held during its resolution, which takes those of earlier slots. A fetch waits for no resolution.
type fetchedPage struct {
	*verify.BallotPage
	mutex      sync.Mutex
	isResolved bool
}

// ballotCache fetches and keeps pages of ballots. It is safe for concurrent use.
type ballotCache struct {
	client       *Client
	fetchTimeout time.Duration
	// source, if not nil, is asked first. With a source for each page, one liar would spoil every entry that spans many pages.
	source atomic.Pointer[endpoint]

	mutex     sync.Mutex
	slots     *simplelru.LRU[pageKey, *pageSlot]
	byteCount int
}

func newBallotCache(client *Client, fetchTimeout time.Duration) *ballotCache {
	c := &ballotCache{client: client, fetchTimeout: fetchTimeout}
	c.slots, _ = simplelru.NewLRU(maxCachedPages, func(_ pageKey, evicted *pageSlot) { c.byteCount -= evicted.byteCount }) // It fails only for a size below 1.
	return c
}

// resolvePages returns, for each of decisions, the resolved pages of the blocks in which it was pending.
func (c *ballotCache) resolvePages(ctx context.Context, decisions []*verify.Decision) ([][]*verify.BallotPage, error) {
	queries, keys := pageQueries{}, make([][]pageKey, len(decisions))
	for position, decision := range decisions {
		firstHeight, lastHeight := decision.Entry.GetDecision().GetFirstHeight(), decision.Entry.GetHeight()
		if firstHeight == 0 || lastHeight-firstHeight > maxPendingBlocks {
			continue
		}
		for number := getPageNumber(firstHeight); number <= getPageNumber(lastHeight); number++ {
			query := pageQuery{decision.Configuration.Committee, min((number+1)*ballotPageBlocks, lastHeight)}
			queries.addQuery(query)
			keys[position] = append(keys[position], query.getKey())
		}
	}
	resolved, err := queries.loadPages(func(query pageQuery) (*fetchedPage, error) { return c.resolvePage(ctx, query) })
	if err != nil {
		return nil, err
	}
	pages := make([][]*verify.BallotPage, len(decisions))
	for position := range decisions {
		for _, key := range keys[position] {
			pages[position] = append(pages[position], resolved[key])
		}
	}
	return pages, nil
}

func (c *ballotCache) resolvePage(ctx context.Context, query pageQuery) (*fetchedPage, error) {
	page, err := c.loadPage(ctx, query)
	if err != nil {
		return nil, err
	}
	page.mutex.Lock()
	defer page.mutex.Unlock()
	if page.isResolved {
		return page, nil
	}
	queries := pageQueries{}
	for _, height := range page.ListEarlierHeights(maxPendingBlocks) {
		queries.addQuery(pageQuery{query.committee, height})
	}
	earlier, err := queries.loadPages(func(query pageQuery) (*fetchedPage, error) { return c.loadPage(ctx, query) })
	if err != nil {
		return nil, err
	}
	page.ResolveStatements(func(height uint64) []signing.Digest {
		if found := earlier[pageQuery{query.committee, height}.getKey()]; found != nil {
			return found.GetAttemptIDs(height)
		}
		return nil
	})
	page.isResolved = true
	return page, nil
}

// loadPage returns a page that may be unresolved.
func (c *ballotCache) loadPage(ctx context.Context, query pageQuery) (*fetchedPage, error) {
	ctx, cancel := context.WithTimeout(ctx, c.fetchTimeout)
	defer cancel()
	slot := c.getSlot(query.getKey())
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.page == nil || slot.page.GetEndHeight() <= query.height {
		firstHeight := getPageNumber(query.height)*ballotPageBlocks + 1
		received, err := c.fetchBlocks(ctx, firstHeight, query.height)
		if err != nil {
			return nil, fmt.Errorf("read the ballots from height %d: %w", firstHeight, err)
		}
		slot.page = &fetchedPage{BallotPage: verify.NewBallotPage(query.committee, firstHeight, received.GetBlocks())}
		c.chargeSlot(query.getKey(), proto.Size(received))
	}
	return slot.page, nil
}

func (c *ballotCache) getSlot(key pageKey) *pageSlot {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	slot, isCached := c.slots.Get(key)
	if !isCached {
		slot = &pageSlot{}
		c.slots.Add(key, slot)
	}
	return slot
}

func (c *ballotCache) chargeSlot(key pageKey, byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if slot, isCached := c.slots.Peek(key); isCached {
		slot.byteCount, c.byteCount = byteCount, c.byteCount+byteCount-slot.byteCount
	}
	for c.byteCount > maxCachedBallotBytes {
		c.slots.RemoveOldest()
	}
}

// fetchBlocks returns the blocks of a page, at least up to requiredHeight.
func (c *ballotCache) fetchBlocks(ctx context.Context, firstHeight, requiredHeight uint64) (*pb.ReadBallotsResponse, error) {
	received, startedAt := &pb.ReadBallotsResponse{}, time.Now()
	for len(received.GetBlocks()) < ballotPageBlocks && !received.GetIsLast() {
		request := &pb.ReadBallotsRequest{FirstHeight: firstHeight + uint64(len(received.GetBlocks())), MaxCount: uint32(ballotPageBlocks - len(received.GetBlocks()))}
		send := func(ctx context.Context, target *endpoint, _ []*sentRequest) (*pb.ReadBallotsResponse, error) {
			response, err := target.getService().ReadBallots(ctx, request)
			switch count := uint64(len(response.GetBlocks())); {
			case err != nil:
			case count > uint64(request.GetMaxCount()) || count == 0 && !response.GetIsLast():
				err = newVerificationError("received %d blocks, expected 1 to %d", count, request.GetMaxCount())
			case response.GetIsLast() && request.GetFirstHeight()+count <= requiredHeight:
				err = fmt.Errorf("validator has not finalized block %d", requiredHeight)
			}
			if err == nil && time.Since(startedAt) < slowPageTime {
				c.source.CompareAndSwap(nil, target)
			} else {
				c.source.CompareAndSwap(target, nil)
			}
			return response, err
		}
		response, err := execute(ctx, c.client.pool, operation[*pb.ReadBallotsResponse]{send: send, hedgeDelay: pageHedgeDelay, first: c.source.Load()})
		if err != nil {
			return nil, err
		}
		received.Blocks, received.IsLast = append(received.Blocks, response.GetBlocks()...), response.GetIsLast()
	}
	return received, nil
}
