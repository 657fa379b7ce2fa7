package version1

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/pilgrim-cloud/declog/signing"
)

const (
	// maxExactCooldownBytes is 524,288 records, which is an hour of 145 dissents per second.
	maxExactCooldownBytes = 8 << 20
	fingerprintBytes      = 4
)

// cooldown counts the recent dissents on each change. Under a flood it keeps only a fingerprint of each older record,
// which takes a sixteenth of the memory. A count can then be too high, but never too low.
type cooldown struct {
	exact digestWindow
	// summaries holds the fingerprints, oldest bucket first. Each bucket is sorted and immutable.
	summaries []*bucket
}

func (c *cooldown) getCount(changeID signing.Digest) uint32 {
	count, fingerprint := c.exact.getCount(changeID), binary.BigEndian.Uint32(changeID[:])
	for _, summary := range c.summaries {
		getFingerprint := func(index int) uint32 { return binary.BigEndian.Uint32(summary.data[index*fingerprintBytes:]) }
		length := len(summary.data) / fingerprintBytes
		first := sort.Search(length, func(index int) bool { return getFingerprint(index) >= fingerprint })
		count += uint32(sort.Search(length-first, func(offset int) bool { return getFingerprint(first+offset) > fingerprint }))
	}
	return count
}

func (c *cooldown) prune(nowMs int64) {
	c.exact.prune(nowMs)
	c.summaries = slices.DeleteFunc(c.summaries, func(summary *bucket) bool { return nowMs-summary.usedAtMs >= c.exact.durationMs })
	if c.exact.byteCount > maxExactCooldownBytes {
		c.summarizeOldest()
	}
}

// summarizeOldest moves a quarter of the exact records to a summary, which expires with the newest of them.
func (c *cooldown) summarizeOldest() {
	var fingerprints []uint32
	summary := &bucket{}
	for c.exact.byteCount > maxExactCooldownBytes*3/4 {
		oldest := c.exact.removeOldestBucket()
		for record := range slices.Chunk(oldest.data, len(shortDigest{})) {
			fingerprints = append(fingerprints, binary.BigEndian.Uint32(record))
		}
		summary.usedAtMs = max(summary.usedAtMs, oldest.usedAtMs)
	}
	slices.Sort(fingerprints)
	summary.data = make([]byte, 0, len(fingerprints)*fingerprintBytes)
	for _, fingerprint := range fingerprints {
		summary.data = binary.BigEndian.AppendUint32(summary.data, fingerprint)
	}
	c.summaries = append(c.summaries, summary)
}

func (c *cooldown) restoreSummary(b bucket) error {
	if len(b.data)%fingerprintBytes != 0 {
		return fmt.Errorf("cooldown summary has %d bytes, expected a multiple of %d", len(b.data), fingerprintBytes)
	}
	c.summaries = append(c.summaries, &b)
	return nil
}
