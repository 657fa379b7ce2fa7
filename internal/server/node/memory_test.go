package node

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/net/transport"
)

func TestMemoryBudgetFollowsTheShareOfTheMachine(t *testing.T) {
	for shareMiB, expectedMiB := range map[int64]int64{100: 512, 2000: 1500, 16_384: 2048} {
		if budgetMiB := computeMemoryBudget(shareMiB<<20) >> 20; budgetMiB != expectedMiB {
			t.Errorf("the budget for a share of %d MiB is %d MiB, expected %d", shareMiB, budgetMiB, expectedMiB)
		}
	}
}

func TestMemoryLimitLeavesRoomForGarbage(t *testing.T) {
	for liveMiB, expectedMiB := range map[int64]int64{60: 1877, 1000: 1877, 2000: 2346} {
		if limitMiB := computeMemoryLimit(2<<30, liveMiB<<20, liveMiB<<20) >> 20; limitMiB != expectedMiB {
			t.Errorf("the limit for a live heap of %d MiB is %d MiB, expected %d", liveMiB, limitMiB, expectedMiB)
		}
	}
}

func TestMemoryLimitStaysWithinTheBudgetForEvidenceThatFits(t *testing.T) {
	if limitMiB := computeMemoryLimit(2<<30, 1700<<20, 50<<20) >> 20; limitMiB != 1877 {
		t.Errorf("the limit for a live heap of 1700 MiB, of which 50 MiB are scanned, is %d MiB, expected 1877", limitMiB)
	}
}

func TestValidatorsOnOneHostAreCounted(t *testing.T) {
	peers := []transport.Peer{{Address: "a.example:1"}, {Address: "a.example:2"}, {Address: "b.example:1"}, {Address: "127.0.0.2:1"}, {}}
	for self, expected := range map[int]int{-1: 2, 0: 3, 2: 2, 3: 1, 4: 2} {
		if count := countLocalValidators(peers, self); count != expected {
			t.Errorf("validator %d counts %d validators on its host, expected %d", self, count, expected)
		}
	}
}

func TestMemoryLimitStaysWithinTheBudgetForAScannedHeapThatFits(t *testing.T) {
	const budgetBytes, liveHeapBytes = 2048 << 20, 1400 << 20
	if totalBytes := computeMemoryLimit(budgetBytes, liveHeapBytes, liveHeapBytes) + minUnmanagedBytes; totalBytes > budgetBytes {
		t.Errorf("a scanned heap of %d MiB permits %d MiB, expected at most %d", liveHeapBytes>>20, totalBytes>>20, budgetBytes>>20)
	}
}
