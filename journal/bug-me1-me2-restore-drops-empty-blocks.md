# ME1, ME2: a restore dropped certified empty blocks

Found by a model that tested the watermarks. d22e779 has both, except for the exit.

- **ME1.** A quorum continued from snapshots of an idle log. When the intact fourth validator returned, its certificates had later views, so the quorum exited or stalled for good.
- **ME2.** A cluster continued from such snapshots, committed an entry, and was restored from later snapshots of the first chain. Their empty blocks reached the entry's watermark, and its index was reused.

**Cause.** Only votes on entries raised the watermark. A restore with all entries therefore signed heights and views a second time, against C4, and neither ordered the two chains.

**Fix.** The local watermark holds the view of the last vote on entries, and the last certified term.

- Recovery must reach that view, so the second restore of ME2 is refused.
- A replica votes again only after that term. The new chain thus has the later views, and only the returning validator of ME1 exits.

If a term is repeated nevertheless, views do not order the chains. So the watermark also holds the last certified log size, and recovery refuses a checkpoint that is as high but has fewer entries.
One history has no such checkpoint, so that delays no other start.

**Failed.** Refusing every restore that lacks a vote: a backup of a stopped cluster became useless at the next start, which `TestBackupAndRestore` showed (O27).
Waiting for all validators, with a sync for every vote: see [MF1 to MF5](bug-mf1-to-mf5-watermark-regressions.md).

**Limit.** After a restore of more than `t` disks, a dropped term can still be used again if it preceded the upgrade, if the crash preceded its record,
if the quorum's signers of it have also lost their watermarks, or if its leader lies. `TestRestoreWithoutWatermarksRepeatsNoTerm` shows the third case, as an expected failure.
The dropped chain can then stop the log. It can fork it only if the watermarks also lack the log size, because the cluster stopped within 1 s of the new chain's first entries,
or if the backup's last block reaches the watermark's height and its checkpoint does not.

**Rejected.** Recording the log size of the vote, before the vote. A later term may drop uncertified entries, so a validator that merely crashed would refuse the only history.

**Tests.** `TestReturningValidatorDoesNotStopARestoredQuorum`, `TestBackupOfDroppedEmptyBlocksIsRefusedAfterAnEntry` and `TestBackupOfRepeatedTermsIsRefusedAfterAnEntry`.

**Cost.** Such a restore repeats each dropped change of the term, and a validator that was absent needs an empty data directory. Each term takes one background `fdatasync`, as does each entry that no other follows within 1 s; a vote can wait for either. The local record grows from 12 to 84 bytes.
