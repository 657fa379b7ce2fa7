# V6-191: a bundle that is unreadable in the spool is not fetched again

Found by a model [on real processes](../measurements/faults-after-the-redesigns.md), in runs 12 to 14.

**State.** Open, and without a test.

**Symptom.** Four validators have slow judges and 30 MiB in each spool. After all spools are truncated, over half of the proposals stay pending, although their shards are durable. Later proposals commit.
They were still pending after three deadlines, and 22 s after a restart of each validator. No run waited for their end. No validator logs the failed read.
With one truncated spool, no proposal was delayed. Nothing was lost or wrongly committed.

**Cause, from the code.** The record keeps its unreadable bundle, so nothing pulls it again. `acceptResult` abstains with `EVIDENCE_MISSING` if its check needs the bundle, and `checkCitations` confirms nothing.
Why the restart did not help is unknown.

**A possible fix.** After a failed read, log it, drop the held bundle, require it again, and repeat the checks that needed it.
