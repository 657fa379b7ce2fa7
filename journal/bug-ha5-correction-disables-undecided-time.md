# HA5: one brief clock error lowered throughput for good

Found by a model that recorded and checked client histories. The [fix of late retries](bug-n30-late-retry-decided-twice.md) caused it.

**Symptom.** Long after clocks had been 15 s ahead for 3 s, over half of the proposals with older attestations got no decision within 10 s.

**Cause.** After any correction of ledger time, validators ignored `undecided_at_ms` and searched the archive, because the client's search can miss a proposal that was pending at the correction.

**Fix.** The ledger [records those proposals](bug-ha1-pending-proposal-commits-twice-after-a-correction.md), and the statement counts for all others.
After a correction before version 3, it counts if the newest attestation is later than the entries before that correction. That case has no test.

**Test.** `TestRecentUndecidedTimeAvoidsTheSearchAfterACorrection`.

**Cost.** None.
