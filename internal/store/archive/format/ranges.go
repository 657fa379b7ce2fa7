package format

import (
	"math"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// NumberRange is a half-open range of segment numbers or entry indexes.
type NumberRange struct{ First, End uint64 }

var AllNumbers = NumberRange{0, math.MaxUint64}

// MakeRangeOf returns the range that contains only number.
func MakeRangeOf(number uint64) NumberRange { return NumberRange{number, number + 1} }

// MakeDirectoryRange returns the segments of the directory with the given number.
func MakeDirectoryRange(directory uint64) NumberRange {
	return NumberRange{directory * SegmentsPerDirectory, (directory + 1) * SegmentsPerDirectory}
}

func DecodeRange(encoded *pb.IndexRange) NumberRange {
	return NumberRange{encoded.GetFirst(), encoded.GetEnd()}
}

func (r NumberRange) Encode() *pb.IndexRange { return &pb.IndexRange{First: r.First, End: r.End} }

func (r NumberRange) IsEmpty() bool { return r.First >= r.End }

func (r NumberRange) CountNumbers() uint64 { return r.End - min(r.First, r.End) }

func (r NumberRange) Contains(value uint64) bool { return r.First <= value && value < r.End }

func (r NumberRange) Intersect(other NumberRange) NumberRange {
	return NumberRange{max(r.First, other.First), min(r.End, other.End)}
}

// Join returns the smallest range that contains both.
func (r NumberRange) Join(other NumberRange) NumberRange {
	switch {
	case r.IsEmpty() && other.IsEmpty():
		return NumberRange{}
	case r.IsEmpty():
		return other
	case other.IsEmpty():
		return r
	}
	return NumberRange{min(r.First, other.First), max(r.End, other.End)}
}
