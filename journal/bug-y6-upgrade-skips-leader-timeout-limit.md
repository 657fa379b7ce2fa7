# Y6: `--upgrade` skipped the limit on `leader_timeout_ms`

Found by a model that tested the fix of P24. An upgrade with `f` = 1 accepted 4,000 ms.

**Cause.** The check exempted every raise in an upgrade, because a stored `block_interval_ms` can require one.

**Fix.** It exempts only the value that the stored parameters require.

**Test.** `TestUpgradeRaisesTheLeaderTimeoutOnlyAsFarAsRequired`.

**Cost.** None. Stored actions are not checked.
