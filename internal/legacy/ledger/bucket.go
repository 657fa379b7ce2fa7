package ledger

import (
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/signing"
)

// bucketTargetBytes is the size at which a bucket accepts no further record.
const bucketTargetBytes = 256 << 10

// bucket holds the records of one time interval as the bytes of a snapshot part. The bytes only grow, and only in
// a table's newest bucket, so snapshots share them and each bucket is hashed about once.
type bucket struct {
	data                 []byte
	openedAtMs, usedAtMs int64
	// usedAtSteadyMs is set in the duplicate window only.
	usedAtSteadyMs int64
	// retainedUntilMs is the latest expiry that the records had in an earlier epoch, or 0. It is set for cooldowns, authorizations and decided keys only.
	retainedUntilMs int64
	// hasLongFingerprints is set in the cooldown summaries that version 3 makes.
	hasLongFingerprints bool

	digest       signing.Digest
	hashedLength int
}

// acceptsRecord reports whether a table's newest bucket takes the next record. If not, it seals the bucket.
func (b *bucket) acceptsRecord(nowMs, spanMs int64) bool {
	if nowMs-b.openedAtMs < spanMs && b.openedAtMs-nowMs < spanMs && len(b.data) < bucketTargetBytes && b.retainedUntilMs == 0 {
		return true
	}
	b.data = slices.Clone(b.data) // Releases the spare capacity.
	b.getDigest()
	return false
}

func (b *bucket) retainRecords(durationMs int64) {
	b.retainedUntilMs = max(b.retainedUntilMs, b.usedAtMs+durationMs)
}

func (b *bucket) getDigest() signing.Digest {
	if b.hashedLength != len(b.data) {
		b.digest, b.hashedLength = HashSnapshotPart(b.data), len(b.data)
	}
	return b.digest
}

// bucketsPerWindow bounds by how much a digest outlives its window: one bucket's share of the duration.
const bucketsPerWindow = 64

// digestWindow counts the digests that were added within a duration. It holds no pointer per digest.
type digestWindow struct {
	durationMs int64
	buckets    []*bucket
	byteCount  int
	counts     *digestCounts
}

func newDigestWindow(durationMs int64) digestWindow {
	return digestWindow{durationMs: durationMs, counts: new(digestCounts)}
}

func (w *digestWindow) getCount(digest signing.Digest) uint32 {
	return w.counts.getCount(shortDigest(digest[:]))
}

func (w *digestWindow) addDigest(digest signing.Digest, nowMs int64) {
	if len(w.buckets) == 0 || !w.buckets[len(w.buckets)-1].acceptsRecord(nowMs, w.durationMs/bucketsPerWindow+1) {
		w.buckets = append(w.buckets, &bucket{openedAtMs: nowMs})
	}
	key, newest := shortDigest(digest[:]), w.buckets[len(w.buckets)-1]
	newest.data, newest.usedAtMs = append(newest.data, key[:]...), max(newest.usedAtMs, nowMs)
	w.counts.addKey(key)
	w.byteCount += len(key)
}

func (w *digestWindow) prune(nowMs int64) {
	for index := 0; index < len(w.buckets) && nowMs-w.buckets[index].usedAtMs >= w.durationMs; {
		if nowMs < w.buckets[index].retainedUntilMs {
			index++
		} else {
			w.removeBucket(index)
		}
	}
}

func (w *digestWindow) removeBucket(index int) *bucket {
	removed := w.buckets[index]
	for record := range slices.Chunk(removed.data, len(shortDigest{})) {
		w.counts.removeKey(shortDigest(record))
	}
	w.byteCount -= len(removed.data)
	w.buckets = slices.Delete(w.buckets, index, index+1)
	return removed
}

func (w *digestWindow) restoreBucket(b bucket) error {
	if len(b.data)%len(shortDigest{}) != 0 {
		return fmt.Errorf("digest bucket has %d bytes, expected a multiple of %d", len(b.data), len(shortDigest{}))
	}
	for record := range slices.Chunk(b.data, len(shortDigest{})) {
		w.counts.addKey(shortDigest(record))
	}
	w.buckets, w.byteCount = append(w.buckets, &b), w.byteCount+len(b.data)
	return nil
}
