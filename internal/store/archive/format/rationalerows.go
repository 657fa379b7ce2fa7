package format

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// AllHeights is the EndHeight of a RationaleList that has all bundles of a sealed segment.
const AllHeights = math.MaxUint64

// RationaleList holds the bundles that the blocks from the start of a segment up to EndHeight made durable, in ascending order of height.
type RationaleList struct {
	Bundles   []*pb.RationaleBundle
	EndHeight uint64
}

func (l RationaleList) SelectHeights(first, end uint64) []*pb.RationaleBundle {
	countBelow := func(height uint64) int {
		return sort.Search(len(l.Bundles), func(position int) bool { return l.Bundles[position].GetHeight() >= height })
	}
	return l.Bundles[countBelow(first):countBelow(end)]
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
		return DecodeRange(a).Join(DecodeRange(b)).Encode()
	}
	return &pb.RationaleHeights{Signed: joinRanges(a.GetSigned(), b.GetSigned()), Converted: joinRanges(a.GetConverted(), b.GetConverted())}
}

// GetVoteHeights returns the blocks in which the proposal of a decision was pending.
func GetVoteHeights(entry *pb.Entry) NumberRange {
	return NumberRange{entry.GetDecision().GetFirstHeight(), entry.GetHeight() + 1}
}

// ListRationaleRuns returns one run for each of bundles, whose rows follow each other from offset.
func (l Layout) ListRationaleRuns(segment *pb.Segment, offset uint64, bundles []*pb.RationaleBundle) (runs []Run) {
	for _, durable := range bundles {
		row := MakeRationaleRun(segment, offset, durable)
		runs, offset = append(runs, row), offset+l.GetRunSize(row)
	}
	return runs
}

// MakeRationaleRun returns the run of the bundle whose row is at offset.
func MakeRationaleRun(segment *pb.Segment, offset uint64, durable *pb.RationaleBundle) Run {
	return Run{
		Segment: segment, Offset: offset,
		Encodings: []*pb.Encoding{durable.GetEncoding()}, Bundles: []ArchivedBundle{{Rationales: durable}},
	}
}

// FindRationaleBundle returns the position of the last bundle with root, or -1.
func FindRationaleBundle(bundles []*pb.RationaleBundle, root []byte) int {
	for position, durable := range slices.Backward(bundles) {
		if bytes.Equal(durable.GetEncoding().GetShardRoot(), root) {
			return position
		}
	}
	return -1
}
