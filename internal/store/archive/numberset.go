package archive

import (
	"cmp"
	"slices"
	"sort"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

// numberSet is a set of segment numbers. Its ranges are ascending, not empty and not adjacent. No method modifies its receiver.
type numberSet []numberRange

// decodeSet accepts ranges that are empty, overlap or are out of order.
func decodeSet(encoded []*pb.IndexRange) numberSet {
	ranges := make([]numberRange, len(encoded))
	for index, r := range encoded {
		ranges[index] = decodeRange(r)
	}
	return numberSet{}.addRanges(ranges...)
}

func (s numberSet) encodeRanges() (encoded []*pb.IndexRange) {
	for _, r := range s {
		encoded = append(encoded, r.encode())
	}
	return encoded
}

func (s numberSet) isEmpty() bool { return len(s) == 0 }

func (s numberSet) contains(number uint64) bool { return !s.findRange(number).isEmpty() }

// findRange returns the range that contains number, or an empty one.
func (s numberSet) findRange(number uint64) numberRange {
	if index := sort.Search(len(s), func(index int) bool { return s[index].end > number }); index < len(s) && s[index].contains(number) {
		return s[index]
	}
	return numberRange{}
}

func (s numberSet) countNumbers() (count uint64) {
	for _, r := range s {
		count += r.end - r.first
	}
	return count
}

func (s numberSet) addRanges(added ...numberRange) (union numberSet) {
	sorted := slices.Concat(s, added)
	slices.SortFunc(sorted, func(a, b numberRange) int { return cmp.Compare(a.first, b.first) })
	for _, r := range sorted {
		if last := len(union) - 1; last >= 0 && r.first <= union[last].end {
			union[last] = union[last].join(r)
		} else if !r.isEmpty() {
			union = append(union, r)
		}
	}
	return union
}

func (s numberSet) addNumbers(numbers ...uint64) numberSet {
	added := make([]numberRange, len(numbers))
	for index, number := range numbers {
		added[index] = numberRange{number, number + 1}
	}
	return s.addRanges(added...)
}

func (s numberSet) removeRange(removed numberRange) (remainder numberSet) {
	if removed.isEmpty() {
		return s
	}
	for _, r := range s {
		remainder = append(remainder, numberRange{r.first, min(r.end, removed.first)}, numberRange{max(r.first, removed.end), r.end})
	}
	return slices.DeleteFunc(remainder, numberRange.isEmpty)
}

func (s numberSet) removeNumber(number uint64) numberSet {
	return s.removeRange(numberRange{number, number + 1})
}

// limitRanges returns the smallest superset that has at most maxCount ranges, which must be positive.
func (s numberSet) limitRanges(maxCount int) numberSet {
	if len(s) <= maxCount {
		return s
	}
	gaps := make([]numberRange, len(s)-1)
	for index := range gaps {
		gaps[index] = numberRange{s[index].end, s[index+1].first}
	}
	slices.SortStableFunc(gaps, func(a, b numberRange) int { return cmp.Compare(a.end-a.first, b.end-b.first) })
	return s.addRanges(gaps[:len(s)-maxCount]...)
}
