# P19: one lost bundle stopped the log

Known from the limits in the manual. With fewer than `t+1` shards of one bundle, sealing stopped at its entry, and admission once the hot windows were full.

**Cause.** The builder, and the rebuild of an object, waited for the validator's own shard forever.

**Fix.** After a failed repair, a validator asks all others whether they lack the shard in both tiers. Once so many say so that the rest are too few, it writes zeros, logs an error and reports `archive.lost_evidence`. Silence, overload and read errors do not count, so neither liars nor a partition can cause that. A validator that has its shard still archives it.

**Test.** `TestSealingPassesABundleOnlyOnceItsLossIsConfirmed`, `TestSealedSegmentWithALostBundleIsRebuilt` and `TestLostEvidenceNeedsMoreThanFReports`.

**Cost.** Two more fields in peer messages. Sealing still waits while unreachable validators, or those that have just departed, could have the missing shards.
