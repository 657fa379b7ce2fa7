package evidence

import (
	"bytes"
	"encoding/binary"
	"math"
	"sync"
	"sync/atomic"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/pilgrim-cloud/declog/bundle"
	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// minCachedSize is the content size below which an entry costs more than it saves.
	minCachedSize = 256
	// cacheEntryOverhead approximates the memory of an entry's map slot and list element.
	cacheEntryOverhead = 256
	// fingerprintCount sets how long a first occurrence is remembered: about 3 s at 2,000 bundles of 20 items a second.
	fingerprintCount = 1 << 17
	// omissionHitCount is the number of cache hits after which an ingress omits an item. An item is admitted
	// on its second occurrence, so the hits are a margin for receivers that process pushes later or in another order.
	omissionHitCount = 3
)

// cachedItem is a verified item. Its slices are never modified.
type cachedItem struct {
	content []byte
	secret  signing.Digest
	// getPacked returns this validator's own packContent(content), never a peer's bytes. Otherwise a faulty ingress could
	// insert another valid compression, and the re-encoding of each honest bundle that omits the item would fail.
	// It compresses at its first call, which the items of a bundle that is merely retried never reach.
	getPacked func() []byte
	hitCount  int
}

func (i *cachedItem) getCost() int { return 2*len(i.content) + cacheEntryOverhead }

// itemCache is a byte-bounded LRU cache of the items that occur in several bundles. It is safe for concurrent use.
// All validators receive the same bundles, so an ingress predicts its peers' caches from its own.
type itemCache struct {
	capacity int
	// fingerprints is a direct-mapped table of the digests seen once. It keeps unique items out of the cache.
	fingerprints []atomic.Uint32

	mutex     sync.Mutex
	items     *simplelru.LRU[signing.Digest, *cachedItem]
	usedBytes int
}

func newItemCache(capacity int) *itemCache {
	return &itemCache{
		capacity:     capacity,
		items:        mustCreate(simplelru.NewLRU[signing.Digest, *cachedItem](math.MaxInt, nil)),
		fingerprints: make([]atomic.Uint32, fingerprintCount),
	}
}

func (c *itemCache) isCacheable(size uint64) bool {
	return size >= minCachedSize && size <= uint64(c.capacity/16)
}

// findItem returns the item with the given digest and size, and counts a hit.
func (c *itemCache) findItem(digest signing.Digest, size uint64) (item cachedItem, isFound bool) {
	if !c.isCacheable(size) {
		return cachedItem{}, false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entry, isFound := c.items.Get(digest)
	if !isFound || uint64(len(entry.content)) != size {
		return cachedItem{}, false
	}
	entry.hitCount++
	return *entry, true
}

// observeItem notes verified content. If it occurred recently, observeItem admits it or counts a hit.
func (c *itemCache) observeItem(digest signing.Digest, content []byte) {
	if !c.isCacheable(uint64(len(content))) || !c.swapFingerprint(digest) {
		return
	}
	if _, isFound := c.findItem(digest, uint64(len(content))); isFound {
		return
	}
	entry := &cachedItem{content: bytes.Clone(content)} // The copy does not keep the bundle's buffer alive.
	_, entry.secret = bundle.HashContent(content)
	entry.getPacked = sync.OnceValue(func() []byte { return packContent(entry.content, nil) })

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.items.Contains(digest) {
		return
	}
	c.items.Add(digest, entry)
	for c.usedBytes += entry.getCost(); c.usedBytes > c.capacity; {
		_, oldest, _ := c.items.RemoveOldest()
		c.usedBytes -= oldest.getCost()
	}
}

// swapFingerprint stores the digest's fingerprint and reports whether it was already there.
func (c *itemCache) swapFingerprint(digest signing.Digest) bool {
	slot, fingerprint := binary.LittleEndian.Uint32(digest[:])%fingerprintCount, binary.LittleEndian.Uint32(digest[4:])
	return c.fingerprints[slot].Swap(fingerprint) == fingerprint
}
