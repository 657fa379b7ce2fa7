package read

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// firstSearchedBlockCount covers the votes of fast judges, and about one stripe at peak load.
const firstSearchedBlockCount = 16

func mayHaveRationalesOf(heights *pb.RationaleHeights, entry *pb.Entry) bool {
	pending := format.GetVoteHeights(entry)
	return !pending.Intersect(format.DecodeRange(heights.GetSigned())).IsEmpty() ||
		format.DecodeRange(heights.GetConverted()).Contains(entry.GetHeight())
}

// rationaleRows holds bundles whose rows follow each other from offset.
type rationaleRows struct {
	offset  uint64
	bundles []*pb.RationaleBundle
}

// loadRationaleRows returns the header's own bundles, and then those of each stripe that isNeeded selects.
func (r *Reader) loadRationaleRows(
	segment *pb.Segment,
	isNeeded func(*pb.RationaleStripe) bool,
) (rows []rationaleRows, firstErr error) {
	header, err := r.LoadHeader(segment)
	if err != nil {
		return nil, err
	}
	rows = append(rows, rationaleRows{header.GetRationaleOffset(), header.GetRationaleBundles()})
	// The loop goes on after an error, so that stripes are fetched at once.
	for _, stripe := range header.GetRationaleStripes() {
		if isNeeded(stripe) && len(r.missing) < maxBatchStripes {
			list, err := loadUnit(
				r,
				r.factory.Caches.rationales,
				format.MakeUnitRun(segment, stripe.GetBundles()),
				unpackInto,
			)
			rows, firstErr = append(
				rows,
				rationaleRows{stripe.GetShardsOffset(), list.GetBundles()},
			), cmp.Or(
				firstErr,
				err,
			)
		} else if isNeeded(stripe) {
			return nil, cmp.Or(firstErr, ErrNotFetched)
		}
	}
	return rows, firstErr
}

// ListRationaleBundles returns all bundles of a sealed segment, in the order of their rows.
func (r *Reader) ListRationaleBundles(segment *pb.Segment) (bundles []*pb.RationaleBundle, err error) {
	lists, err := r.loadRationaleRows(segment, func(*pb.RationaleStripe) bool { return true })
	for _, rows := range lists {
		bundles = append(bundles, rows.bundles...)
	}
	return bundles, err
}

// findRationaleRun returns the run of the segment's last bundle with root that became durable at one of heights.
// The run has no bundle if there is none. The stripes are read from the last one, in batches that double.
func (r *Reader) findRationaleRun(segment *pb.Segment, heights format.NumberRange, root []byte) (format.Run, error) {
	layout, err := r.Env.GetLayout(segment)
	if err != nil {
		return format.Run{}, err
	}
	heights = heights.Intersect(format.NumberRange{First: segment.GetFirstHeight(), End: segment.GetEndHeight()})
	for blockCount := uint64(firstSearchedBlockCount); !heights.IsEmpty(); blockCount *= 2 {
		searched := format.NumberRange{
			First: heights.End - min(blockCount, heights.End-heights.First),
			End:   heights.End,
		}
		lists, err := r.loadRationaleRows(segment, func(stripe *pb.RationaleStripe) bool {
			return !format.DecodeRange(stripe.GetDurableHeights()).Intersect(searched).IsEmpty()
		})
		if err != nil {
			return format.Run{}, err
		}
		for _, rows := range slices.Backward(lists) {
			if position := format.FindRationaleBundle(rows.bundles, root); position >= 0 {
				for _, earlier := range rows.bundles[:position] {
					rows.offset += layout.GetShardSize(earlier.GetEncoding().GetPackedSize())
				}
				return format.MakeRationaleRun(segment, rows.offset, rows.bundles[position]), nil
			}
		}
		heights.End = searched.First
	}
	return format.Run{}, nil
}

