package archive

import (
	"math"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// numberRange is a half-open range of segment numbers or entry indexes.
type numberRange struct{ first, end uint64 }

var allNumbers = numberRange{0, math.MaxUint64}

func decodeRange(encoded *pb.IndexRange) numberRange {
	return numberRange{encoded.GetFirst(), encoded.GetEnd()}
}

func (r numberRange) encode() *pb.IndexRange { return &pb.IndexRange{First: r.first, End: r.end} }

func (r numberRange) isEmpty() bool { return r.first >= r.end }

func (r numberRange) contains(value uint64) bool { return r.first <= value && value < r.end }

func (r numberRange) intersect(other numberRange) numberRange {
	return numberRange{max(r.first, other.first), min(r.end, other.end)}
}

// join returns the smallest range that contains both.
func (r numberRange) join(other numberRange) numberRange {
	switch {
	case r.isEmpty() && other.isEmpty():
		return numberRange{}
	case r.isEmpty():
		return other
	case other.isEmpty():
		return r
	}
	return numberRange{min(r.first, other.first), max(r.end, other.end)}
}
