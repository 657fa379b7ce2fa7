# N15, N62, N100: `recover` relied on an outdated anchor

Found by a model that tested the archive. `recover` wrote 40 of 78 entries and exited with 0 (N15), wrote redacted evidence (N62), and reported expired entries as lost (N100).

**Cause.** A validator wrote an anchor only before it acknowledged a segment. One that got the segment later wrote none, and no anchor had the deletions of the last seal or any later redaction.

**Fix.** Each validator also keeps `anchor-sealed`. It writes it after each seal and redaction, verifies it every minute, deletes expired objects only after it, and is incomplete without it.
A separate key keeps this write from racing with the one before an acknowledgement. The reader compares the catalogs of both kinds, and takes redactions and the first retained segment from more than `f` stores.

`recover` still writes what it can, but exits with 1 if more than `f` stores show a later segment. A first version also failed on a shared bucket in which one validator had uploaded an unsealed segment.
Each copy of such a bucket now stands for one shard, and a segment that too many stores lack does not count.

**Tests.** In `offlinefaults_test.go`: `TestRebuiltObjectStoresAreRecoverableWithoutAnotherSeal`, `TestDamagedAnchorsAreReplaced`, `TestSegmentsAfterTheAnchorAreReportedIfMoreThanFStoresHaveThem`,
`TestRecoveryAppliesARedactionAfterTheLastSeal` and `TestRecoveryBeginsAtTheFirstRetainedEntry`.

**Cost.** One more object, with one small upload per seal or redaction, and one read per minute. A redaction reaches the anchor about 200 ms after its execution; if all validators are lost in between, `recover` does not know it.
