# V5-31: a late result outdated no evidence

## Found

Found by a model that tested the decisions and the gate on real processes.

## How it showed

Two buckets held each other's backup. The first deletion ran longer than two execution windows, or failed and was withdrawn, and was then recorded as applied. Evidence that was attested before that result passed the gate, so both buckets were deleted.

## Cause

The ledger closed a footprint at its expiry or withdrawal and dropped its keys, but accepted the holder's result for much longer. `trackResult` looped over the footprints that it found, and took none as nothing to do. Results of claims from before version 4 had the same gap.

## Fix

From version 5, a footprint that closes without a final result leaves its keys in `unreportedWrites`, which holds 4 MiB. Every accepted result, also a failure, dates those keys. If they are gone, the result writes `anyResourceKey` and removes its holder.

The history of version 4 lacks such results, so the upgrade outdates every dependency on a resource. It also rebuilds `openWrites`, a table of counters that would otherwise be decremented for keys that version 4 never incremented.

## Test

`TestLateResultOutdatesEarlierEvidence` requires the wrong pass in version 4 and the denial in version 5. `TestResultWithUnknownWritesOutdatesEveryDependencyOnce` and `TestUpgradeKeepsClaimsOpenAndOutdatesEarlierEvidence` cover the upgrade.

`TestNoClaimPassesOnOutdatedEvidenceInTrueTime` compares random histories with an oracle that knows only true times. It has retries, late results, withdrawals, refusals, an upgrade from version 4, and clock errors of 40 s, 10 minutes and 30 days in both directions. In 12 histories of 450 steps, it finds 78 wrong passes under the rules of version 4 with right clocks and 30 with wrong ones, and none under version 5. The test requires both outcomes.

## Cost

A new table in snapshots, of at most 4 MiB. Evidence with a dependency on a resource must be collected again after the upgrade. After a failure whose keys are unknown, the holder can record no further result.

## Rejected designs and wrong guesses

- Writing `anyResourceKey` for every late result needs no table, but one holder could then block all dependent changes by repeating a failure.
- Removing the holder looked harmless. But a client takes `ALREADY_CLAIMED` as its own pass if it finds its grant, and the ledger gave that answer without validation to anyone who is not the holder. So the expiry of a retry had to be independent of the holder (V5-32).
