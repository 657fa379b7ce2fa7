# ME1, ME2: a restore dropped certified empty blocks

Found by a model that tested the watermarks. d22e779 has both, except for the exit.

- **ME1.** A quorum continued from snapshots of an idle log. When the intact fourth validator returned, its certificates had later views, so the quorum exited or stalled for good.
- **ME2.** A cluster continued from such snapshots, committed an entry, and was restored from later snapshots of the first chain. Their empty blocks reached the entry's watermark, and its index was reused.

**Cause.** Only votes on entries raised the watermark. A restore with all entries therefore signed heights and views a second time, against C4, and neither ordered the two chains.

**Fix.** The local watermark holds the view of the last vote on entries, and the last certified term.

- Recovery must reach that view, so the second restore of ME2 is refused.
- A replica votes again only after that term. The new chain thus has the later views, and only the returning validator of ME1 exits.

**Failed.** Refusing every restore that lacks a vote: a backup of a stopped cluster became useless at the next start, which `TestBackupAndRestore` showed (O27).
Waiting for all validators, with a sync for every vote: see [MF1 to MF5](bug-mf1-to-mf5-watermark-regressions.md).

**Limit.** After a restore of more than `t` disks, a dropped term can still be used again if it preceded the upgrade, if the crash preceded its record,
if the quorum's signers of it have also lost their watermarks, or if its leader lies. `TestRestoreWithoutWatermarksRepeatsNoTerm` shows the third case, as an expected failure.

**Tests.** `TestReturningValidatorDoesNotStopARestoredQuorum` and `TestBackupOfDroppedEmptyBlocksIsRefusedAfterAnEntry`.

**Cost.** Such a restore repeats each dropped change of the term, and a validator that was absent needs an empty data directory. Each term takes one background `fdatasync`, and the local record grows from 12 to 76 bytes.
