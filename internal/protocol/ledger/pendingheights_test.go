package ledger

import (
	"fmt"
	"slices"
	"testing"
)

func TestPendingHeightsAreThoseOfTheOldestAndTheNewestProposal(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	var expected []uint64
	for number := range 5 {
		id := h.startVoting(fmt.Sprint("key-", number), fmt.Sprint("resource-", number))
		if number == 0 || number == 4 {
			h.queueVote(everyone, id, newEndorsement(""))
			h.executeBlock(20)
		} else if number != 2 {
			expected = append(expected, h.positions[id].Height)
		}
	}
	var heights []uint64
	for height := range h.ledger.ListPendingHeights() {
		heights = append(heights, height)
	}
	if !slices.Equal(heights, expected) {
		t.Fatalf("the heights are %v, expected %v", heights, expected)
	}
}
