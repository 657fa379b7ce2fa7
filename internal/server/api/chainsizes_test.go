package api

import (
	"slices"
	"testing"
)

func TestChainHasTheSizesThatThePinMayHaveReached(t *testing.T) {
	earlier := []uint64{0, 10, 20, 30, 40, 50, 60, 60, 70, 80}
	for _, test := range []struct {
		pinned, end, arrival uint64
		expected             []uint64
	}{
		{5, 90, 70, []uint64{5, 40, 50, 60, 70, 80, 90}},
		{0, 90, 90, []uint64{60, 70, 80, 90}},
		{60, 80, 60, []uint64{60, 70, 80}},
		{0, 20, 0, []uint64{10, 20}},
		{50, 50, 90, []uint64{50}},
		{0, 0, 90, nil},
	} {
		if sizes := selectChainSizes(
			test.pinned,
			test.end,
			test.arrival,
			earlier,
		); !slices.Equal(
			sizes,
			test.expected,
		) {
			t.Errorf("sizes are %v for %+v", sizes, test)
		}
	}
}
