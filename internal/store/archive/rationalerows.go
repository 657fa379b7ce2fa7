package archive

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"sort"

	"github.com/pilgrim-cloud/declog/internal/protocol/ledger"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
	"github.com/pilgrim-cloud/declog/signing"
)

// allHeights is the endHeight of a rationaleList that has all bundles of a sealed segment.
const allHeights = math.MaxUint64

// rationaleList holds the bundles that the blocks from the start of a segment up to endHeight made durable, in ascending order of height.
type rationaleList struct {
	bundles   []*pb.RationaleBundle
	endHeight uint64
}

func (l rationaleList) selectHeights(first, end uint64) []*pb.RationaleBundle {
	countBelow := func(height uint64) int {
		return sort.Search(len(l.bundles), func(position int) bool { return l.bundles[position].GetHeight() >= height })
	}
	return l.bundles[countBelow(first):countBelow(end)]
}

// JoinRationaleHeights returns the smallest ranges that contain those of a and b, or nil if both are nil.
func JoinRationaleHeights(a, b *pb.RationaleHeights) *pb.RationaleHeights {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	joinRanges := func(a, b *pb.IndexRange) *pb.IndexRange {
		if a == nil && b == nil {
			return nil
		}
		return decodeRange(a).join(decodeRange(b)).encode()
	}
	return &pb.RationaleHeights{Signed: joinRanges(a.GetSigned(), b.GetSigned()), Converted: joinRanges(a.GetConverted(), b.GetConverted())}
}

// getVoteHeights returns the blocks in which the proposal of a decision was pending.
func getVoteHeights(entry *pb.Entry) numberRange {
	return numberRange{entry.GetDecision().GetFirstHeight(), entry.GetHeight() + 1}
}

func mayHaveRationalesOf(heights *pb.RationaleHeights, entry *pb.Entry) bool {
	pending := getVoteHeights(entry)
	return !pending.intersect(decodeRange(heights.GetSigned())).isEmpty() || decodeRange(heights.GetConverted()).contains(entry.GetHeight())
}

// addRationales accounts for the bundles that the block at height made durable. Their rows follow the last stripe.
func (b *builder) addRationales(height uint64) {
	for _, durable := range b.rationales.selectHeights(height, height+1) {
		b.segment.RationaleBundleCount++
		b.segment.SubtreeRationaleHeights = JoinRationaleHeights(b.segment.SubtreeRationaleHeights, durable.GetHeights())
		b.weight += b.layout.GetShardSize(durable.GetEncoding().GetPackedSize())
		b.rationaleCounts[durable.GetAuthor()]++
		b.isFull = b.isFull || b.rationaleCounts[durable.GetAuthor()] >= ledger.MaxSegmentRationaleBundles
	}
}

// appendRationaleRow appends the row of the segment's next bundle, and reports whether none remains.
func (b *builder) appendRationaleRow() (isLast bool, err error) {
	remaining := b.rationales.selectHeights(b.segment.FirstHeight, b.segment.EndHeight)[len(b.header.RationaleBundles):]
	if len(remaining) == 0 {
		return true, nil
	}
	row := b.readRationaleRow(remaining[0])
	if row == nil {
		missing := &missingShardsError{bundles: []archivedBundle{{rationales: remaining[0]}}}
		for _, durable := range remaining[1:min(len(remaining), readAheadSize)] {
			if b.readRationaleRow(durable) == nil {
				missing.bundles = append(missing.bundles, archivedBundle{rationales: durable})
			}
		}
		return false, missing
	}
	if len(b.header.RationaleBundles) == 0 {
		b.header.RationaleOffset = b.rowBytes
	}
	b.evidenceRows[b.rowBytes] = evidenceRow{shardRoot: string(remaining[0].GetEncoding().GetShardRoot()), size: uint64(len(row))}
	b.header.RationaleBundles, b.rows, b.rowBytes = append(b.header.RationaleBundles, remaining[0]), append(b.rows, row), b.rowBytes+uint64(len(row))
	return len(remaining) == 1, nil
}

// readRationaleRow returns nil if the shard needs a repair.
func (b *builder) readRationaleRow(durable *pb.RationaleBundle) []byte {
	encoding := durable.GetEncoding()
	if !b.omitsRows {
		if shard, err := b.env.Store.GetShard(signing.Digest(encoding.GetShardRoot())); err == nil && b.layout.VerifyShard(encoding, shard, b.layout.shardIndex) == nil {
			return shard.GetData()
		}
		if !b.lostRoots[string(encoding.GetShardRoot())] {
			return nil
		}
	}
	return make([]byte, b.layout.GetShardSize(encoding.GetPackedSize()))
}

