# N16, N88, N99: `recover` failed on throttled, unresponsive and shared stores

Found by a model that tested the archive. One 503 counted as a loss, and replaced the full certificate of an earlier run with a receipt (N16). One hanging store blocked the command (N88). A shared bucket gave nothing (N99).

**Cause.** Each read asked the first `t+1` stores once, for their lowest shard, and waited for all of them.

**Fix.** A request that fails without proving a loss is repeated for 10 s. After a second a read also asks the other stores, and slow ones are asked last from then on.
Further shards of a store are read only in a third stage, because a liar that lists every shard would otherwise fill the search for correct rows. A valid full certificate is replaced by a receipt only after a redaction.

**Tests.** `TestRecoveryRetriesTransientErrors`, `TestRecoveryKeepsTheFullCertificateOfAnEarlierRun`, `TestRecoveryDoesNotWaitForAnUnresponsiveStore` and `TestRecoveryReadsEveryShardOfASharedStore`.

**Cost.** A store that is down delays the start by 10 s. One that already hangs on its anchor delays it by two request timeouts, and an entry that is really lost waits for every store.
