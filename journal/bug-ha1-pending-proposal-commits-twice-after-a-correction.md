# HA1: a proposal that was pending at a correction of ledger time committed twice

Found by a model that recorded and checked client histories.

**Symptom.** A proposal was attested while all clocks were ahead, and decided after their correction. When real time reached its attestations, a retry committed again, and two claimants passed the gate.

**Cause.** Its attestations then looked recent, so nobody searched the archive. Validators took the extent of the error from the last entry before the correction, and the fast period had none.

**Fix.** At a correction, the ledger records a fingerprint of each undecided key, for good. The ingress and the checkers always search for such a key, without a bound on the date.
Corrections before version 3 recorded no keys, but the ledger has kept the signature expiries that it admitted. The first block of version 3 takes the extent of the error from those, or from the time up to which it has pruned them, and every proposal attested up to that date is searched for.

**Attempts in transit.** An attempt that is checked before a correction and admitted after it has no record: the keys of the next two minutes would take 2 MB for good at peak load.
Ingress and checkers instead require [an expiry](bug-hc1-hc2-unenforced-search-bounds.md) that the ledger admits only within the search's range.

**Not covered.** That rule counts at most half of the idempotency window as the signature lifetime; the defaults are 30 and 2 minutes. Without the limit, a log with a lifetime of an hour refuses
every fresh attestation whose signature lasts under 30 minutes, and `TestShortExpiryAndSmallClockSkewAreAccepted` fails. `TestAttemptWithALongLifetimeIsAdmittedWithinTheSearchRange` is an expected failure.

**Test.** `TestRetryFindsADecisionThatWasPendingDuringAPeriodWithoutEntries`, and for version 2 `TestKeyThatIsPendingAtACorrectionIsRecorded` and `TestVersion2CorrectionCoversPrunedExpiryRanges`.

**Cost.** Blocks of version 3. Eight bytes in every snapshot for each such key. After a correction before version 3, [every proposal is searched for](bug-ha2-correction-makes-every-proposal-search.md) until the last admitted expiry before any jump or correction has passed.
