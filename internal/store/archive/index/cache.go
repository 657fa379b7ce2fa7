package index

import (
	"bytes"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
)

// Run sizes are distinct powers of two, so all runs below a limit take less than twice that limit, and a third of that has
// the IDs. Larger runs bypass the cache, because their random reads would evict the others.
const (
	// maxCachedPages take 32 MiB, and maxCachedTails about 18 MiB.
	maxCachedPages = 1024
	maxCachedTails = 2048
	// maxPageCachedTables is the greatest length of a run whose pages are cached.
	maxPageCachedTables = 8
)

// digestCache holds verified bytes by their digest, so none can be outdated. It is safe for concurrent use. The zero value holds nothing.
type digestCache struct {
	values *lru.Cache[tableDigest, []byte]
}

func newDigestCache(size int) digestCache {
	values, _ := lru.New[tableDigest, []byte](size) // It fails only if size is not positive.
	return digestCache{values}
}

// getJoined returns the concatenation of the values of the concatenated digests, or nil if one is absent.
func (c digestCache) getJoined(digests []byte) []byte {
	if c.values == nil {
		return nil
	}
	var values [][]byte
	for digest := range slices.Chunk(digests, digestBytes) {
		value, isCached := c.values.Get(tableDigest(digest))
		if values = append(values, value); !isCached {
			return nil
		}
	}
	return bytes.Join(values, nil)
}

func (c digestCache) addValue(digest tableDigest, value []byte) {
	if c.values != nil {
		c.values.Add(digest, bytes.Clone(value))
	}
}

// tableCache spares a lookup both requests for a small run, and one for a run of up to maxCachedTails tables.
type tableCache struct{ tails, pages digestCache }

func newTableCache() tableCache {
	return tableCache{newDigestCache(maxCachedTails), newDigestCache(maxCachedPages)}
}

func (c tableCache) restrictTo(r *run) tableCache {
	switch {
	case len(r.tables) > maxCachedTails:
		return tableCache{}
	case len(r.tables) > maxPageCachedTables:
		return tableCache{tails: c.tails}
	}
	return c
}

// removeRun frees the values of a replaced run. Each merge replaces some, so they would fill the cache of any index.
func (c tableCache) removeRun(r *run) {
	for _, t := range r.tables {
		if tail, isCached := c.tails.values.Peek(t.tailDigest); isCached {
			for digest := range slices.Chunk(t.getPageDigests(tail), digestBytes) {
				c.pages.values.Remove(tableDigest(digest))
			}
			c.tails.values.Remove(t.tailDigest)
		}
	}
}
