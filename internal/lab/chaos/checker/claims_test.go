package checker

import (
	"testing"

	"github.com/pilgrim-cloud/declog/internal/lab/chaos/history"
	"github.com/pilgrim-cloud/declog/internal/require"
	pb "github.com/pilgrim-cloud/declog/proto/declog/v1"
)

func TestSecondOrWithdrawnClaimIsAViolation(t *testing.T) {
	// Entries 0 and 1 are commits, entry 2 grants entry 0 to the claim ID "holder", and entry 3 suspends their domain.
	buildClaimHistory := func(gate history.Claim, laterGrants ...uint64) *history.History {
		b := &logBuilder{Fixture: fixture}
		appendGrant := func(index uint64) {
			b.appendEntry(&pb.Entry{Claim: &pb.ClaimRecord{Claim: &pb.Claim{Kind: pb.ClaimKind_CLAIM_KIND_ACQUIRE, ClaimId: "holder", EntryIndexes: []uint64{index}}}})
		}
		b.appendCommit()
		domain := b.appendCommit().GetDecision().GetDomain()
		appendGrant(0)
		b.appendAction(t, require.Value(b.getState().DraftSuspension("", domain)))
		for _, index := range laterGrants {
			appendGrant(index)
		}
		h := b.buildHistory()
		h.Claims = []*history.Claim{&gate}
		return h
	}
	holder := history.Claim{ClaimID: "holder", ConfirmedSize: 3}
	requireViolation(t, buildClaimHistory(holder), "")
	requireExample(t, buildClaimHistory(holder, 0), ClaimedOnce, "no unclaimed authorization")
	requireExample(t, buildClaimHistory(holder, 1), ClaimedOnce, "grants entry 1 after its withdrawal")
	requireExample(t, buildClaimHistory(history.Claim{ClaimID: "other"}), ClaimedOnce, `"other" passed`)
	requireExample(t, buildClaimHistory(history.Claim{ClaimID: "holder", ConfirmedSize: 4}), ClaimedOnce, "passed for entry 0 after its withdrawal")
	requireExample(t, buildClaimHistory(history.Claim{ClaimID: "holder", Error: "claimed", IsAlreadyClaimed: true}), ClaimedOnce, "was told")
}
