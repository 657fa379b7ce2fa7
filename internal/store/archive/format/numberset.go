package format

import (
	"cmp"
	"slices"
	"sort"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// NumberSet is a set of segment numbers. Its ranges are ascending, not empty and not adjacent. No method modifies its receiver.
type NumberSet []NumberRange

// DecodeSet accepts ranges that are empty, overlap or are out of order.
func DecodeSet(encoded []*pb.IndexRange) NumberSet {
	ranges := make([]NumberRange, len(encoded))
	for index, r := range encoded {
		ranges[index] = DecodeRange(r)
	}
	return NumberSet{}.AddRanges(ranges...)
}

func (s NumberSet) EncodeRanges() (encoded []*pb.IndexRange) {
	for _, r := range s {
		encoded = append(encoded, r.Encode())
	}
	return encoded
}

func (s NumberSet) IsEmpty() bool { return len(s) == 0 }

func (s NumberSet) Contains(number uint64) bool { return !s.FindRange(number).IsEmpty() }

// FindRange returns the range that contains number, or an empty one.
func (s NumberSet) FindRange(number uint64) NumberRange {
	if index := sort.Search(len(s), func(index int) bool { return s[index].End > number }); index < len(s) && s[index].Contains(number) {
		return s[index]
	}
	return NumberRange{}
}

func (s NumberSet) CountNumbers() (count uint64) {
	for _, r := range s {
		count += r.End - r.First
	}
	return count
}

func (s NumberSet) AddRanges(added ...NumberRange) (union NumberSet) {
	sorted := slices.Concat(s, added)
	slices.SortFunc(sorted, func(a, b NumberRange) int { return cmp.Compare(a.First, b.First) })
	for _, r := range sorted {
		if last := len(union) - 1; last >= 0 && r.First <= union[last].End {
			union[last] = union[last].Join(r)
		} else if !r.IsEmpty() {
			union = append(union, r)
		}
	}
	return union
}

func (s NumberSet) AddNumbers(numbers ...uint64) NumberSet {
	added := make([]NumberRange, len(numbers))
	for index, number := range numbers {
		added[index] = NumberRange{number, number + 1}
	}
	return s.AddRanges(added...)
}

// GetBounds returns the smallest range that contains s.
func (s NumberSet) GetBounds() NumberRange {
	if s.IsEmpty() {
		return NumberRange{}
	}
	return NumberRange{s[0].First, s[len(s)-1].End}
}

func (s NumberSet) Subtract(removed NumberSet) (remainder NumberSet) {
	for _, r := range s {
		for ; len(removed) > 0 && removed[0].First < r.End; removed = removed[1:] {
			if r.First < removed[0].First {
				remainder = append(remainder, NumberRange{r.First, removed[0].First})
			}
			if r.First = max(r.First, removed[0].End); r.IsEmpty() {
				break
			}
		}
		if !r.IsEmpty() {
			remainder = append(remainder, r)
		}
	}
	return remainder
}

func (s NumberSet) Intersect(other NumberSet) NumberSet { return s.Subtract(s.Subtract(other)) }

func (s NumberSet) RemoveRange(removed NumberRange) NumberSet {
	if removed.IsEmpty() {
		return s
	}
	return s.Subtract(NumberSet{removed})
}

func (s NumberSet) RemoveNumber(number uint64) NumberSet {
	return s.RemoveRange(NumberRange{number, number + 1})
}

// LimitRanges returns the smallest superset that has at most maxCount ranges, which must be positive.
func (s NumberSet) LimitRanges(maxCount int) NumberSet {
	if len(s) <= maxCount {
		return s
	}
	gaps := make([]NumberRange, len(s)-1)
	for index := range gaps {
		gaps[index] = NumberRange{s[index].End, s[index+1].First}
	}
	slices.SortStableFunc(gaps, func(a, b NumberRange) int { return cmp.Compare(a.End-a.First, b.End-b.First) })
	return s.AddRanges(gaps[:len(s)-maxCount]...)
}
