package readcmd

import (
	"context"
	"testing"

	"github.com/pilgrim-cloud/declog/verify"
)

func TestLogStartsAtTheFirstRetainedIndexAlthoughEntryZeroIsServed(t *testing.T) {
	getEntry := func(context.Context, uint64) (*verify.Decision, error) { return &verify.Decision{}, nil }
	if index := findFirstIndex(t.Context(), getEntry, func(context.Context) uint64 { return 121 }); index != 121 {
		t.Errorf("the first index is %d, expected the reported first_retained_index 121", index)
	}
}
