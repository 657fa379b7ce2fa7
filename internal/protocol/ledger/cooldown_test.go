package ledger

import (
	"encoding/binary"
	"testing"

	"github.com/pilgrim-cloud/declog/internal/require"
	"github.com/pilgrim-cloud/declog/signing"
)

// addFloodOfDissents exceeds the limit of exact records with change digests that are zero after their first 4 bytes.
func (h *harness) addFloodOfDissents() *Result {
	for number := range uint32(maxExactCooldownBytes/len(shortDigest{})) + 1 {
		var changeID signing.Digest
		binary.LittleEndian.PutUint32(changeID[:], number)
		h.ledger.cooldown.exact.addDigest(changeID, h.nowMs)
		h.restored.cooldown.exact.addDigest(changeID, h.nowMs)
	}
	return h.executeBlock(20)
}

func TestFloodOfDissentsGivesNoCountToAnotherChange(t *testing.T) {
	require.SkipIfShort(t)
	h := newHarness(t)
	h.addFloodOfDissents()
	requireEqual(t, "count of a summarized change", h.restored.cooldown.getCount(signing.Digest{0: 1}), 1)
	requireEqual(t, "count of a change that differs in byte 7", h.restored.cooldown.getCount(signing.Digest{0: 1, 7: 1}), 0)
}

func TestShortFingerprintsOfVersion2Count(t *testing.T) {
	t.Parallel()
	c := cooldown{exact: newDigestWindow(1)}
	require.NoError(t, c.restoreSummary(bucket{data: []byte{1, 0, 0, 0, 2, 0, 0, 0}}))
	requireEqual(t, "count of a summarized change", c.getCount(signing.Digest{0: 2, 7: 1}), 1)
	requireEqual(t, "count of another change", c.getCount(signing.Digest{0: 3}), 0)
}

func TestFloodOfDissentsEndsNoCooldown(t *testing.T) {
	require.SkipIfShort(t)
	h := newHarness(t)
	for _, key := range []string{"first", "second", "third"} {
		h.queueVote(everyone, h.startVoting(key, "network"), newRejection("/hold"))
		h.requireDecision(h.executeBlock(0), refused, 0)
	}
	h.addFloodOfDissents()
	requireEqual(t, "exact records are within their limit", h.ledger.cooldown.exact.byteCount <= maxExactCooldownBytes, true)
	limited, other := h.queueAttempt(0, h.newAttempt(newProposal("fourth", "network"), 60_000)), h.admitProposal("other", "other")
	requireEqual(t, "NeedsVotes of the refused change", h.requirePending(limited).NeedsVotes(), false)
	requireEqual(t, "NeedsVotes of another change", h.requirePending(other).NeedsVotes(), true)

	h.advanceSteadily(h.Log.Parameters.GetCooldownMs())
	requireEqual(t, "NeedsVotes after the cooldown", h.requirePending(h.admitProposal("fifth", "network")).NeedsVotes(), true)
}
