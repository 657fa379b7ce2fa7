# HA1: a proposal that was pending at a correction of ledger time committed twice

Found by a model that recorded and checked client histories.

**Symptom.** A proposal was attested while all clocks were ahead, and decided after their correction. When real time reached its attestations, a retry committed again, and two claimants passed the gate.

**Cause.** Its attestations then looked recent, so nobody searched the archive. Validators took the extent of the error from the last entry before the correction, and the fast period had none.

**Fix.** At a correction, the ledger records a fingerprint of each undecided key, for good. The ingress and the checkers always search for such a key, without a bound on the date.

**Not covered.** Corrections in blocks before version 3, which recorded nothing. An attempt that is checked before a correction and admitted after it, which needs an error below the signature lifetime and an attestation near the limit of postdating.

**Test.** `TestRetryFindsADecisionThatWasPendingDuringAPeriodWithoutEntries`. `TestKeyThatIsPendingAtACorrectionIsRecorded` is expected to fail for version 2.

**Cost.** Blocks of version 3. Eight bytes in every snapshot for each such key.