// FindRationaleBundle returns a bundle with root that became durable while the proposal of a decision was pending,
// or nil.
// unsealed belongs to the same ledger as the reader's catalog. It searches backward, because the last votes decide.
func (r *Reader) FindRationaleBundle(
	unsealed format.RationaleList,
	entry *pb.Entry,
	root []byte,
) (*pb.RationaleBundle, error) {
	heights := format.GetVoteHeights(entry)
	hot := unsealed.SelectHeights(heights.First, heights.End)
	if position := format.FindRationaleBundle(hot, root); position >= 0 {
		return hot[position], nil
	}
	for heights.End = min(heights.End, r.Catalog.GetEnd().Height); !heights.IsEmpty(); {
		segment, err := r.FindSegmentByHeight(heights.End - 1)
		if err != nil {
			return nil, err
		}
		row, err := r.findRationaleRun(segment, heights, root)
		if err != nil {
			return nil, err
		} else if len(row.Bundles) > 0 {
			return row.Bundles[0].Rationales, nil
		}
		heights.End = segment.GetFirstHeight()
	}
	return nil, nil
}

// GetPackedRationales returns the content of a sealed bundle, verified against its shard root.
func (r *Reader) GetPackedRationales(durable *pb.RationaleBundle) ([]byte, error) {
	segment, err := r.FindSegmentByHeight(durable.GetHeight())
	if err != nil {
		return nil, err
	}
	row, err := r.findRationaleRun(
		segment,
		format.MakeRangeOf(durable.GetHeight()),
		durable.GetEncoding().GetShardRoot(),
	)
	if err != nil {
		return nil, err
	} else if len(row.Bundles) == 0 {
		return nil, fmt.Errorf(
			"%w: segment %d lacks %s",
			storage.ErrNotFound,
			segment.GetNumber(),
			format.ArchivedBundle{Rationales: durable},
		)
	}
	decoded, err := r.LoadRun(row)
	if err != nil {
		return nil, err
	}
	return decoded.Contents[0], nil
}

func SelectRationalesOf(bundles []*pb.RationaleBundle, entry *pb.Entry) (selected []*pb.RationaleBundle) {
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

// FindRationaleCandidates searches the subtrees of records in ascending order,
// and skips those whose heights exclude entry.
func (r *Reader) FindRationaleCandidates(
	records []*pb.Segment,
	entry *pb.Entry,
	firstHeight uint64,
) (RationaleCandidates, error) {
	for _, segment := range records {
		if segment.GetEndHeight() <= firstHeight || !mayHaveRationalesOf(segment.GetSubtreeRationaleHeights(), entry) {
			continue
		}
		header, err := r.LoadHeader(segment)
		if err != nil {
			return RationaleCandidates{}, err
		}
		if page, err := r.FindRationaleCandidates(
			header.GetChildren(),
			entry,
			firstHeight,
		); err != nil ||
			page.NextHeight != 0 {
			return page, err
		}
		lists, err := r.loadRationaleRows(segment, func(stripe *pb.RationaleStripe) bool {
			return mayHaveRationalesOf(stripe.GetHeights(), entry)
		})
		if err != nil {
			return RationaleCandidates{}, err
		}
		page := RationaleCandidates{NextHeight: segment.GetEndHeight()}
		for _, rows := range lists {
			page.Bundles = append(page.Bundles, SelectRationalesOf(rows.bundles, entry)...)
		}
		return page, nil
	}
	return RationaleCandidates{}, nil
}

// ListRationaleSegments returns the numbers of the sealed segments that have the votes on an entry.
func (r *Reader) ListRationaleSegments(index uint64) (numbers []uint64, err error) {
	entry, err := r.GetEntry(index)
	if err != nil || entry.GetDecision() == nil {
		return nil, err
	}
	for heights := format.GetVoteHeights(entry); heights.First < min(heights.End, r.Catalog.GetEnd().Height); {
		segment, err := r.FindSegmentByHeight(heights.First)
		if err != nil {
			return nil, err
		}
		numbers, heights.First = append(numbers, segment.GetNumber()), segment.GetEndHeight()
	}
	return numbers, nil
}
