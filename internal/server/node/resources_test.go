package node

import "testing"

func TestMemoryLimitFollowsTheLiveHeap(t *testing.T) {
	for liveMiB, expectedMiB := range map[int64]int64{60: 400, 300: 439, 360: 480, 1000: 1164} {
		if limitMiB := getMemoryLimit(liveMiB<<20) >> 20; limitMiB != expectedMiB {
			t.Errorf("the limit for a live heap of %d MiB is %d MiB, expected %d", liveMiB, limitMiB, expectedMiB)
		}
	}
}
