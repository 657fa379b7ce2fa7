package ledger

import (
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// citedItemBytes is the size of a key, contentHash, supersededAfterMs, kindHash, isBound and allowsOlderItems, in this order.
	citedItemBytes = len(shortDigest{}) + 8 + 8 + 2 + 1 + 1
	// maxCitedItems is an hour of 36 refusals per second.
	maxCitedItems = 1 << 17
)

// citedItemTable holds the items that caused recent refusals. buckets is the state, oldest first, and itemsByKey indexes exactly its records.
type citedItemTable struct {
	buckets    []*bucket
	itemCount  int
	itemsByKey map[shortDigest][]citedItem
}

func appendCitedItem(encoded []byte, key shortDigest, item citedItem) []byte {
	encoded = binary.BigEndian.AppendUint64(append(encoded, key[:]...), item.contentHash)
	encoded = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(encoded, uint64(item.supersededAfterMs)), item.kindHash)
	return append(encoded, byte(protowire.EncodeBool(item.isBound)), byte(protowire.EncodeBool(item.allowsOlderItems)))
}

func decodeCitedItem(record []byte) (shortDigest, citedItem) {
	fields := record[len(shortDigest{}):]
	return shortDigest(record), citedItem{
		contentHash: binary.BigEndian.Uint64(fields), supersededAfterMs: int64(binary.BigEndian.Uint64(fields[8:])),
		kindHash: binary.BigEndian.Uint16(fields[16:]), isBound: fields[18] != 0, allowsOlderItems: fields[19] != 0,
	}
}

func (t *citedItemTable) indexItem(key shortDigest, item citedItem) {
	if t.itemsByKey == nil {
		t.itemsByKey = map[shortDigest][]citedItem{}
	}
	t.itemsByKey[key], t.itemCount = append(t.itemsByKey[key], item), t.itemCount+1
}

func (t *citedItemTable) unindexBucket(b *bucket) {
	for record := range slices.Chunk(b.data, citedItemBytes) {
		key, item := decodeCitedItem(record)
		index := slices.Index(t.itemsByKey[key], item)
		if t.itemsByKey[key] = slices.Delete(t.itemsByKey[key], index, index+1); len(t.itemsByKey[key]) == 0 {
			delete(t.itemsByKey, key)
		}
		t.itemCount--
	}
}

func (t *citedItemTable) restoreBucket(b bucket) error {
	if len(b.data)%citedItemBytes != 0 {
		return fmt.Errorf("bucket of cited items has %d bytes, expected a multiple of %d", len(b.data), citedItemBytes)
	}
	for record := range slices.Chunk(b.data, citedItemBytes) {
		t.indexItem(decodeCitedItem(record))
	}
	t.buckets = append(t.buckets, &b)
	return nil
}

// addCitedItem evicts the oldest bucket of a full table. Only its keys remain, as counts of the cooldown, so a flood of refusals
// can make a corrected change escalate, but cannot make an omission commit.
func (c *cooldown) addCitedItem(key shortDigest, item citedItem, nowMs int64) {
	t := &c.citedItems
	if t.itemCount == maxCitedItems {
		for record := range slices.Chunk(t.buckets[0].data, citedItemBytes) {
			c.exact.addDigest(hashEvictedKey(shortDigest(record)), nowMs)
		}
		t.unindexBucket(t.buckets[0])
		t.buckets = slices.Delete(t.buckets, 0, 1)
	}
	if len(t.buckets) == 0 || !t.buckets[len(t.buckets)-1].acceptsRecord(nowMs, c.exact.durationMs/bucketsPerWindow+1) {
		t.buckets = append(t.buckets, &bucket{openedAtMs: nowMs})
	}
	newest := t.buckets[len(t.buckets)-1]
	newest.data, newest.usedAtMs = appendCitedItem(newest.data, key, item), max(newest.usedAtMs, nowMs)
	t.indexItem(key, item)
}

func hashEvictedKey(key shortDigest) signing.Digest { return signing.Hash("evicted-citation", key[:]) }

func (c *cooldown) hasEvictedItem(key shortDigest) bool { return c.getCount(hashEvictedKey(key)) > 0 }

func (c *cooldown) pruneCitedItems(nowMs int64) {
	c.citedItems.buckets = slices.DeleteFunc(c.citedItems.buckets, func(b *bucket) bool {
		isExpired := c.isExpired(b, nowMs)
		if isExpired {
			c.citedItems.unindexBucket(b)
		}
		return isExpired
	})
}
