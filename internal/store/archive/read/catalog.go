package read

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/store/archive/format"
	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// walkCatalog returns the first segment for which the monotonic predicate isReached holds, or nil. It stops early at
// a record on the path for which isSufficient holds.
func (r *Reader) walkCatalog(isReached, isSufficient func(*pb.Segment) bool) (found *pb.Segment, err error) {
	for records := []*pb.Segment(r.Catalog); ; {
		position := slices.IndexFunc(records, isReached)
		if position < 0 {
			return found, nil
		}
		if found = records[position]; found.GetSubtreeFirstNumber() == found.GetNumber() || isSufficient(found) {
			return found, nil
		}
		header, err := r.LoadHeader(found)
		if err != nil {
			return nil, err
		}
		records = header.GetChildren()
	}
}

// findSegment returns the segment whose half-open range contains value.
func (r *Reader) findSegment(noun string, value uint64, getRange func(*pb.Segment) (first, end uint64)) (*pb.Segment, error) {
	isReached := func(segment *pb.Segment) bool { _, end := getRange(segment); return value < end }
	isStarted := func(segment *pb.Segment) bool { first, _ := getRange(segment); return first <= value }
	found, err := r.walkCatalog(isReached, isStarted)
	switch {
	case err != nil:
		return nil, err
	case found == nil:
		return nil, fmt.Errorf("%w: %s %d is not sealed", storage.ErrNotFound, noun, value)
	case !isStarted(found):
		return nil, fmt.Errorf("%s %d: %w", noun, value, format.ErrPruned)
	}
	return found, nil
}

func (r *Reader) FindSegmentByNumber(number uint64) (*pb.Segment, error) {
	return r.findSegment("segment", number, func(s *pb.Segment) (uint64, uint64) { return s.GetNumber(), s.GetNumber() + 1 })
}

func (r *Reader) FindSegmentByIndex(index uint64) (*pb.Segment, error) {
	return r.findSegment("entry", index, func(s *pb.Segment) (uint64, uint64) { return s.GetFirstIndex(), s.GetEndIndex() })
}

func (r *Reader) FindSegmentByHeight(height uint64) (*pb.Segment, error) {
	return r.findSegment("block", height, func(s *pb.Segment) (uint64, uint64) { return s.GetFirstHeight(), s.GetEndHeight() })
}

// FindSegmentsBetween returns the retained segments that have an entry or a block from start to end.
func (r *Reader) FindSegmentsBetween(start, end storage.Position) (format.NumberRange, error) {
	isNeverSufficient := func(*pb.Segment) bool { return false }
	first, err := r.walkCatalog(func(s *pb.Segment) bool { return s.GetEndIndex() > start.Index || s.GetEndHeight() > start.Height }, isNeverSufficient)
	if first == nil {
		return format.NumberRange{}, err
	}
	last, err := r.walkCatalog(func(s *pb.Segment) bool { return s.GetEndIndex() >= end.Index && s.GetEndHeight() >= end.Height }, isNeverSufficient)
	return format.NumberRange{First: first.GetNumber(), End: cmp.Or(last, r.Catalog.GetLast()).GetNumber() + 1}, err
}

// FindFirstNumber returns the first segment for which the monotonic predicate isReached holds, or the sealed count.
func (r *Reader) FindFirstNumber(isReached func(*pb.Segment) bool) (uint64, error) {
	found, err := r.walkCatalog(isReached, func(*pb.Segment) bool { return false })
	if found == nil {
		return r.Catalog.GetSealedCount(), err
	}
	return found.GetNumber(), nil
}

// FindFirstIndex returns the first index of the first segment for which the monotonic predicate isReached holds,
// or the end of the sealed entries.
func (r *Reader) FindFirstIndex(isReached func(*pb.Segment) bool) (uint64, error) {
	found, err := r.walkCatalog(isReached, func(*pb.Segment) bool { return false })
	if found == nil {
		return r.Catalog.GetEnd().Index, err
	}
	return found.GetFirstIndex(), nil
}
