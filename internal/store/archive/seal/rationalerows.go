package seal

import (
	"bytes"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// addRationales accounts for the bundles that a block made durable. Their rows follow the last stripe of blocks.
func (b *Builder) addRationales(header *pb.BlockHeader) {
	height := b.Segment.EndHeight
	bundles := b.Rationales.SelectHeights(height, height+1)
	b.Segment.RationaleBundleCount += uint32(len(bundles))
	b.Segment.SubtreeRationaleHeights = joinHeights(b.Segment.SubtreeRationaleHeights, bundles)
	for _, durable := range bundles {
		b.weight += b.Layout.GetShardSize(durable.GetEncoding().GetPackedSize())
	}
	if header.GetVersion() >= format.RationaleStripeVersion {
		b.weight += uint64(len(bundles)) * b.Layout.GetShardSize(format.RationaleBundleWeight)
		return
	}
	for _, durable := range bundles {
		b.unstripedCount++
		b.unstripedCounts[durable.GetAuthor()]++
		b.IsFull = b.IsFull || b.unstripedCounts[durable.GetAuthor()] >= ledger.MaxSegmentRationaleBundles
	}
}

func joinHeights(heights *pb.RationaleHeights, bundles []*pb.RationaleBundle) *pb.RationaleHeights {
	for _, durable := range bundles {
		heights = format.JoinRationaleHeights(heights, durable.GetHeights())
	}
	return heights
}

// ListRationaleBundles returns the bundles that the added blocks made durable.
func (b *Builder) ListRationaleBundles() []*pb.RationaleBundle {
	return b.Rationales.SelectHeights(b.Segment.FirstHeight, b.Segment.EndHeight)
}

// appendRationaleRows appends the rows of one stripe, or as many for the header's own list.
// It reports whether none remain.
func (b *Builder) appendRationaleRows() (isLast bool, err error) {
	all := b.ListRationaleBundles()
	if b.rationaleRowCount == len(all) {
		return true, nil
	}
	candidates, isStriped := all[b.rationaleRowCount:], b.rationaleRowCount >= b.unstripedCount
	if !isStriped {
		candidates = all[b.rationaleRowCount:b.unstripedCount]
	}
	count, shardBytes := 0, uint64(0)
	candidates = candidates[:min(len(candidates), format.MaxRationaleStripeBundles)]
	for ; count < len(candidates) && shardBytes < format.MaxEvidenceRunBytes; count++ {
		shardBytes += b.Layout.GetShardSize(candidates[count].GetEncoding().GetPackedSize())
	}
	bundles, firstOffset := candidates[:count], b.rowBytes
	rows, err := b.readRationaleRows(bundles)
	if err != nil {
		return false, err
	}
	for position, row := range rows {
		root := bundles[position].GetEncoding().GetShardRoot()
		b.evidenceRows[b.rowBytes] = format.EvidenceRow{ShardRoot: string(root), Size: uint64(len(row))}
		b.rowBytes += uint64(len(row))
	}
	b.rows, b.rationaleRowCount = append(b.rows, bytes.Join(rows, nil)), b.rationaleRowCount+count
	if isStriped {
		b.Header.RationaleStripes = append(b.Header.RationaleStripes, &pb.RationaleStripe{
			EndPosition: uint32(b.rationaleRowCount), Heights: joinHeights(nil, bundles), ShardsOffset: firstOffset,
			DurableHeights: &pb.IndexRange{First: bundles[0].GetHeight(), End: bundles[count-1].GetHeight() + 1},
			Bundles:        b.appendUnit(&pb.RationaleBundleList{Bundles: bundles}),
		})
	} else {
		if len(b.Header.RationaleBundles) == 0 {
			b.Header.RationaleOffset = firstOffset
		}
		b.Header.RationaleBundles = append(b.Header.RationaleBundles, bundles...)
	}
	return b.rationaleRowCount == len(all), nil
}

// readRationaleRows returns a missingShardsError with up to readAheadSize bundles if shards need a repair.
func (b *Builder) readRationaleRows(bundles []*pb.RationaleBundle) ([][]byte, error) {
	shards := make([]*pb.Shard, len(bundles))
	if !b.OmitsRows {
		roots := make([]signing.Digest, len(bundles))
		for position, durable := range bundles {
			roots[position] = signing.Digest(durable.GetEncoding().GetShardRoot())
		}
		shards = b.env.Store.GetShards(roots)
	}
	rows, missing := make([][]byte, len(bundles)), &missingShardsError{}
	for position, durable := range bundles {
		switch encoding := durable.GetEncoding(); {
		case !b.OmitsRows && b.Layout.VerifyShard(encoding, shards[position], b.Layout.ShardIndex) == nil:
			rows[position] = shards[position].GetData()
		case b.OmitsRows || b.lostRoots[string(encoding.GetShardRoot())]:
			rows[position] = make([]byte, b.Layout.GetShardSize(encoding.GetPackedSize()))
		case len(missing.bundles) < readAheadSize:
			missing.bundles = append(missing.bundles, format.ArchivedBundle{Rationales: durable})
		}
	}
	if len(missing.bundles) > 0 {
		return nil, missing
	}
	return rows, nil
}
