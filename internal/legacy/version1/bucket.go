package version1

import (
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/signing"
)

// bucketTargetBytes is the size at which a bucket accepts no further record.
const bucketTargetBytes = 256 << 10

// bucket holds the records of one time interval as the bytes of a snapshot part. The bytes only grow, and only in
// a table's newest bucket, so snapshots share them.
type bucket struct {
	data                 []byte
	openedAtMs, usedAtMs int64
}

// acceptsRecord reports whether a table's newest bucket takes the next record.
func (b *bucket) acceptsRecord(nowMs, spanMs int64) bool {
	return nowMs-b.openedAtMs < spanMs && len(b.data) < bucketTargetBytes
}

// shortDigest is a digest's prefix. Matching another client's key or change takes a second preimage of 128 bits.
type shortDigest [16]byte

// bucketsPerWindow bounds by how much a digest outlives its window: one bucket's share of the duration.
const bucketsPerWindow = 64

// digestWindow counts the digests that were added within a duration.
type digestWindow struct {
	durationMs int64
	buckets    []*bucket
	byteCount  int
	counts     map[shortDigest]uint32
}

func newDigestWindow(durationMs int64) digestWindow {
	return digestWindow{durationMs: durationMs, counts: map[shortDigest]uint32{}}
}

func (w *digestWindow) getCount(digest signing.Digest) uint32 {
	return w.counts[shortDigest(digest[:])]
}

func (w *digestWindow) addDigest(digest signing.Digest, nowMs int64) {
	if len(w.buckets) == 0 || !w.buckets[len(w.buckets)-1].acceptsRecord(nowMs, w.durationMs/bucketsPerWindow+1) {
		w.buckets = append(w.buckets, &bucket{openedAtMs: nowMs})
	}
	key, newest := shortDigest(digest[:]), w.buckets[len(w.buckets)-1]
	newest.data, newest.usedAtMs = append(newest.data, key[:]...), max(newest.usedAtMs, nowMs)
	w.counts[key]++
	w.byteCount += len(key)
}

func (w *digestWindow) prune(nowMs int64) {
	for len(w.buckets) > 0 && nowMs-w.buckets[0].usedAtMs >= w.durationMs {
		w.removeOldestBucket()
	}
}

func (w *digestWindow) removeOldestBucket() *bucket {
	oldest := w.buckets[0]
	for record := range slices.Chunk(oldest.data, len(shortDigest{})) {
		w.counts[shortDigest(record)]--
	}
	w.byteCount -= len(oldest.data)
	w.buckets = slices.Delete(w.buckets, 0, 1)
	return oldest
}

// limitBucketTimes restarts the window of the records that were added after nowMs.
func limitBucketTimes(buckets []*bucket, nowMs int64) {
	for _, b := range buckets {
		b.openedAtMs, b.usedAtMs = min(b.openedAtMs, nowMs), min(b.usedAtMs, nowMs)
	}
}

func (w *digestWindow) restoreBucket(b bucket) error {
	if len(b.data)%len(shortDigest{}) != 0 {
		return fmt.Errorf("digest bucket has %d bytes, expected a multiple of %d", len(b.data), len(shortDigest{}))
	}
	for record := range slices.Chunk(b.data, len(shortDigest{})) {
		w.counts[shortDigest(record)]++
	}
	w.buckets, w.byteCount = append(w.buckets, &b), w.byteCount+len(b.data)
	return nil
}
