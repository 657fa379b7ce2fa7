# V6-191: a bundle that was unreadable in the spool was not fetched again

Found by a model [on real processes](../measurements/faults-after-the-redesigns.md), in runs 12 to 14.

**Symptom.** Four validators had slow judges and 30 MiB in each spool. After all spools were truncated, over half of the proposals stayed pending, although their shards were durable.
They were still pending after three deadlines, and after a restart of each validator. No validator logged the failed read. Nothing was lost or wrongly committed.

**Cause.** The record kept its unreadable bundle, so nothing pulled it again. A verdict whose check needed the bundle became an abstention with `EVIDENCE_MISSING`.
That abstention was stored like any dissent, and so a restarted validator repeated it.

**Fix.** A failed read marks the bundle as lost, is logged, and pauses the writes to the spool for 10 s. The task keeps the verdict, the judge call or the confirmation that needed the bundle,
requires it like a missing one, and repeats the read once it is back. After the judge timeout it abstains provisionally, as without a bundle.

**Tests.** `TestUnreadableSpoolsChangeNoOutcome` in the simulator, and `TestUnreadableBundleIsLoggedAndFetchedAgain`.

**On real processes,** four validators had agents of 25 s and incompressible evidence, and their spools were truncated after 23 s. Before the fix, with 11 to 22 MiB in each spool, 417 of 1,400 proposals had no decision after 60 s.
After it, with 59 to 73 MiB, all 2,200 were decided, and the p99 was 28.6 s. One valid proposal escalated; the judges had their default error rates, and its cause was not examined.