// listRationaleRuns returns one run for each bundle of header.
func (l layout) listRationaleRuns(segment *pb.Segment, header *pb.SegmentHeader) (runs []run) {
	offset := header.GetRationaleOffset()
	for _, durable := range header.GetRationaleBundles() {
		row := run{segment: segment, offset: offset, encodings: []*pb.Encoding{durable.GetEncoding()}, bundles: []archivedBundle{{rationales: durable}}}
		runs, offset = append(runs, row), offset+l.getRunSize(row)
	}
	return runs
}

// makeRationaleSteps joins the rows of consecutive bundles into runs of about maxEvidenceRunBytes.
func (r *restoration) makeRationaleSteps(header *pb.SegmentHeader) (steps []restoreStep) {
	for rows := r.layout.listRationaleRuns(r.segment, header); len(rows) > 0; {
		joined := run{segment: r.segment, offset: rows[0].offset}
		for ; len(rows) > 0 && rows[0].offset-joined.offset < maxEvidenceRunBytes; rows = rows[1:] {
			joined.encodings, joined.bundles = append(joined.encodings, rows[0].encodings...), append(joined.bundles, rows[0].bundles...)
			r.evidenceRows[rows[0].offset] = evidenceRow{shardRoot: string(rows[0].encodings[0].GetShardRoot()), size: r.layout.getRunSize(rows[0])}
		}
		steps = append(steps, func(reader *Reader) (uint64, error) {
			_, err := r.copyRun(reader, joined)
			return r.layout.getRunSize(joined), err
		})
	}
	return steps
}

// GetPackedRationales returns the content of a sealed bundle, verified against its shard root.
func (r *Reader) GetPackedRationales(durable *pb.RationaleBundle) ([]byte, error) {
	segment, err := r.findSegmentByHeight(durable.GetHeight())
	if err != nil {
		return nil, err
	}
	header, err := r.loadHeader(segment)
	if err != nil {
		return nil, err
	}
	layout, err := r.env.getLayout(segment)
	if err != nil {
		return nil, err
	}
	for _, row := range layout.listRationaleRuns(segment, header) {
		if bytes.Equal(row.encodings[0].GetShardRoot(), durable.GetEncoding().GetShardRoot()) {
			decoded, err := r.loadRun(row)
			if err != nil {
				return nil, err
			}
			return decoded.contents[0], nil
		}
	}
	return nil, fmt.Errorf("%w: segment %d lacks %s", storage.ErrNotFound, segment.GetNumber(), archivedBundle{rationales: durable})
}

func selectRationalesOf(bundles []*pb.RationaleBundle, entry *pb.Entry) (selected []*pb.RationaleBundle) {
	for _, durable := range bundles {
		if mayHaveRationalesOf(durable.GetHeights(), entry) {
			selected = append(selected, durable)
		}
	}
	return selected
}

// RationaleCandidates is a page of the durable bundles that may have rationales of one decision.
type RationaleCandidates struct {
	Bundles []*pb.RationaleBundle
	// NextHeight is the firstHeight of the next page, or 0 after the last.
	NextHeight uint64
}

// ListRationaleCandidates passes done the page of the first segment from firstHeight on that may have candidates, or else that of the unsealed bundles.
func (s *Service) ListRationaleCandidates(entry *pb.Entry, firstHeight uint64, done func(RationaleCandidates, error)) {
	unsealed := s.sealer.unsealedRationales
	Read(s, func(r *Reader) (RationaleCandidates, error) {
		page, err := r.findRationaleCandidates(r.catalog, entry, firstHeight)
		if err == nil && page.NextHeight == 0 {
			page.Bundles = selectRationalesOf(unsealed.selectHeights(firstHeight, allHeights), entry)
		}
		return page, err
	}, done)
}

// findRationaleCandidates searches the subtrees of records in ascending order, and skips those whose heights exclude entry.
func (r *Reader) findRationaleCandidates(records []*pb.Segment, entry *pb.Entry, firstHeight uint64) (RationaleCandidates, error) {
	for _, segment := range records {
		if segment.GetEndHeight() <= firstHeight || !mayHaveRationalesOf(segment.GetSubtreeRationaleHeights(), entry) {
			continue
		}
		header, err := r.loadHeader(segment)
		if err != nil {
			return RationaleCandidates{}, err
		}
		if page, err := r.findRationaleCandidates(header.GetChildren(), entry, firstHeight); err != nil || page.NextHeight != 0 {
			return page, err
		}
		return RationaleCandidates{selectRationalesOf(header.GetRationaleBundles(), entry), segment.GetEndHeight()}, nil
	}
	return RationaleCandidates{}, nil
}

// ListRationaleCandidates is that of Service for the sealed bundles. It blocks.
func (o *Offline) ListRationaleCandidates(entry *pb.Entry, firstHeight uint64, done func(RationaleCandidates, error)) {
	done(ReadOffline(o, func(r *Reader) (RationaleCandidates, error) {
		return r.findRationaleCandidates(r.catalog, entry, firstHeight)
	}))
}
