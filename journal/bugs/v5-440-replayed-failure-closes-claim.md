# V5-440: A replayed failure let a withdrawal close a claim whose holder was writing

**Found by** a model that read the ledger, as a lead. Another model reproduced it in a test of the ledger.

**Symptom.** A holder records a failure and passes the gate again. A lying validator orders the signed failure a second time, and an operator withdraws the authorization. A conflicting change then passed while the holder could still write.

**Cause.** The ledger forgot the claim's key while its signature could still become valid, in two ways. A lower `max_proposal_lifetime_ms` also shortened the window of the earlier keys. And a correction of ledger time can return to a time before the expiry.

**Fix.** From version 5 on, the end of an epoch fixes the window of the decided keys. A failure whose expiry a correction has revoked only dates the claim, which stays open until a final result or the end of its window.

**Tests.** `TestFailureIsNotReplayedAfterTheLifetimeIsLowered` and `TestFailureThatIsReplayedAfterACorrectionClosesNoClaim`. Both fail without the fix. The bug needs a lying validator, and was not run on real processes.

**Cost.** While ledger time passes through a corrected period again, `declog withdraw` does not end the wait for a failed claim.

**Rejected.** Refusing every claim with a revoked expiry would stop the gate for that whole period. A replayed claim of another kind passes no gate, because no client awaits its answer.
