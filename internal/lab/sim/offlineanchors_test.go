package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/internal/store/archive"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/signing"
)

// anchorDamagingBucket flips one bit of each sealed anchor that is read.
type anchorDamagingBucket struct {
	archive.Bucket
	bit int
}

func (b anchorDamagingBucket) Get(key string) ([]byte, error) {
	content, err := b.Bucket.Get(key)
	if content = slices.Clone(content); err == nil && strings.Contains(key, "anchor-sealed") {
		content[b.bit/8] ^= 1 << (b.bit % 8)
	}
	return content, err
}

func TestFlippedBitOfAnAnchorOmitsNoEntry(t *testing.T) {
	runWithoutHeal(t, func(s *simulation) {
		s.startCluster(committee{validatorCount: 4, retention: longRetention})
		s.sealEntries(10)
		s.sealEntries(10)
		s.runFor(archiveLoadInterval)
		buckets := listBuckets(s.nodes)
		_, expectedEnd := s.openArchive(buckets).Archive.GetIndexRange()
		checkFlips := func() {
			for bit := range 8 * 120 { // These bytes include the first record of the catalog.
				// The first store is given twice, like one that two validators share.
				damaged := anchorDamagingBucket{buckets[0], bit}
				source := s.openArchive([]archive.Bucket{damaged, damaged, buckets[1], buckets[2]})
				first, end := source.Archive.GetIndexRange()
				if _, err := source.Archive.GetReceipt(0); first != 0 || end != expectedEnd || err != nil {
					s.failf("after a flip of bit %d the range is [%d, %d) and entry 0 has error %v, expected [0, %d)", bit, first, end, err, expectedEnd)
				}
			}
		}
		checkFlips()
		for _, n := range s.nodes { // Releases before 0.5 wrote no checksum.
			n.editObjects("anchor", func(content []byte) []byte {
				anchor, _, err := format.DecodeAnchor(content)
				require.NoError(t, err)
				return signing.Marshal(anchor)
			})
		}
		checkFlips()
	})
}
