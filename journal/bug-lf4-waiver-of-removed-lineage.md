# LF4: the waiver of a removed lineage prevented automatic waivers

Found by a model that tested epoch changes.

**Symptom.** Operators waived a lineage and removed its validators. A later outage of another lineage stopped a domain with `continue_in_outage`.

**Cause.** At most one lineage is waived, and the ledger did not check that the operators' lineage still has a validator.

**Fix.** It ignores such a waiver. The waiver of a quarantined lineage still counts, because a release can restore that lineage at any time.

**Test.** `TestWaiverOfARemovedLineageDoesNotPreventAnAutomaticWaiver`.

**Cost.** Blocks of version 3.
