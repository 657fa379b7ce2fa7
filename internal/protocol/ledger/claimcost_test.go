package ledger

import (
	"fmt"
	"testing"
	"time"

	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestClaimTimeGrowsWithEntriesAndDependencies(t *testing.T) {
	t.Parallel()
	h := newClaimHarness(t)
	var names []string
	for index := range 60 {
		names = append(names, fmt.Sprint("subnet-", index))
	}
	first, second, dependent := h.commitDependent("a"), h.commitDependent("b"), h.commitDependent("c", names...)
	estimateTime := func(indexes ...uint64) time.Duration {
		claim := &pb.Claim{Kind: pb.ClaimKind_CLAIM_KIND_ACQUIRE, EntryIndexes: indexes}
		return h.ledger.conflicts.estimateClaimTime(&pb.ClaimRecord{Claim: claim})
	}
	h.requireClaim(accepted, proposerName, first, second, dependent)
	requireEqual(t, "time of one entry", estimateTime(dependent), 0)
	plain, costly := estimateTime(first, second), estimateTime(first, dependent)
	if minTime := 2 * claimTimePerFootprint; plain < minTime || costly < 2*plain {
		t.Errorf("the times are %v and %v, expected at least %v and twice the first", plain, costly, minTime)
	}
	requireEqual(t, "time of absent entries", estimateTime(1000, 1001), 2*claimTimePerIndex)
}
