package storage

import "testing"

func TestGapSetMatchesBitmap(t *testing.T) {
	random := newRandom()
	var gaps gapSet
	var expected [40]bool
	for range 5000 {
		first, isAdded := random.Uint64N(32), random.IntN(2) == 0
		end := first + random.Uint64N(8)
		if isAdded {
			gaps.addRange(first, end)
		} else {
			gaps.removeRange(first, end)
		}
		for value := range uint64(len(expected)) {
			if first <= value && value < end {
				expected[value] = isAdded
			}
			if gaps.containsValue(value) != expected[value] {
				t.Fatalf("%v: containsValue(%d) is not %t", gaps, value, expected[value])
			}
		}
		for i, gap := range gaps {
			if gap.First >= gap.End || i > 0 && gaps[i-1].End >= gap.First {
				t.Fatalf("%v has empty or touching gaps", gaps)
			}
		}
	}
}

func TestGapSetIsBoundedAndLosesNothing(t *testing.T) {
	var gaps gapSet
	values := newRandom().Perm(3 * maxGapCount)
	for _, value := range values {
		gaps.addRange(uint64(2*value), uint64(2*value+1))
	}
	for _, value := range values {
		if !gaps.containsValue(uint64(2*value)) || len(gaps) > maxGapCount {
			t.Fatalf("value %d is missing, or the gap count %d exceeds %d", 2*value, len(gaps), maxGapCount)
		}
	}
}
