package offline

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/archive/read"
	"github.com/pilgrim-cloud/declog/internal/store/objectstore"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// maxOfflineAttempts bounds one search for correct rows of a run.
	maxOfflineAttempts = 100_000
	// offlineHedgeDelay is the time after which a read also asks further object stores.
	offlineHedgeDelay = time.Second
	// candidateTimeout is the wait for the last stores when the end of a candidate anchor is read. That segment may never have been sealed.
	candidateTimeout = 10 * time.Second
	// A failed request is repeated for offlineRetryTimeout, after delays that double from minOfflineBackoff.
	offlineRetryTimeout = 10 * time.Second
	minOfflineBackoff   = 20 * time.Millisecond
)

// OfflineStore is an object store with retries and cached listings. It is safe for concurrent use.
type OfflineStore struct {
	Bucket objectstore.Bucket
	// index is the position among the stores. It selects the first shard to read, so that copies of a shared store give different ones.
	index           int
	listings        sync.Map // from a directory key to []string
	pendingListings singleflight.Group
	// isSuspect is set while the latest read of a row failed or is overdue. Such a store is asked last.
	isSuspect atomic.Bool
	// isDown is set from a request that has used up its retries until the next answer. Meanwhile no request is repeated.
	isDown atomic.Bool
	// hasTimedOut is set once the store has exceeded candidateTimeout.
	hasTimedOut atomic.Bool
}

// retryRequest repeats request while its error is neither a loss nor that of a local file.
func retryRequest[T any](s *OfflineStore, request func() (T, error)) (result T, err error) {
	deadline := time.Now().Add(offlineRetryTimeout)
	for backoff := minOfflineBackoff; ; backoff *= 2 {
		result, err = request()
		if _, isLocal := errors.AsType[*fs.PathError](err); err == nil || objectstore.IsLoss(err) || isLocal {
			s.isDown.Store(false)
			return result, err
		}
		if s.isDown.Load() || backoff > minOfflineBackoff && time.Now().After(deadline) {
			s.isDown.Store(true)
			return result, err
		}
		time.Sleep(backoff)
	}
}

func (s *OfflineStore) listDirectory(directoryKey string) ([]string, error) {
	keys, err, _ := s.pendingListings.Do(directoryKey, func() (any, error) {
		if keys, isCached := s.listings.Load(directoryKey); isCached {
			return keys, nil
		}
		keys, err := retryRequest(s, func() ([]string, error) { return s.Bucket.List(directoryKey) })
		if err == nil {
			s.listings.Store(directoryKey, keys)
		}
		return keys, err
	})
	return keys.([]string), err
}

// offlineFetch restores one run from object stores.
type offlineFetch struct {
	read.Fetch
	logID   signing.Digest
	results chan rowResult
	// outstanding lists the store of each read that has no result yet.
	outstanding []*OfflineStore
	received    []read.ReceivedRow
	// searchedCount is the length of received at the latest exhaustive search.
	searchedCount int
	lastErr       error
}

type rowResult struct {
	store *OfflineStore
	rows  []read.ReceivedRow
	err   error
}

// restoreRun reads one row from each of t+1 object stores, then from all others, and then the further rows of stores
// that several validators share. Each stage starts if the earlier ones have not sufficed within offlineHedgeDelay.
func (o *Archive) restoreRun(requested format.Run) (*format.DecodedRun, error) {
	layout, err := o.readers.Env.GetLayout(requested.Segment)
	if err != nil {
		return nil, err
	}
	f := &offlineFetch{
		Fetch: read.Fetch{Run: requested, Layout: layout, Random: rand.New(rand.NewPCG(0, requested.Offset))},
		logID: o.readers.Env.Log.ID, results: make(chan rowResult, 2*len(o.stores)),
	}
	var stores, suspects []*OfflineStore
	for _, store := range o.stores {
		if store.isSuspect.Load() {
			suspects = append(suspects, store)
		} else {
			stores = append(stores, store)
		}
	}
	stores = append(stores, suspects...)
	firstCount := min(layout.GetDataShardCount(), len(stores))
	for stage, asked := range [][]*OfflineStore{stores[:firstCount], stores[firstCount:], stores} {
		for _, store := range asked {
			f.outstanding = append(f.outstanding, store)
			go func() { f.results <- f.readRows(store, stage == 2) }()
		}
		if decoded := f.collectRows(); decoded != nil {
			return decoded, nil
		}
	}
	for startedAt := time.Now(); len(f.outstanding) > 0 && !o.abandonStores(f.outstanding, time.Since(startedAt)); {
		if decoded := f.collectRows(); decoded != nil {
			return decoded, nil
		}
	}
	stores = slices.DeleteFunc(stores, func(store *OfflineStore) bool { return slices.Contains(f.outstanding, store) })
	if decoded := f.decodeFromSupplements(o.readers.Env, stores); decoded != nil {
		return decoded, nil
	}
	err = fmt.Errorf("%w: fewer than %d object stores returned correct shards of segment %d with distinct indexes", read.ErrUnavailable, layout.GetDataShardCount(), requested.Segment.GetNumber())
	if f.lastErr != nil {
		err = fmt.Errorf("%w; one failed with: %s", err, f.lastErr.Error())
	}
	return nil, err
}

