# FE1: d22e779 forks the log from a backup that precedes the upgrade

Open. Found by a model that tested upgrades. Operators stopped the cluster, backed it up, upgraded and committed. Then they restored the data directories and started d22e779, and another proposal committed at the same index, without an error.

- **Cause.** This release writes only watermarks that name their owner. d22e779 reads `LOG/watermark`, which keeps the height of the upgrade, in the watermark directory and in the object store.
- **Tried.** Each write of a watermark also raised `LOG/watermark`, first in the object store alone, then in both locations. Each script ran once, on 4 validator processes:

  | Script | Object store alone | Both locations |
  |---|---|---|
  | FE1, object stores restored with the data, as `init` configures them | Fork | d22e779 refused |
  | FE1, intact object stores | d22e779 refused | d22e779 refused |
  | FE2 | Fork | No verdict: one validator of d22e779 refused and three became ready, but the script needs all four |
  | FE3 | Current data refused, as before | The same |
  | FE4 and MJ3 | Stall, as before | The same |
  | MK1, both modes | Backup refused, as before | The same |

- **Why neither was kept.** The first leaves the fork in the default configuration. The second adds a stall like [FE4](bug-fe4-early-upgrade-in-shared-directory-stalls.md) although d22e779 no longer runs:
  with `f` = 1 and a shared watermark directory, one validator stopped before its first vote, the others decided an entry, and it and two of them then stayed unready (2 of 2 runs; 0 of 2 without the change).
  Both also failed `TestMigratedLowerBoundCountsAsLostUntilItIsReplaced`, in which validators share a bucket. Such validators would again write one key without a lock, as in [MD2](bug-md2-shared-watermark-directory.md).
  The second did prevent this fork, which is worse than that stall, so it is the starting point for a fix. But it adds a synced write before votes, earlier changes of this code caused forks, and no independent test could follow.
- **Avoidance.** Never start d22e779 again once this release has signed. The manual and CHANGELOG.md say so; that is no fix.
- **Test.** `TestRecordsThatTheEarlierReleaseReadsCoverVotesAfterTheUpgrade`, an expected failure. Both attempts passed it.
- **Cost.** None.
