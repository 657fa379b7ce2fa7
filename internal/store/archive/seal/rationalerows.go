package seal

import (
	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// addRationales accounts for the bundles that the block at height made durable. Their rows follow the last stripe.
func (b *Builder) addRationales(height uint64) {
	for _, durable := range b.Rationales.SelectHeights(height, height+1) {
		b.Segment.RationaleBundleCount++
		b.Segment.SubtreeRationaleHeights = format.JoinRationaleHeights(b.Segment.SubtreeRationaleHeights, durable.GetHeights())
		b.weight += b.Layout.GetShardSize(durable.GetEncoding().GetPackedSize())
		b.rationaleCounts[durable.GetAuthor()]++
		b.IsFull = b.IsFull || b.rationaleCounts[durable.GetAuthor()] >= ledger.MaxSegmentRationaleBundles
	}
}

// appendRationaleRow appends the row of the segment's next bundle, and reports whether none remains.
func (b *Builder) appendRationaleRow() (isLast bool, err error) {
	remaining := b.Rationales.SelectHeights(b.Segment.FirstHeight, b.Segment.EndHeight)[len(b.Header.RationaleBundles):]
	if len(remaining) == 0 {
		return true, nil
	}
	row := b.readRationaleRow(remaining[0])
	if row == nil {
		missing := &missingShardsError{bundles: []format.ArchivedBundle{{Rationales: remaining[0]}}}
		for _, durable := range remaining[1:min(len(remaining), readAheadSize)] {
			if b.readRationaleRow(durable) == nil {
				missing.bundles = append(missing.bundles, format.ArchivedBundle{Rationales: durable})
			}
		}
		return false, missing
	}
	if len(b.Header.RationaleBundles) == 0 {
		b.Header.RationaleOffset = b.rowBytes
	}
	b.evidenceRows[b.rowBytes] = format.EvidenceRow{ShardRoot: string(remaining[0].GetEncoding().GetShardRoot()), Size: uint64(len(row))}
	b.Header.RationaleBundles, b.rows, b.rowBytes = append(b.Header.RationaleBundles, remaining[0]), append(b.rows, row), b.rowBytes+uint64(len(row))
	return len(remaining) == 1, nil
}

// readRationaleRow returns nil if the shard needs a repair.
func (b *Builder) readRationaleRow(durable *pb.RationaleBundle) []byte {
	encoding := durable.GetEncoding()
	if !b.OmitsRows {
		if shard, err := b.env.Store.GetShard(signing.Digest(encoding.GetShardRoot())); err == nil && b.Layout.VerifyShard(encoding, shard, b.Layout.ShardIndex) == nil {
			return shard.GetData()
		}
		if !b.lostRoots[string(encoding.GetShardRoot())] {
			return nil
		}
	}
	return make([]byte, b.Layout.GetShardSize(encoding.GetPackedSize()))
}
