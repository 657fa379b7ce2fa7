# P23: a fault run's final log was two entries short of a checkpoint

Seen once, in a run whose history was not kept. 7a58f436 and 9b68e2c0 added [a last read](../measurements/promise-runs.md#entries-after-the-final-read) for the suspected cause, without a test.

**Cause.** The recorder read the log before its audit, whose answers can carry the checkpoint of an entry that is decided later. The validators lose nothing.

**Test.** `TestFinalLogIncludesAnEntryThatIsDecidedDuringTheAudit` decides a proposal at that point. Without the last read's entries, it gives the same symptom: a checkpoint covers 2 entries, and the final log has 1.
That shows that this cause suffices and is fixed. It cannot prove what happened in the original run. The checker still fails any run with that symptom.

The [cluster that never started](tests.md#two-related-reports-not-reproduced), which shares this ID, was not examined again.