// abandonStores reports whether the read of a candidate anchor stops waiting for outstanding, which may repeat a store.
// As for the anchors themselves, that applies only to at most t-f stores.
func (o *Archive) abandonStores(outstanding []*OfflineStore, waitTime time.Duration) bool {
	log := o.readers.Env.Log
	silent := slices.DeleteFunc(slices.Clone(o.stores), func(store *OfflineStore) bool { return !slices.Contains(outstanding, store) })
	if o.reportTimeout == nil || len(silent) > log.Committee.GetFaultTolerance()-log.ByzantineCount || len(o.stores)-len(silent) <= log.Committee.GetFaultTolerance()+log.ByzantineCount {
		return false
	}
	for _, store := range silent {
		if waitTime >= candidateTimeout && !store.hasTimedOut.Swap(true) {
			o.reportTimeout(store)
		}
	}
	return !slices.ContainsFunc(silent, func(store *OfflineStore) bool { return !store.hasTimedOut.Load() })
}

// collectRows waits for the outstanding reads, for at most offlineHedgeDelay. It returns nil if the rows do not suffice.
func (f *offlineFetch) collectRows() *format.DecodedRun {
	neededCount, timeout := f.Layout.GetDataShardCount(), time.After(offlineHedgeDelay)
	for isOverdue := false; len(f.outstanding) > 0 && !isOverdue; {
		select {
		case <-timeout:
			isOverdue = true
			for _, store := range f.outstanding {
				store.isSuspect.Store(true)
			}
		case result := <-f.results:
			position := slices.Index(f.outstanding, result.store)
			f.outstanding = slices.Delete(f.outstanding, position, position+1)
			f.received, f.lastErr = append(f.received, result.rows...), cmp.Or(result.err, f.lastErr)
			if len(result.rows) > 0 && len(f.received) >= neededCount {
				if decoded, _ := f.DecodeRows(f.received); decoded != nil {
					return decoded
				}
			}
		}
	}
	if len(f.received) == f.searchedCount {
		return nil
	}
	f.searchedCount = len(f.received)
	limit := float64(f.AttemptCount) + min(maxOfflineAttempts, read.AttemptsPerSubset*read.AttemptsPerSubset*read.CountSubsets(len(f.received), neededCount))
	for float64(f.AttemptCount) < limit {
		if decoded, _ := f.DecodeRows(f.received); decoded != nil {
			return decoded
		}
	}
	return nil
}

// readRows reads the row of the store's first shard or, if readsFurther is set, those of all its others.
// Only the keys say which shards a store holds. It reads no mutable field of f.
func (f *offlineFetch) readRows(store *OfflineStore, readsFurther bool) rowResult {
	keys, err := store.listDirectory(format.FormatDirectoryKey(f.logID, f.Segment.GetNumber()))
	formatKey := func(shardIndex int) string {
		return format.FormatObjectKey(f.logID, f.Segment.GetNumber(), format.GetHeaderRoot(f.Segment), shardIndex)
	}
	var shardIndexes []int
	for shardIndex := range f.Layout.GetShardCount() {
		if _, isListed := slices.BinarySearch(keys, formatKey(shardIndex)); isListed {
			shardIndexes = append(shardIndexes, shardIndex)
		}
	}
	result := rowResult{store: store, err: err}
	for position, shardIndex := range shardIndexes {
		if isFirst := position == store.index%len(shardIndexes); isFirst == readsFurther {
			continue
		}
		data, err := retryRequest(store, func() ([]byte, error) {
			return store.Bucket.GetRange(formatKey(shardIndex), f.Offset, f.Layout.GetRunSize(f.Run))
		})
		if result.err = cmp.Or(err, result.err); err == nil {
			result.rows = append(result.rows, read.ReceivedRow{Peer: shardIndex, ShardIndex: shardIndex, Data: data})
		}
	}
	if !readsFurther {
		store.isSuspect.Store(len(result.rows) == 0)
	}
	return result
}
