package format

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestNumberSetMatchesABitmap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var set, earlier NumberSet
	var bitmap, earlierBitmap uint64
	for range 10_000 {
		first := 2 + random.Uint64N(54)
		changed, mask := NumberRange{first, first + random.Uint64N(8) - 2}, uint64(0)
		for number := changed.First; number < changed.End; number++ {
			mask |= 1 << number
		}
		if random.IntN(2) == 0 {
			set, bitmap = set.AddRanges(changed), bitmap|mask
		} else {
			set, bitmap = set.RemoveRange(changed), bitmap&^mask
		}
		if random.IntN(30) == 0 {
			earlier, earlierBitmap = set, bitmap
		}
		if common := set.Intersect(earlier); common.CountNumbers() != uint64(bits.OnesCount64(bitmap&earlierBitmap)) || !slices.Equal(common, earlier.Intersect(set)) {
			t.Fatalf("the intersection of %v and %v is %v", set, earlier, common)
		}
		limited := set.LimitRanges(3)
		for number := range uint64(64) {
			if isMember := bitmap>>number&1 == 1; set.Contains(number) != isMember || isMember && !limited.Contains(number) {
				t.Fatalf("set %v or its superset %v differs from bitmap %b at %d", set, limited, bitmap, number)
			}
		}
		rangeCount := bits.OnesCount64(bitmap &^ (bitmap << 1))
		if len(set) != rangeCount || len(limited) != min(rangeCount, 3) || set.CountNumbers() != uint64(bits.OnesCount64(bitmap)) {
			t.Fatalf("set %v or its superset %v has other counts than bitmap %b", set, limited, bitmap)
		}
	}
}

func TestLimitRangesClosesTheSmallestGaps(t *testing.T) {
	actual, expected := NumberSet{}.AddNumbers(3, 1000, 1002, 2000).LimitRanges(3), NumberSet{{3, 4}, {1000, 1003}, {2000, 2001}}
	if !slices.Equal(actual, expected) {
		t.Errorf("the ranges are %v, expected %v", actual, expected)
	}
}
