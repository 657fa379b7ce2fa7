package archive

import (
	"errors"
	"fmt"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// catalogFanout is the number of subtrees that make up one of the next level.
const catalogFanout = 32

// ErrPruned means that the retention period of the data has ended.
var ErrPruned = errors.New("the retention period has ended")

// Catalog is the ledger's list of sealed segments. Each record is the root of a subtree, whose other records
// are in its header, so the list's length is logarithmic in history.
type Catalog []*pb.Segment

func (c Catalog) getLast() *pb.Segment {
	if len(c) == 0 {
		return nil
	}
	return c[len(c)-1]
}

func (c Catalog) getSealedCount() uint64 {
	if len(c) == 0 {
		return 0
	}
	return c.getLast().GetNumber() + 1
}

// GetEnd returns the history that is sealed.
func (c Catalog) GetEnd() storage.Position {
	return storage.Position{Index: c.getLast().GetEndIndex(), Height: max(c.getLast().GetEndHeight(), 1)}
}

// getFirstRetained returns the first segment number and entry index that retention has kept.
func (c Catalog) getFirstRetained() (number, index uint64) {
	if len(c) == 0 {
		return 0, 0
	}
	return c[0].GetSubtreeFirstNumber(), c[0].GetSubtreeFirstIndex()
}

// getSegmentsFrom returns a range that contains the sealed segments with the entries from firstIndex on.
func (c Catalog) getSegmentsFrom(firstIndex uint64) numberRange {
	for _, segment := range c {
		if segment.GetEndIndex() >= firstIndex {
			return numberRange{segment.GetSubtreeFirstNumber(), c.getSealedCount()}
		}
	}
	return numberRange{}
}

// listChildren returns the records that the next segment replaces. It leaves out those that were sealed more than
// maxAgeMs before the last one, because retention deletes whole subtrees.
func (c Catalog) listChildren(maxAgeMs int64) []*pb.Segment {
	count, span := c.getSealedCount()+1, uint64(1)
	for count%(span*catalogFanout) == 0 {
		span *= catalogFanout
	}
	first := slices.IndexFunc(c, func(segment *pb.Segment) bool {
		return segment.GetNumber() >= count-span && segment.GetSealedAtMs() >= c.getLast().GetSealedAtMs()-maxAgeMs
	})
	if first < 0 {
		return nil
	}
	return c[first:]
}

// walkCatalog returns the first segment for which the monotonic predicate isReached holds, or nil. It stops early at
// a record on the path for which isSufficient holds.
func (r *Reader) walkCatalog(isReached, isSufficient func(*pb.Segment) bool) (found *pb.Segment, err error) {
	for records := []*pb.Segment(r.catalog); ; {
		position := slices.IndexFunc(records, isReached)
		if position < 0 {
			return found, nil
		}
		if found = records[position]; found.GetSubtreeFirstNumber() == found.GetNumber() || isSufficient(found) {
			return found, nil
		}
		header, err := r.loadHeader(found)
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
		return nil, fmt.Errorf("%s %d: %w", noun, value, ErrPruned)
	}
	return found, nil
}

func (r *Reader) findSegmentByNumber(number uint64) (*pb.Segment, error) {
	return r.findSegment("segment", number, func(s *pb.Segment) (uint64, uint64) { return s.GetNumber(), s.GetNumber() + 1 })
}

func (r *Reader) findSegmentByIndex(index uint64) (*pb.Segment, error) {
	return r.findSegment("entry", index, func(s *pb.Segment) (uint64, uint64) { return s.GetFirstIndex(), s.GetEndIndex() })
}

func (r *Reader) findSegmentByHeight(height uint64) (*pb.Segment, error) {
	return r.findSegment("block", height, func(s *pb.Segment) (uint64, uint64) { return s.GetFirstHeight(), s.GetEndHeight() })
}

// findFirstIndex returns the first index of the first segment for which the monotonic predicate isReached holds,
// or the end of the sealed entries.
func (r *Reader) findFirstIndex(isReached func(*pb.Segment) bool) (uint64, error) {
	found, err := r.walkCatalog(isReached, func(*pb.Segment) bool { return false })
	if found == nil {
		return r.catalog.GetEnd().Index, err
	}
	return found.GetFirstIndex(), nil
}
