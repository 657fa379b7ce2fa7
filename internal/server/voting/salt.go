package voting

import "github.com/pilgrim-cloud/declog/signing"

// awaitsFinalSalt reports whether the key of the held rationale may still be lost. Without salt_digest, each attempt
// has its own salt, and the log keeps only the bundle of the first one that becomes available. No other available
// attempt needs a judgment. With salt_digest, the ledger admits only attempts with the same salt.
func (v *Voter) awaitsFinalSalt(t *task) bool {
	return len(t.header.GetSignedProposal().GetSaltDigest()) == 0 &&
		t.heldResult.judgment.Rationale != "" && (!t.isAvailabilityFinal || !v.needsJudgment(t))
}

// finalizeAvailability takes attempts that a finalized block has made available.
func (v *Voter) finalizeAvailability(attemptIDs ...signing.Digest) {
	for _, id := range attemptIDs {
		if t := v.tasks[id]; t != nil {
			t.isAvailabilityFinal = true
			v.releaseResult(t)
		}
	}
}
