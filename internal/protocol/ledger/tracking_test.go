package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/pilgrim-cloud/declog/signing"
	"github.com/pilgrim-cloud/declog/validatorset"
)

func TestClaimMeetsTheDecisionsOfItsOwnBlock(t *testing.T) {
	t.Parallel()
	h := newClaimHarness(t)
	outdated := h.commitDependent("orders")
	refusal := h.admitWithEvidence("orders", h.attestItem("orders"))
	commit := h.admitWithEvidence("other", h.attestItem("other"))
	h.executeBlock(0)
	h.queueVote(h.online, refusal, newItemRejection(1))
	h.queueVote(h.online, commit, newEndorsement(""))
	guessedIndex := uint64(len(h.entries) + 1)
	h.queueClaims(2, h.signClaim(acquireKind, proposerName, outdated), h.signClaim(acquireKind, proposerName, guessedIndex))
	entries := h.executeBlock(0).Entries
	requireEqual(t, "number of entries", len(entries), 4)
	requireEqual(t, "denial after the refusal", entries[2].Entry.GetClaim().GetDenial(), withdrawnByRefusal)
	requireEqual(t, "denial of the new commit", entries[3].Entry.GetClaim().GetDenial(), accepted)
}

func TestResultFollowsTheClaimsOfItsBlock(t *testing.T) {
	t.Parallel()
	h := newClaimHarness(t)
	writer, reader := h.commitDependent("primary"), h.commitDependent("replica", "primary")
	h.requireClaim(accepted, proposerName, writer)
	h.queueClaims(2, h.signClaim(resultApplied, proposerName, writer), h.signClaim(acquireKind, proposerName, reader))
	entries := h.executeBlock(0).Entries
	requireEqual(t, "denial of the first entry", entries[0].Entry.GetClaim().GetDenial(), conflictUnapplied)
	requireEqual(t, "kind of the second entry", entries[1].Entry.GetClaim().GetClaim().GetKind(), resultApplied)
	h.requireBlocked(conflict, writer, reader)
}

func TestCommitSurvivesTheExpiryOfItsPageInItsOwnBlock(t *testing.T) {
	t.Parallel()
	h := newWindowHarness(t, signing.ProtocolVersion, 1)
	h.commitDependent("first")
	id := h.admitWithEvidence("second", h.attestItem("second"))
	for h.ledger.getMonotonicTimeMs()+500 <= h.ledger.getPageExpiryMs(h.ledger.authorizations.pages[0]) {
		h.executeBlock(500)
	}
	h.queueVote(h.online, id, newEndorsement(""))
	h.requireDecision(h.executeBlock(500), committed, 0)
	requireEqual(t, "floor index", h.ledger.authorizations.FloorIndex, 1)
	h.requireClaim(accepted, proposerName, 1)
}

// The harness compares each block with that of a restored ledger, which has no irrelevantCount.
func TestOverdueBacklogEscalatesWithinOneInterval(t *testing.T) {
	t.Parallel()
	h := startHarness(t, newFixture(16))
	var ids []signing.Digest
	for index := range maxOverduePerBlock + 2 {
		ids = append(ids, h.queueAttempt(index%16, h.newAttempt(newProposal(fmt.Sprint(index), fmt.Sprint(index)), 60_000)))
	}
	h.executeBlock(driftLookaheadIntervalMs / 2) // The backlog then ends between two intervals.
	for _, id := range ids {
		h.queueEvidence(id)
	}
	h.executeBlock(0)
	oldest, last := h.requirePending(ids[0]).proposal, ids[len(ids)-1]
	for h.ledger.getExtendedDeadlineMs(oldest)-oldest.domain.voteMs > 2000 {
		h.executeBlock(2000)
	}
	for len(h.entries) == 0 {
		h.queueVote(validatorset.New(0), last, newEndorsement(""))
		h.executeBlock(10)
	}
	requireEqual(t, "entries of the first block", len(h.entries), maxOverduePerBlock)
	for range driftLookaheadIntervalMs / 10 {
		h.executeBlock(10)
	}
	requireEqual(t, "pending proposals", slices.ContainsFunc(ids, func(id signing.Digest) bool {
		return h.ledger.FindAttempt(id) != nil
	}), false)
}
