package ledger

import (
	"encoding/binary"
	"testing"

	"github.com/pilgrim-cloud/declog/signing"
)

func TestFloodOfDissentsEndsNoCooldown(t *testing.T) {
	h := newHarness(t)
	for _, key := range []string{"first", "second", "third"} {
		h.queueVote(everyone, h.startVoting(key, "network"), newRejection("/hold"))
		h.requireDecision(h.executeBlock(0), refused, 0)
	}
	for number := range uint32(maxExactCooldownBytes / len(shortDigest{})) {
		var changeID signing.Digest
		binary.LittleEndian.PutUint32(changeID[:], number)
		h.ledger.cooldown.exact.addDigest(changeID, h.nowMs)
		h.restored.cooldown.exact.addDigest(changeID, h.nowMs)
	}
	h.executeBlock(20)
	requireEqual(t, "exact records are within their limit", h.ledger.cooldown.exact.byteCount <= maxExactCooldownBytes, true)
	limited, other := h.queueAttempt(0, h.newAttempt(newProposal("fourth", "network"), 60_000)), h.admitProposal("other", "other")
	requireEqual(t, "NeedsVotes of the refused change", h.requirePending(limited).NeedsVotes(), false)
	requireEqual(t, "NeedsVotes of another change", h.requirePending(other).NeedsVotes(), true)

	h.advanceSteadily(h.Log.Parameters.GetCooldownMs())
	requireEqual(t, "NeedsVotes after the cooldown", h.requirePending(h.admitProposal("fifth", "network")).NeedsVotes(), true)
}
