package format

import (
	"errors"
	"slices"

	"github.com/pilgrim-cloud/declog/internal/store/storage"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// CatalogFanout is the number of subtrees that make up one of the next level.
const CatalogFanout = 32

// ErrPruned means that the retention period of the data has ended.
var ErrPruned = errors.New("the retention period has ended")

// Catalog is the ledger's list of sealed segments. Each record is the root of a subtree, whose other records
// are in its header, so the list's length is logarithmic in history.
type Catalog []*pb.Segment

func (c Catalog) GetLast() *pb.Segment {
	if len(c) == 0 {
		return nil
	}
	return c[len(c)-1]
}

func (c Catalog) GetSealedCount() uint64 {
	if len(c) == 0 {
		return 0
	}
	return c.GetLast().GetNumber() + 1
}

// GetEnd returns the history that is sealed.
func (c Catalog) GetEnd() storage.Position {
	return storage.Position{Index: c.GetLast().GetEndIndex(), Height: max(c.GetLast().GetEndHeight(), 1)}
}

// GetFirstRetained returns the first segment number and entry index that retention has kept.
func (c Catalog) GetFirstRetained() (number, index uint64) {
	if len(c) == 0 {
		return 0, 0
	}
	return c[0].GetSubtreeFirstNumber(), c[0].GetSubtreeFirstIndex()
}

// GetSegmentsFrom returns a range that contains the sealed segments with the entries from firstIndex on.
func (c Catalog) GetSegmentsFrom(firstIndex uint64) NumberRange {
	for _, segment := range c {
		if segment.GetEndIndex() >= firstIndex {
			return NumberRange{segment.GetSubtreeFirstNumber(), c.GetSealedCount()}
		}
	}
	return NumberRange{}
}

// ListChildren returns the records that the next segment replaces. It leaves out those that were sealed more than
// maxAgeMs before the last one, because retention deletes whole subtrees.
func (c Catalog) ListChildren(maxAgeMs int64) []*pb.Segment {
	count, span := c.GetSealedCount()+1, uint64(1)
	for count%(span*CatalogFanout) == 0 {
		span *= CatalogFanout
	}
	first := slices.IndexFunc(c, func(segment *pb.Segment) bool {
		return segment.GetNumber() >= count-span && segment.GetSealedAtMs() >= c.GetLast().GetSealedAtMs()-maxAgeMs
	})
	if first < 0 {
		return nil
	}
	return c[first:]
}
