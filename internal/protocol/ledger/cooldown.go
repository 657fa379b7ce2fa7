package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// maxExactCooldownBytes is 524,288 records, which is an hour of 145 dissents per second.
	maxExactCooldownBytes = 8 << 20
	// Blocks of versions 1 and 2 make short fingerprints.
	shortFingerprintBytes, longFingerprintBytes = 4, 8
)

// cooldown counts the recent dissents on each change. Under a flood it keeps only a fingerprint of each older record,
// which takes an eighth of the memory. A count can then be too high, but never too low.
// Its times are those of getMonotonicTimeMs, so a jump of ledger time ends no cooldown.
type cooldown struct {
	exact digestWindow
	// summaries holds the fingerprints, oldest bucket first. Each bucket is sorted and immutable.
	summaries   []*bucket
	citedItems  citedItemTable
	interrupted interruptedDraws
}

func (c *cooldown) isExpired(b *bucket, nowMs int64) bool {
	return nowMs >= max(b.usedAtMs+c.exact.durationMs, b.retainedUntilMs)
}

func getFingerprintBytes(summary *bucket) int {
	if summary.hasLongFingerprints {
		return longFingerprintBytes
	}
	return shortFingerprintBytes
}

func (c *cooldown) getCount(changeID signing.Digest) uint32 {
	count := c.exact.getCount(changeID) + c.interrupted.countsByChange[changeID]
	for _, summary := range c.summaries {
		size := getFingerprintBytes(summary)
		compareFingerprint := func(index int) int { return bytes.Compare(summary.data[index*size:][:size], changeID[:size]) }
		length := len(summary.data) / size
		first := sort.Search(length, func(index int) bool { return compareFingerprint(index) >= 0 })
		count += uint32(sort.Search(length-first, func(offset int) bool { return compareFingerprint(first+offset) > 0 }))
	}
	return count
}

func (c *cooldown) prune(nowMs int64) {
	c.exact.prune(nowMs)
	c.summaries = slices.DeleteFunc(c.summaries, func(summary *bucket) bool { return c.isExpired(summary, nowMs) })
	c.pruneCitedItems(nowMs)
	if c.exact.byteCount > maxExactCooldownBytes {
		c.summarizeOldest()
	}
}

// summarizeOldest moves a quarter of the exact records to a summary, which expires with the last of them.
func (c *cooldown) summarizeOldest() {
	var fingerprints []uint64
	summary := &bucket{hasLongFingerprints: true}
	for c.exact.byteCount > maxExactCooldownBytes*3/4 {
		oldest := c.exact.removeBucket(0)
		for record := range slices.Chunk(oldest.data, len(shortDigest{})) {
			fingerprints = append(fingerprints, binary.BigEndian.Uint64(record))
		}
		summary.usedAtMs, summary.retainedUntilMs = max(summary.usedAtMs, oldest.usedAtMs), max(summary.retainedUntilMs, oldest.retainedUntilMs)
	}
	slices.Sort(fingerprints)
	summary.data = make([]byte, 0, len(fingerprints)*longFingerprintBytes)
	for _, fingerprint := range fingerprints {
		summary.data = binary.BigEndian.AppendUint64(summary.data, fingerprint)
	}
	c.summaries = append(c.summaries, summary)
}

func (c *cooldown) restoreSummary(b bucket) error {
	if size := getFingerprintBytes(&b); len(b.data)%size != 0 {
		return fmt.Errorf("cooldown summary has %d bytes, expected a multiple of %d", len(b.data), size)
	}
	c.summaries = append(c.summaries, &b)
	return nil
}
