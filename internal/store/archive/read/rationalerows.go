package read

import (
	"bytes"
	"fmt"

	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func mayHaveRationalesOf(heights *pb.RationaleHeights, entry *pb.Entry) bool {
	pending := format.GetVoteHeights(entry)
	return !pending.Intersect(format.DecodeRange(heights.GetSigned())).IsEmpty() || format.DecodeRange(heights.GetConverted()).Contains(entry.GetHeight())
}

// GetPackedRationales returns the content of a sealed bundle, verified against its shard root.
func (r *Reader) GetPackedRationales(durable *pb.RationaleBundle) ([]byte, error) {
	segment, err := r.FindSegmentByHeight(durable.GetHeight())
	if err != nil {
		return nil, err
	}
	header, err := r.LoadHeader(segment)
	if err != nil {
		return nil, err
	}
	layout, err := r.Env.GetLayout(segment)
	if err != nil {
		return nil, err
	}
	for _, row := range layout.ListRationaleRuns(segment, header) {
		if bytes.Equal(row.Encodings[0].GetShardRoot(), durable.GetEncoding().GetShardRoot()) {
			decoded, err := r.LoadRun(row)
			if err != nil {
				return nil, err
			}
			return decoded.Contents[0], nil
		}
	}
	return nil, fmt.Errorf("%w: segment %d lacks %s", storage.ErrNotFound, segment.GetNumber(), format.ArchivedBundle{Rationales: durable})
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

// FindRationaleCandidates searches the subtrees of records in ascending order, and skips those whose heights exclude entry.
func (r *Reader) FindRationaleCandidates(records []*pb.Segment, entry *pb.Entry, firstHeight uint64) (RationaleCandidates, error) {
	for _, segment := range records {
		if segment.GetEndHeight() <= firstHeight || !mayHaveRationalesOf(segment.GetSubtreeRationaleHeights(), entry) {
			continue
		}
		header, err := r.LoadHeader(segment)
		if err != nil {
			return RationaleCandidates{}, err
		}
		if page, err := r.FindRationaleCandidates(header.GetChildren(), entry, firstHeight); err != nil || page.NextHeight != 0 {
			return page, err
		}
		return RationaleCandidates{SelectRationalesOf(header.GetRationaleBundles(), entry), segment.GetEndHeight()}, nil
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
