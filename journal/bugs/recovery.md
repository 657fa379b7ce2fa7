# Bugs in start-up recovery

These records were written up to release 0.3, and many describe code that has since been replaced. The [index](README.md) has the current state of each bug.

## The watermark held too little of the voting state

<a id="c1x-silent-validator-vetoes-reinstalled-hosts"></a>

### C1x: one silent validator kept reinstalled validators from signing

Found by a model that tested the fix of N3. Five of 16 validators were reinstalled and another one was silent. Fifteen ran, but nothing committed.

**Cause.** Recovery accepted `N - quorum + f + 1` witnesses instead of a quorum only once all validators had replied.

**Fix.** It accepts them once all but `f` have replied. They still include an honest signer of any proof of the epoch's end.

**Rejected.** Always accepting the lower count. Two of four founders with `f` = 0 would then suffice, although the grown committee may tolerate a liar among them.

**Test.** `TestSilentValidatorDoesNotBlockReinstalledValidators`.

**Cost.** The remaining cases of N3 need `f` fewer reinstalled hosts. If `f` exceeds about `t/2`, as with 4 validators and `f` = 1, `t` reinstalled and `f` silent validators still wait:
the others could be liars and validators that missed the epoch's end.

**No fix exists for the rest.** The `N - t - f` remaining witnesses are then at most `N - quorum + f`. Take four founders with `f` = 1 that grew to seven, so that `t` = 2. One missed the change, one lies, and one is reinstalled.
The last receives the same replies as if two honest peers ran and the third were silent. If it signed, two faults would fork the log. A validator whose two local records are both corrupt is in the same state.
`TestSilentValidatorOfFourDoesNotBlockAReinstalledValidator` and `TestSilentValidatorOfFourDoesNotBlockTwoCorruptRecords` are expected failures.

<a id="c2x-corrupt-watermark-needs-quorum"></a>

### C2x: a corrupt watermark needed a quorum of other witnesses

Found by a model that tested the fix of N3. One of four validators was down, and another restarted with its data and a corrupt local watermark. The log stopped.

**Cause.** A corrupt record counted as a missing one, which stands for a reinstalled host.

**Fix.** Witnesses only tell a validator whether it may have signed the end of its epoch. A second local file, `watermark.epoch`, now records that. It is written after each start, and before a vote for an epoch's end.
A validator with a corrupt watermark waits until it has reached that record and more than `t` peers have recovered, as d22e779 promised.

**Failed.** More than `t` peers without that record [permitted a fork](#y2-corrupt-watermark-fork). `N - quorum + f + 1` peers are a whole quorum if `f` = `t`.

**Tests.** `TestSilentValidatorOfFourDoesNotBlockACorruptWatermark` and `TestCorruptLocalWatermarkNeedsMoreThanTRecoveredPeers`.

**Cost.** One more sync for each start and each epoch. If both files are corrupt, or the watermark is corrupt at the upgrade, the larger count applies, and [cannot be lowered](#c1x-silent-validator-vetoes-reinstalled-hosts).

**Superseded.** More than `t` peers can also have missed an entry, so the larger count [now always applies](#mc1-corrupt-watermarks-fork). C2x is open again where that count is a whole quorum.

<a id="c7x-backup-without-watermarks"></a>

### C7x: a backup that follows the earlier manual did not continue on new hosts

Found by a model that tested the fix of N3. The whole cluster stopped, and keys and data were restored without watermark directories. No validator signed.

**Cause.** No validator is a witness. They are in exactly the state of founders that were restored from backups of an epoch that has ended, so continuing automatically would bring N3 back.

**Fix.** An upgrade step: create `first-start` in each watermark directory. The manual has it, and the cause in `declog status` names it for backups.

**Test.** `TestBackupWithoutWatermarksContinuesAfterTheStepThatStatusNames`. The step was also run on data of release d22e779.

**Cost.** One manual step, and a restore without it waits.

<a id="diverged-validator-keeps-voting"></a>

### A diverged validator kept voting and serving

Found by a model that read the consensus code.

**Symptom.** In a scripted test, a replica whose checkpoint differed from a certified one finalized that block, and voted in round 1 of the next term.

**Cause.** The comparison came after the `Finalize` effect, and its result only suppressed later `Certify` effects.

**Fix.** The core compares before it finalizes, so the wrong entries and snapshot of that block are not stored. It then halts, the replica withdraws its view, and the process exits with the cause. Only a quorum's certificate triggers this, so no liar can.

**Limit.** No certificate has the result of a block in round 1 of a term. A divergence there is found one block later, and if that block took a snapshot, the validator needs an empty data directory.

**Test.** `TestDivergedReplicaFinalizesAndSignsNothing`.

**Cost.** One more comparison of checkpoints per block.

<a id="fa1-first-start-beside-corrupt-watermark"></a>

### FA1: `first-start` had no effect beside a corrupt watermark

Found by a model that tested the watermarks. With four of six watermarks corrupt, the log stopped, and a restart deleted the operator's markers without effect.

- **Cause.** `CreateWatermark` kept any existing record.
- **Fix.** It replaces a record that cannot be decoded. An intact record stays, and a read error stops the start.
- **Cost.** A marker that is restored by mistake now overrides a corrupt watermark, as it does a missing one.
- **Test.** `TestOnlyAFirstStartMarkerReplacesACorruptWatermark`.

<a id="fe1-rollback-to-d22e779-forks"></a>

### FE1: d22e779 forks the log from a backup that precedes the upgrade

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

- **Why neither was kept.** The first leaves the fork in the default configuration. The second adds a stall like [FE4](#fe4-early-upgrade-in-shared-directory-stalls) although d22e779 no longer runs:
  with `f` = 1 and a shared watermark directory, one validator stopped before its first vote, the others decided an entry, and it and two of them then stayed unready (2 of 2 runs; 0 of 2 without the change).
  Both also failed `TestMigratedLowerBoundCountsAsLostUntilItIsReplaced`, in which validators share a bucket. Such validators would again write one key without a lock, as in [MD2](#md2-shared-watermark-directory).
  The second did prevent this fork, which is worse than that stall, so it is the starting point for a fix. But it adds a synced write before votes, earlier changes of this code caused forks, and no independent test could follow.
- **Avoidance.** Never start d22e779 again once this release has signed. The manual and CHANGELOG.md say so; that is no fix.
- **Test.** `TestRecordsThatTheEarlierReleaseReadsCoverVotesAfterTheUpgrade`, an expected failure. Both attempts passed it.
- **Cost.** None.

<a id="fe2-abandoned-upgrade-passes-watermark"></a>

### FE2: the data of an abandoned upgrade passes a later watermark of d22e779

Open. Found by a model that tested the fix of [MK1](#mk1-retried-upgrade-ignores-later-watermark), of which it is the remainder. This release ran idle for 40 s. Operators returned to d22e779 and its data, which committed 3 entries.
They then started this release on the data of the first attempt, and another proposal committed at index 1.

- **Cause.** `raiseToOwnerlessRecord` raises only the height of a record with votes, so the validator remains a witness. The abandoned chain's empty blocks, about one per second, exceed that height.
- **Tried.** A raise on data of version 3 always made the record a lower bound, even if it had votes. Each script ran once, on 4 validator processes:

  | Script | Result |
  |---|---|
  | FE2 | No fork. All four stayed unready at height 51 with watermark 23, and `status` named `first-start` as the remedy for current data |
  | FE2 without the idle time | All four exited with `refusing to begin a second history` |
  | FE1, with restored and with intact object stores | Fork, as before |
  | FE3 | Current data refused, as before |
  | FE4 and MJ3 | Stall, as before |
  | MK1, both modes | Backup refused, as before |

- **Why it was not kept.** A lower bound has no votes, so the raise erased the recorded ones, and the case `own votes` of `TestRetriedUpgradeCoversLaterRecordsOfTheEarlierRelease` failed. Recovery checks those votes to prevent other forks; no script showed one.
  A fix needs a new form of record that keeps the votes and is no witness. That was not tried: earlier changes of this code caused forks, and no independent test could follow.
- **Avoidance.** Never start d22e779 again once this release has signed, even empty blocks. If it has run, never start the data of the abandoned upgrade.
- **Test.** `TestDataOfAnAbandonedUpgradeIsNoWitness`, an expected failure. The attempt passed it.
- **Cost.** None.

<a id="fe3-restart-revokes-declared-first-start"></a>

### FE3: a restart revokes a first start that was declared after the upgrade

Open. Found by a model that tested the fix of [MK1](#mk1-retried-upgrade-ignores-later-watermark), which caused it. After an upgrade, operators restored an older backup, deleted `LOG-OWNER/` and created `first-start`, which deliberately begins a second history.
The log committed. At the next restart, all four validators exited with `refusing to begin a second history`, although their data was current.

- **Cause.** `raiseToOwnerlessRecord` recognizes the declaration only by height 0, which the first vote replaces. The obsolete `LOG/watermark` then raises the record.
- **Avoidance.** Delete `LOG/` together with `LOG-OWNER/`, as the manual now says. With real processes, the restart then succeeded.
- **Not tried.** Storing the ownerless height in the migration marker, and raising only if it has grown since. The fix of MK1 stays, because a fork is worse than this refusal.
- **Test.** `TestDeclaredFirstStartSurvivesARestartAfterAVote`: an expected failure with `LOG/watermark`, and a plain assertion without it.
- **Cost.** None.

<a id="fe4-early-upgrade-in-shared-directory-stalls"></a>

### FE4: a validator that was upgraded early in a shared watermark directory is no witness

Open. Found by a model that tested the fix of [MK1](#mk1-retried-upgrade-ignores-later-watermark), which caused it. Of 4 validators with `f` = 1 and one watermark directory, one ran this release while the others decided an entry on d22e779.
All stopped, and it and two others started this release. None became ready.

- **Cause.** The others had raised `LOG/watermark`. `raiseToOwnerlessRecord` then made the early validator's intact record a lower bound, because its data was of version 3 and it had not voted. A lower bound needs `N - quorum + f + 1` other witnesses.
- **Avoidance.** Stop all validators before any starts this release; with real processes, the log then continued. During the stall, `status` names the remedy.
- **Not tried.** Keeping such a record a witness. The same rule prevents [FE2](#fe2-abandoned-upgrade-passes-watermark) for records without votes, and a fork is worse than this stall.
- **Test.** `TestEarlyUpgradeInASharedWatermarkDirectoryRemainsAWitness`, an expected failure.
- **Cost.** None.

<a id="mb1-corrupt-watermark-blocks-restarted-quorum"></a>

### MB1: one corrupt watermark blocked a restarted quorum

Found by a model that tested the fix of [C2x](#c2x-corrupt-watermark-needs-quorum). One of four validators was down, and the others restarted, one with a corrupt watermark. Nothing committed.

**Cause.** The intact validators waited for a third witness, and the third waited for their recovery.

**Fix.** A validator that has reached its `watermark.epoch` knows whether it has signed the end of the epoch. Validators that are witnesses themselves now count it as one.

**Rejected.** Counting it for every validator. It may have forgotten entries, so with one validator that missed them it would let a reinstalled host begin a second history.

**Tests.** `TestCorruptWatermarkDoesNotBlockARestartedQuorum`, `TestCorruptWatermarkIsNoWitnessForAReinstalledValidator`.

**Cost.** One field in a peer message.

**Open** if `N - quorum + f + 1` is a whole quorum, as with 4 validators and `f` = 1, where recovery [could fork the log](#mc1-corrupt-watermarks-fork).

<a id="mb3-stalled-watermark-counts-as-healthy"></a>

### MB3: a validator whose watermark write hung counted as healthy

Found by a model that tested the fix of OA3. With a frozen `watermark_directory` on one of four validators, the quorum margin stayed 1. Stopping another validator stopped the log.

**Cause.** Readiness saw only writes that had returned, and the votes that waited had no limit.

**Fix.** As for the data disk, a validator is not ready once a vote has waited for 5 s. It then sends no ballots, so the quorum margin falls. With more than 1,024 such votes the replica stops, and starts again when the disk answers.

**Test.** `TestStalledWatermarkIsReportedAndItsQueueIsBounded`.

**Cost.** None. An idle log writes no watermark, so the stall shows only after the next entry.

<a id="mc1-corrupt-watermarks-fork"></a>

### MC1: restored validators with corrupt watermarks forked the log

Found by a model that tested the fix of [MB1](#mb1-corrupt-watermark-blocks-restarted-quorum). Two of six validators missed an entry. Two of its signers were restored from a backup, with corrupt watermarks. The four decided its index again.

**Invariant.** An honest validator recovers only with every entry and end of an epoch that it has signed. Any two quorums share an honest validator, so no second history can then begin.
Either its own watermark covers them, or it has the certificates of another signer for which the invariant holds. Only `N - quorum + f + 1` peers certainly include one.

**Cause.** A validator with a corrupt watermark and an intact `watermark.epoch` trusted `t + 1` recovered peers. The fix of MB1 let lagging validators recover after a restart, and so exposed that.

**Fix.** It waits for `N - quorum + f + 1` recovered peers.

**Rejected.** Undoing the fix of MB1: lagging validators that never restarted count as recovered too. Limiting the count to `quorum - 1`: the exhaustive test then violates the invariant with `t` liars.

**Test.** `TestNoSignerRecoversWithoutItsCheckpoint` runs recovery for 2 to 7 validators, each `f` and number of liars, and each combination of absent, lagging and restored validators with missing, corrupt and intact records.
It leaves out signers whose record is itself old (P2) or wrongly assumed (N3).

**Cost.** If `N - quorum + f + 1` is a whole quorum, as with 4 validators and `f` = 1, a validator with a corrupt watermark waits until a quorum of the others runs.
That reopens C2x and MB1 for those committees. No safe fix exists: with one of four silent, the other two may be a liar and a validator that missed the entry.
`TestSilentValidatorOfFourDoesNotBlockACorruptWatermark` and one case of `TestCorruptWatermarkDoesNotBlockARestartedQuorum` are now expected failures.

<a id="mc4-stalled-watermark-reported-as-data-directory"></a>

### MC4: a stalled watermark closed the API at an epoch change

Found by a model that tested the fix of [MB3](#mb3-stalled-watermark-counts-as-healthy). At an epoch change, a validator with a frozen `watermark_directory` closed its API, and failed after 20 s with `data_directory ... did not close`.

**Cause.** The closing replica waited for its write, and the node attributed every such timeout to the data directory.

**Fix.** All operations on that directory run in one queue of the process. A closing replica abandons one that has taken 5 s; its vote was never sent. The next epoch serves the API, whose status names `watermark_directory`.
Its replica starts once the queue moves, so the abandoned write cannot replace a later one.

**Failed.** The first fix only corrected the message. Its test, `TestStallIsAttributedToAPendingWatermarkWrite`, is replaced.

**Tests.** `TestStalledWatermarkDiskBlocksNeitherTheNextEpochNorTheShutdown` and `TestOnlyAStalledOperationIsAbandonedAndItPrecedesLaterOnes`. A real process on a frozen file system rejoined after the thaw.

**Cost.** One goroutine for each write. The API is closed until the stall is 5 s old.

<a id="md1-rewritten-watermark-too-low"></a>

### MD1: a lost watermark was replaced with one that was too low

Found by a model that reviewed the fix of [MC1](#mc1-corrupt-watermarks-fork). In the simulator, two signers of an entry lost their watermarks and recovered. After a second restore they began another history with a validator that had missed the entry.

**Invariant.** [protocol.md](../../docs/internals/protocol.md#start-up-recovery) states it. MC1's test assumed that an intact record covers all that its validator has signed, and nothing checked that.

**Cause.** After recovery, the first view or vote wrote its checkpoint's height. That trails recovery's certificates by up to several blocks, and can even belong to an epoch that has ended.

**Fix.** A missing or corrupt record stays so until a checkpoint exceeds the certified height at the end of recovery. Earlier votes need no record, because a lost one denies nothing.

**Rejected.** Writing that certified height at once. No disk need have its certificate yet, and after an epoch's last block it exceeds the next epoch's origin, while it still covers no signature of that epoch.

**Tests.** `TestRewrittenWatermarksPermitNoSecondHistory`. `TestIntactWatermarkCoversCertifiedEntriesAndEpochEnds` compares all records with all certificates under random restores, losses, partitions and epoch changes; 18 of 40 seeds failed before the fix.
Six reinstallations of a real process on an idle log did not hit the window.

**Cost.** A validator has its watermark again a few blocks after its recovery. A restart in that time counts as another reinstallation.

<a id="md2-shared-watermark-directory"></a>

### MD2: validators whose keys share a directory overwrote one watermark

Found by a model that reviewed the watermarks. Four processes with one `watermark_directory` kept one record. A lagging validator could lower it, and a reinstalled one took it for its own.

**Cause.** The record's path named only the log.

**Fix.** The path is `LOG-OWNER/watermark`. Each validator copies the record of d22e779 once, and marks that beside it, so that the old record never replaces a lost one.

**Rejected.** One record that only rises, under a file lock. A paused process would stall the others, and one key's first start would count for all.

**Tests.** `TestValidatorsKeepSeparateRecordsInASharedWatermarkDirectory` and `TestRecordWithoutAnOwnerIsMigratedOnceForEachValidator`. Four real processes with a shared directory were upgraded from d22e779.

**Cost.** The path changes. In a shared directory, operators declare a first start for each key separately.

<a id="md3-epoch-record-error-unreported"></a>

### MD3: `status` omitted a failing `watermark.epoch`

Found by a model that reviewed the watermarks. A validator that could not write this file looked healthy until it had to vote for the end of an epoch.

- **Cause.** `GetWriteError` visited only the two copies of the watermark.
- **Fix.** It also returns the error that blocks the epoch record, and names the file.
- **Test.** `TestFailedWriteOfTheEpochRecordIsReported`.
- **Cost.** None.

<a id="md4-holder-of-first-history-keeps-running"></a>

### MD4: a holder of the first history kept running after a certified fork

Found by a model that tested the fix of MB1. After a fork such as [P2](#p2-restore-younger-than-watermark), a returning validator with the lost entries ran on without any error.

**Cause.** A replica compared checkpoints only for blocks in its tree. It took a conflicting certificate for a sign that it lagged, and would in the end have asked for the other history's snapshot.

**Fix.** A verified certificate of a later view that finalizes another block at or below the replica's last finalized height stops the process with `a quorum has certified a second history`.

**Rejected.** Halting at certificates of earlier views too. A liar could then stop the later history for good, even if the two differ only in empty blocks.

**Limit.** This reports a fork and prevents none. It misses one whose blocks at that height have earlier views, begin a term, or are no longer served. `audit --receipt` remains the check.
`TestReplicaHaltsAtAForkWhoseBlocksAreNoLongerServed` shows the last case, as an expected failure. Closing it takes a proof that each downloaded snapshot extends the local log.

**Test.** `TestReplicaHaltsOnlyAtACertificateThatConflictsWithAFinalizedBlock`. With real processes, the holder exited and the three restored validators continued.

**Cost.** A validator also exits if more than `t` restored ones replaced only blocks without entries. It then needs an empty data directory.

<a id="md5-stalled-watermark-blocks-shutdown"></a>

### MD5: a validator with a frozen watermark disk ignored SIGTERM

Found by a model that tested the fix of MB3.

- **Cause.** The shutdown waited 20 s for the write. At the start of an epoch, the copy of the proofs was written with no limit at all.
- **Fix.** That of [MC4](#mc4-stalled-watermark-reported-as-data-directory): a stalled operation is abandoned. A real process closed its store and exited with 0.
- **Limit.** Under `fsfreeze`, Linux keeps the one blocked thread, and so the process ID, until the thaw. SIGKILL does not end it either.
- **Test.** `TestStalledWatermarkDiskBlocksNeitherTheNextEpochNorTheShutdown`.
- **Cost.** None.

<a id="md6-start-ignores-unread-object-store"></a>

### MD6: a start did not wait for the watermark in the object store

Found by a model that fixed MD1. Four validators were restored with their watermark directories while their external object stores' watermarks were corrupt. They decided index 0 again. A slow or unreachable store had the same effect on the check.

- **Cause.** A regression of the fix of [C2x](#c2x-corrupt-watermark-needs-quorum). Every record but the local watermark counted as the object store's, so reading `watermark.epoch` ended the wait.
- **Fix.** Only the object store's copy ends it. The same processes now sign nothing, and name the corrupt object.
- **Test.** `TestLocalRecordsDoNotReplaceAnUnreadObjectStore`.
- **Cost.** As documented, and as in d22e779: a process that starts without its object store waits for more than `t` recovered peers.

<a id="md7-watermark-of-an-orphaned-entry"></a>

### MD7: the watermark of a failed term counted for the next term's entry

Found by the random test of [MD1](#md1-rewritten-watermark-too-low), in 3 of 240 seeds. A validator had signed an entry's first certificate at height 145 while its watermark was 143. If the earlier block is an orphan and the validator crashes then, it accepts a restore without that entry.

- **Cause.** A vote waited for the watermark only if its log size exceeded that of the last recorded vote. If that vote's term ends without a certificate, the next term certifies the same size at a greater height.
- **Fix.** At the end of a term, a recorded checkpoint that is not finalized no longer covers its log size.
- **Failed.** Recording each term's first vote: empty blocks then outdated a backup with all entries, which `TestBackupAndRestore` showed. Recording only after a rollback: the three seeds still failed, because their block was finalized later.
- **Tests.** `TestWatermarkCoversTheEntryThatReplacesAnOrphanedOne`, and seed 25 of `TestIntactWatermarkCoversCertifiedEntriesAndEpochEnds`. The window lasts one round, and was not tried with real processes.
- **Cost.** One more sync if a term ends with unfinalized entries.

<a id="me1-me2-restore-drops-empty-blocks"></a>

### ME1, ME2: a restore dropped certified empty blocks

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
Waiting for all validators, with a sync for every vote: see [MF1 to MF5](#mf1-to-mf5-watermark-regressions).

**Limit.** After a restore of more than `t` disks, a dropped term can still be used again if it preceded the upgrade, if the crash preceded its record,
if the quorum's signers of it have also lost their watermarks, or if its leader lies. `TestRestoreWithoutWatermarksRepeatsNoTerm` shows the third case, as an expected failure.
The dropped chain can then stop the log. It can fork it only if the watermarks also lack the log size, because the cluster stopped within 1 s of the new chain's first entries,
or if the backup's last block reaches the watermark's height and its checkpoint does not.

**Rejected.** Recording the log size of the vote, before the vote. A later term may drop uncertified entries, so a validator that merely crashed would refuse the only history.

**Tests.** `TestReturningValidatorDoesNotStopARestoredQuorum`, `TestBackupOfDroppedEmptyBlocksIsRefusedAfterAnEntry` and `TestBackupOfRepeatedTermsIsRefusedAfterAnEntry`.

**Cost.** Such a restore repeats each dropped change of the term, and a validator that was absent needs an empty data directory. Each term takes one background `fdatasync`, as does each entry that no other follows within 1 s; a vote can wait for either. The local record grows from 12 to 84 bytes.

<a id="me3-stalled-archive-directory-blocks-epoch-change"></a>

### ME3: a stalled archive directory ended the validators at an epoch change

Found by a model that tested the watermarks. With `[archive] directory` on a frozen file system, a parameter change stopped commits, and all validators exited 20 s later.

- **Cause.** A closing session waits for its pools, and only S3 requests ended with its context.
- **Fix.** A closing session abandons an operation on the directory that has run for 1 s. Later operations wait for abandoned writes, so none of those replaces a later object.
- **Tests.** `TestStalledArchiveDirectoryBlocksNeitherTheNextEpochNorTheShutdown` and `TestAbandonedArchiveWritePrecedesThoseOfTheNextSession`.
- **Cost.** An epoch change takes up to 1 s longer during a stall. A write that never returns blocks that object store until the validator restarts.

<a id="me4-relocated-validator-adopts-obsolete-watermark"></a>

### ME4, MG4: a relocated validator adopted another's watermark of d22e779

Found by a model that tested the fix of [MD2](#md2-shared-watermark-directory). Two validators lost their hosts and were started beside a third one's key. They vouched for its height from before the upgrade, and the log forked.

- **Cause.** The old record names no owner, and each validator that was new to the directory copied it. It was also written up to 250 ms after a commit, so even its owner's copy can be stale.
- **Fix.** The copy is only a lower bound if the validator has no data directory, or if another owner in the directory has voted since the upgrade.
  It then counts as lost, except that its owner becomes a witness once `N - quorum + f + 1` peers are. Without data, and beside a higher record, nothing is copied.
- **Safety.** Those peers include an honest signer of each certificate, which is rule 2 of [the invariant](../../docs/internals/protocol.md#start-up-recovery). The height must still be reached, so the change only adds waits.
- **Failed.** Discarding the record also discarded its height, and made a late upgrade wait for all validators ([MF3, MF5](#mf1-to-mf5-watermark-regressions)).
- **No fix exists for the rest.** Restore two of four validators from backups of version 2, beside a third that was down during the upgrade, while the fourth is absent.
  They have the files and receive the messages of three that always shared the directory and are upgraded now, which must continue. The same holds for a backup that reaches its own stale record.
- **Tests.** `TestRelocatedValidatorAdoptsNoRecordOfAnEarlierRelease`, with an expected failure for the rest, `TestMigratedLowerBoundCountsAsLostUntilItIsReplaced` and `TestNoSignerRecoversWithoutItsCheckpoint`.
- **Cost.** Availability. If more than `t` data directories are empty at the first start of this version, the log can wait until operators declare a first start, even if the data returns.
  That reopens the waits of MF3, but not its fork; `TestUpgradeOnEmptyDisksCatchesUpFromOneSurvivor` is an expected failure.
  With 4 validators and `f` = 1, one with a lower bound needs all three others. Such a record has 13 bytes.

<a id="me5-key-rotation-leaves-first-start-marker"></a>

### ME5: a key rotation left a first-start marker

Found by a model that tested the watermarks. Two validators rotated their keys, and were later restored with damaged watermarks. Leftover markers replaced those with height 0, and the log forked.

- **Cause.** `member prepare --lineage` cannot tell a rotation from a joining if the genesis file lacks the name. The node consumed only the markers of `key_file`, so that of `next_key_file` applied once the key was moved.
- **Fix.** Each session deletes the markers of `next_key_file`, without effect, before it signs. The watermark belongs to the validator's name, so a rotation needs none.
- **Test.** `TestMarkerOfARotatedKeyIsNoFirstStart`.
- **Cost.** None.

<a id="me6-unread-watermark-counts-as-first-start"></a>

### ME6: an unread watermark beside a backup of version 1 counted as a first start

Found by a model that read the code of the watermarks. It was not shown on real processes.

- **Cause.** Such data counts as a first start if the record is missing, and that included a read that had not ended or had failed. The validator meanwhile vouched for a history below its record.
- **Fix.** Only a read that finds no record counts.
- **Test.** `TestUnreadWatermarkBesideAnEarlierBackupIsNoFirstStart`.
- **Cost.** None.

<a id="member-prepare-repeats-first-start"></a>

### `member prepare` marked a first start for a key that had signed

A lead from a model that tested the fix of N3, reproduced in a test. Repeating the command on a reinstalled host wrote `first-start` again, which makes a validator without a watermark a witness.

**Cause.** The command is offline, and its inputs equal those of the first run. Only `keygen` knows that a key is new.

**Fix.** `keygen` writes `.FILE.unused` beside the key, and `member prepare` only moves that marker. A validator also accepts it in place, so a genesis without member files starts.
A marker names its public key. It therefore does not apply to a restored key that replaces a generated one, and keys in one directory each have their own.

**Failed.** Comparing the proof in `--output` protected only a host that still had that file.

**Rejected.** A flag in the key file that `member prepare` sets. Keys of earlier releases and earlier backups would lack it, and count as new.

**Tests.** `cmd/declog/testdata/offline/firststart.txtar` and `internal/server/node/firststart_test.go`.

**Cost.** One hidden file beside each generated key. A founder whose key comes from another tool, was copied without that file, or has served another log creates `first-start` by hand; `member prepare` says so.

<a id="mf1-to-mf5-watermark-regressions"></a>

### MF1 to MF5: regressions of the first fixes of ME1, ME2 and ME4

Found by a model that tested [those](#me1-me2-restore-drops-empty-blocks) [fixes](#me4-relocated-validator-adopts-obsolete-watermark) with real processes.

| Bug | Symptom and cause | Fix | Test |
|---|---|---|---|
| MF1 | One empty disk and one absent validator stopped the log: an uncertified vote required an answer of all | Only the term of a vote without entries counts, and it delays no recovery | `TestUncertifiedVoteOfALostDiskDoesNotBlockAQuorum` |
| MF2 | Validators that skipped terms vouched for nobody, so no quorum could end those terms | They vouch | `TestValidatorsThatSkipTermsVouchForReinstalledOnes` |
| MF4 | A slow watermark disk let no term start, because each of its first rounds waited for a sync | The term is recorded once, in the background | `TestVoteWithoutEntriesDoesNotWaitForTheRecordOfItsTerm` |
| MF3, MF5 | An upgrade on an empty disk, or late in a shared directory, discarded the validator's own record. That stopped or forked the log | Only both conditions together discard it. Either makes it [a lower bound](#me4-relocated-validator-adopts-obsolete-watermark), so more than `t` empty disks can still stop the log | `TestRelocatedValidatorAdoptsNoRecordOfAnEarlierRelease` |

**Cost.** The earlier fixes cover fewer cases; their entries list the limits.

<a id="mf6-uncertified-vote-ends-the-log"></a>

### MF6: an uncertified vote on entries ended the log after two lost disks

Found by a model that tested the watermarks. Two of four validators outlived the others, voted once more, and lost their data disks. They then refused to begin a second history, although no receipt was missing.

- **Cause.** Since [P2](#p2-restore-younger-than-watermark), the watermark precedes the vote, so it can be one block ahead of all other disks. The others were no quorum, and could not certify that block again.
- **Failed.** Recovering one block below the watermark once all had answered and `N - quorum + f + 1` were witnesses. One restored watermark could then cause a fork ([MH1](#mh1-restored-watermark-overrides-intact-ones)), so that was undone.
- **Open.** The replies are equal in both cases. Operators can [end the refusal](../../docs/operations/backup.md#restore).
- **Test.** `TestUncertifiedVoteOnEntriesDoesNotEndTheLog`, as an expected failure.
- **Cost.** None.

<a id="mg1-term-record-delays-vote-on-entries"></a>

### MG1: the record of a term delayed its first vote on entries

Found by a model that tested the fix of [MF4](#mf1-to-mf5-watermark-regressions). With 1.1 s for each sync of the watermark, no term committed.

- **Cause.** The vote of round 1 began a background write, so that of round 3 waited for two syncs.
- **Fix.** A certified term is recorded from round 3 on, in the same write as any entries, or when it is abandoned.
- **Test.** `TestTermIsRecordedWithItsFirstCheckpointOrAtItsEnd`.
- **Cost.** A term stays unrecorded for two more rounds, which widens the limit of [ME2](#me1-me2-restore-drops-empty-blocks).

<a id="mg2-validator-skips-terms-alone"></a>

### MG2: a validator that skips terms alone stays unready

Found by a model that tested the fix of [MF2](#mf1-to-mf5-watermark-regressions). After a restore of idle backups, only one validator had its watermark. Another one's crash then stopped commits for 14 s, with 30 dropped terms.

- **Cause.** Its peers do not know the dropped terms, and continue in an earlier one. Its complaint alone ends no term.
- **Failed.** Letting it vouch for no peer until those terms have passed, which was MF2.
- **Open.** Peers cannot adopt its term without proof, because one liar could then stop the log.
- **Rejected.** Letting it vote in the repeated terms. It could then sign two blocks in one view (C4).
- **Test.** `TestOnlyValidatorThatRecordedADroppedTermBecomesReady`, as an expected failure.
- **Cost.** None.

<a id="mg3-mg5-uncertified-vote-blocks-recovery"></a>

### MG3, MG5: an uncertified vote still blocked recovery

Found by a model that tested the fix of [MF6](#mf6-uncertified-vote-ends-the-log). The log still stopped if a validator was absent (MG3), or if the vote ended an epoch (MG5).

- **Cause.** That of MF6. An epoch's end is signed one block later than entries.
- **Failed.** Extending MF6's fix to both. That forked the log ([MH2](#mh2-absent-leader-certifies-dropped-vote)), and was undone with it. Both are open.
- **Tests.** `TestUncertifiedVoteOnEntriesDoesNotBlockAQuorum` and `TestUncertifiedVoteOnAnEpochEndDoesNotEndTheLog`, as expected failures.
- **Cost.** None.

<a id="mh1-restored-watermark-overrides-intact-ones"></a>

### MH1: one restored watermark overrode intact ones

Found by a model that tested the fix of [MF6](#mf6-uncertified-vote-ends-the-log), which caused it. Every signer of an entry lost its data, one was restored with its watermark, and the other disks ended exactly one block earlier. The entry's index was reused.

- **Cause.** The non-signers and `f+1` restored watermarks are enough witnesses to take the vote for an uncertified one.
- **Fix.** The fix of MF6 is undone.
- **Test.** `TestOneRestoredWatermarkDoesNotOverrideAnIntactOne`.
- **Cost.** MF6 and MG5 are open again.

<a id="mh2-absent-leader-certifies-dropped-vote"></a>

### MH2: an absent leader certified a vote that its signers had dropped

Found by a model that tested the fix of [MG3](#mg3-mg5-uncertified-vote-blocks-recovery). Two empty disks and a partition forked a log of six validators.

- **Cause.** A witness proves only that it has not signed yet. The leader kept the earlier votes, and completed their certificate.
- **Fix.** That fix is undone. No validator recovers below its watermark.
- **Test.** `TestVoteThatTheLeaderCanStillCertifyIsNotDropped`.
- **Cost.** MG3 is open again.

<a id="mh3-reinstalled-voters-forget-held-votes"></a>

### MH3: reinstalled validators forgot votes that a leader still held

Found by a model that tested the watermarks. Three of nine validators, with `f` = 1, lost data and watermarks during a changing partition. Two entries were certified at one index.

**Cause.** A witness proves only that it has not voted yet. Two witnesses later added their votes to the forgotten ones, which a partitioned leader held.
Meanwhile the reinstalled validators signed timeouts without the QC that their votes extended, so the next term dropped a finalized block.

**Fix.** A replica that recovers without an intact watermark signs no timeout before `N - quorum + f + 1` others have signed theirs for that term. That ends with its next vote.
The rule also covers corrupt watermarks, those that operators delete, and the end of an epoch.

**Safety.** Let the forgotten vote extend the QC of block `B`. If that vote ever becomes part of a QC, one of those others is an honest signer of it.
That signer voted before it abandoned the term, so its timeout carries `B`'s QC or a later one; if it has lost its watermark too, that holds by induction on the order of the timeouts.
The replica merges that QC before it signs, which is what step 2 of [the safety argument](../../docs/internals/protocol.md#safety) needs. Its next vote follows all skipped views, and so extends a QC at least as high as `B`'s.
The change only delays a signature.

**Rejected.** Waiting for all validators at recovery. That gives one liar a veto, and a leader that lies can hide the votes.

**Tests.** `TestReinstalledVotersDoNotDropABlockThatTheLeaderCertifiesLater` replays the partition, and `TestTimeoutAfterALostWatermarkFollowsABlockingSet` checks each kind of loss.
They replace an expected failure that forbade the recovery instead of the fork.

**Cost.** Availability: the witnesses must keep running for about three more blocks, or 3 s on an idle log, and the validator is unready for that time. Otherwise no term ends until they return.

<a id="mj1-upgraded-data-adopts-ownerless-watermark"></a>

### MJ1: relocated validators with data of version 3 adopted another's watermark of d22e779

Found by a model that tested the fix of [ME4](#me4-relocated-validator-adopts-obsolete-watermark). Two validators moved into the watermark directory of one that had missed the upgrade, and the log forked.
They had backups from after the upgrade, or had been started once on empty disks.

- **Cause.** Any identity file counted as the data that belongs to the old record.
- **Fix.** Only an identity file of an earlier release counts. With any other data, the record is at most a lower bound.
  `--read-only` upgrades the identity but migrates no watermark, so it leaves the file `upgrade-pending` in the data directory, which the next start that may sign deletes.
- **Safety.** Fewer records count as intact, and no other does. The migration is durable before the identity is rewritten or that file is deleted, so a crash during the upgrade does not change its result.
- **Tests.** `TestRelocatedValidatorAdoptsNoRecordOfAnEarlierRelease`, whose upgrades now have an identity of version 2, and `TestReadOnlyStartDefersTheMigrationUntilTheNextStart`.
- **Cost.** Availability. If more than `t` validators first run this release with a wrong `watermark_directory`, the log can wait until operators declare a first start, even after they correct it.

<a id="mj2-recovered-validators-end-no-term"></a>

### MJ2: recovered validators waited for each other's timeouts

Found by a model that tested the fix of [MH3](#mh3-reinstalled-voters-forget-held-votes), of which it is a regression. Two of four validators were reinstalled, and the leader before their first vote. All recovered, but no term ended.

- **Cause.** Until its first vote, each signs a timeout only after `N - quorum + f + 1` others, and fewer were free to begin.
- **Open.** `status` now names the remedy, a declared first start. With real processes, one marker ended the stall.
- **Failed.** Counting no validator as a witness before its first vote. The reinstalled leader then did not recover, so the log stopped as well.
- **No general fix exists.** Follower A votes on an entry, is reinstalled, and recovers from B and C. Then B votes, is reinstalled, and recovers from A and C. The leader returns the receipt and is reinstalled.
  No disk has the entry, so ending the term would fork the log. All four have the files and messages of a run in which the leader proposed nothing.
- **Rejected.** Exempting a validator whose recovery the leader has answered, which would cover the reported runs. A leader that lies can hide the vote, and a reinstalled one answers as a witness without it.
- **Test.** `TestTermEndsAfterTheLossOfAWitnessBeforeTheFirstVote`, as an expected failure.
- **Cost.** None.

<a id="mj3-late-upgrade-in-shared-directory-waits"></a>

### MJ3: a late upgrade in a shared watermark directory did not replace a crashed validator

Found by a model that tested the fix of [ME4](#me4-relocated-validator-adopts-obsolete-watermark), of which it is a regression. With `f` = 1, three of four validators were upgraded and voted. One crashed, the fourth was upgraded, and nothing committed.

- **Cause.** The fourth's record is only a lower bound, which needs three witnesses.
- **Failed.** Confirming that record with one witness fewer. In `TestNoSignerRecoversWithoutItsCheckpoint`, a signer then recovered without its checkpoint, with 4 validators and one liar.
- **No fix exists.** Let the fourth have signed an entry with the absent one and a liar, on other hosts, and then be restored from a backup of version 2 beside the lagging validator.
  It has the same files and receives the same replies, and its vote would fork the log.
- **Open.** CHANGELOG.md has the step that avoids it: a copy of the directory for each validator. With real processes, the log then continued.
- **Test.** `TestLateUpgradeReplacesAnAbsentValidatorWithAByzantineCountOfOne`, as an expected failure.
- **Cost.** None.

<a id="mj4-witness-vouches-for-dropped-chain"></a>

### MJ4: a validator that had the entry vouched for a dropped chain

Found by a model that tested the fix of [ME2](#me1-me2-restore-drops-empty-blocks). Two validators lacked their watermarks in the second restore too. The log forked beside a running validator that had the entry.

- **Cause.** Recovery compared the highest certificate only with the replica's own watermark. It counted a witness, but discarded its certificate, which had more entries and an earlier view.
  A running witness also adopted the dropped chain's certificate, and then vouched for it.
- **Fix.** Each replica keeps the certified checkpoint with the most entries, also from replies with earlier views. While its highest certificate contradicts that, it neither recovers nor vouches.
- **Safety.** The change only withholds. In one history, a certificate with a later view extends the checkpoint's finalized block, so it is higher, and no checkpoint has fewer entries than a lower one.
  A contradiction thus takes two verified certificates of different histories, which liars cannot make.
- **Tests.** `TestWitnessWithAnEntryPreventsRecoveryOnADroppedChain`, `TestRunningReplicaDoesNotVouchForADroppedChain` and `TestBackupOfRepeatedTermsIsRefusedBesideAValidatorWithTheEntry`.
- **Cost.** One more verification for a reply with an earlier view and more entries. The limits of ME2 remain.

<a id="mj5-new-members-without-markers-wait"></a>

### MJ5: one crash stopped the log after a growth without first-start markers

Found by a model that tested the watermarks. A log grew from 4 to 6 validators whose new members had no marker, and a founder crashed before they had recovered. The log waited for it; d22e779 continued.

- **Cause.** A new member without a marker is no witness, and three witnesses are one too few.
- **Failed.** Counting a validator without a record as a witness. In `TestNoSignerRecoversWithoutItsCheckpoint`, signers then recovered without their checkpoint.
- **No fix exists for `f` = 1.** Let both new members have signed an entry with the absent founder and a liar, and then be reinstalled. They have the same files and receive the same replies, and their votes would fork the log.
- **Rejected for `f` = 0.** Accepting three witnesses while a validator is absent. A later committee may tolerate a liar among them ([C1x](#c1x-silent-validator-vetoes-reinstalled-hosts)).
- **Open.** The documented commands create the marker. The manual and CHANGELOG.md now ask for it for other keys too.
- **Test.** `TestNewMembersWithoutMarkersRecoverWhileAFounderIsAbsent`, as an expected failure.
- **Cost.** None.

<a id="mk1-retried-upgrade-ignores-later-watermark"></a>

### MK1: a retried upgrade ignored the watermarks that d22e779 had written since the first attempt

Found by a model that tested the migration of watermarks. The new release's first start failed on an unwritable data directory, and d22e779 ran again and committed.
A later upgrade with an old backup then committed another proposal at the same index. d22e779 refuses that backup.

- **Cause.** The migration copied `LOG/watermark` once, before it opened the data directory, and nothing read that file again.
- **Fix.** Each start that may sign raises the validator's existing record to the height in `LOG/watermark`. A raised record without votes is only a lower bound unless its data is of an earlier release or it has a first-start marker.
- **Safety.** No height falls, no vote is dropped, a lower bound remains one, and no lost or corrupt record is replaced. A first start that was declared after the migration stays in force only until the first vote.
  A corrupt `LOG/watermark` raises nothing, and the object store's record of d22e779 is not read once this release has written its own.
- **Open.** The fork remains with the data of the abandoned upgrade ([FE2](#fe2-abandoned-upgrade-passes-watermark)). The fix caused [FE3](#fe3-restart-revokes-declared-first-start) and [FE4](#fe4-early-upgrade-in-shared-directory-stalls).
- **Tests.** `TestRetriedUpgradeCoversLaterRecordsOfTheEarlierRelease` and `TestOwnerlessRecordRaisesOnlyAFirstStartThatPrecedesIt`.
- **Cost.** Up to two more reads at the start of a replica, which an I/O error on `LOG/watermark` now prevents.

<a id="mk2-founders-without-epoch-copy-exit"></a>

### MK2: restored founders without epoch proofs exit instead of waiting for a later member

Open. Found by a model that tested the fix of [OD7](#od7-restored-founders-exit-before-later-member). Founders were restored from before a growth, and had lost their watermark directories or had last run d22e779.
They exited with `refusing to begin a second history` before the added validator started with the end of the log. They signed nothing.

- **Cause.** Only the epoch proofs in the watermark directory reveal a later member, but the height can also come from the object store or from d22e779, which saved no proofs there.
- **Remedy.** Start the later members, then restart the founders. The error message and the manual now say so.
- **Not tried.** Waiting whenever the proofs are absent. After a real loss of the log's end, every validator without them would wait indefinitely instead of exiting with the cause.
- **Test.** `TestFounderWithoutItsEpochCopyWaitsForLaterMembers`, an expected failure.
- **Cost.** None.

<a id="mk3-corrected-watermark-directory-stalls-upgrade"></a>

### MK3: one corrected `watermark_directory` stalls an upgrade while a validator is down

Open. Found by a model that tested the fix of [MJ1](#mj1-upgraded-data-adopts-ownerless-watermark), which caused it. Of 4 validators with `f` = 1, one was down.
Another first ran this release with an empty `watermark_directory`, signed nothing, and restarted with the right one. Nothing committed.

- **Cause.** The first start upgrades the data, so the record of d22e779 is then only a lower bound, which needs `N - quorum + f + 1` other witnesses.
- **Remedy.** Start that many, or declare a first start on the corrected validator.
- **Not tried.** Keeping the upgrade pending until the first signature. A backup from before that signature could then adopt another validator's obsolete record, which is the fork of MJ1. That fix stays, because a fork is worse than this stall.
- **Test.** `TestUpgradeAdoptsTheRecordInACorrectedWatermarkDirectory`, an expected failure.
- **Cost.** None.

<a id="mk4-absent-validator-spreads-dropped-chain"></a>

### MK4: a validator that catches up from a holder of a dropped chain exits

Open. Found by a model that tested restores. Six of 7 validators continued from copies with every entry, and the absent one kept the empty blocks that they dropped.
Later a validator with an empty disk reached that one first, and exited with `a quorum has certified a second history`. With two such validators the log stopped. No entry was lost.

- **Cause.** A recovering replica adopts one peer's certificate and finalizes its chain before a quorum has replied. `haltIfForked` then refuses the quorum's chain. A liar that kept such blocks can cause this too.
- **Remedy.** Empty the data directories of the absent validator and of those that exited. Keep their watermark directories.
- **Not tried.** Finalizing no fetched block until a quorum has replied. Read-only validators, and those restored into an epoch whose committee has left, catch up without such a quorum, so the change needs exceptions and a round of fault tests.
- **Test.** `TestRecoveringReplicaContinuesAfterOnePeerServesADroppedChain`, an expected failure.
- **Cost.** None.

<a id="n3-reinstalled-founders-fork"></a>

### N3: reinstalled founders began a second history

Found by a model that tested membership changes.

**Symptom.** A log grew from 4 to 10 validators. Three founders were reinstalled from genesis and their keys, certified another entry at index 0, and the gate passed it.

**Cause.** An empty disk starts in epoch 1, and recovery needed only a quorum of that epoch. After growth, that quorum is within `t`. Backups from an earlier epoch do the same, as do two reinstalled founders with one that missed the changes.

**Fix.** Recovery counts *witnesses*: validators that have a local watermark, and whose certificates reach it. Each signer of an epoch's proof has first recorded that height, so it is a witness in the old epoch only if it has the epoch's last block.
A validator signs only with a quorum of witnesses, or with `N - quorum + f + 1` once all but `f` have answered. Either set has an honest signer of any proof. The first version waited for all, which [gave one validator a veto](#c1x-silent-validator-vetoes-reinstalled-hosts).

A cut-off, reinstalled committee is in exactly the state of a new one, so only an operator can tell them apart. `init` and `keygen` write [a marker](#member-prepare-repeats-first-start), which the first start replaces with a watermark.
Clusters that have already grown have watermarks and no markers, so the upgrade protects them. Current validators also deliver the epochs to a reinstalled one.

**Rejected.**

- Creating the log once all founders answer. It gives one a veto, and all four founders of 13 validators are within `t`.
- A command-line flag. It would stay in the service's unit.
- Applying the rule only to validators without a watermark. In the simulator, the lagging founder then served its old state.
- Requiring all validators for data of version 1, which has no watermark. The upgrade with one validator down stopped.

**What holds.** Let an epoch have ended, and let at most its own `f` members lie. Every set of `N - quorum + f + 1` members has an honest signer of the end.
That signer is no witness until it has the last block, and its reply then carries that block's certificate. So no number of reinstalled or restored hosts continues the epoch, whichever commands are repeated on them.

**No fix exists for the rest.** In each row, the cut-off validators have the same files and receive the same messages as in a run in which they must sign. No rule can separate the two runs.

| The run that forks | The run that must continue |
|---|---|
| Founders are restored from images that predate their first start, with its marker | Their first start |
| Members are restored from backups of version 1, or of version 2 without an entry, and have lost both watermarks | The upgrade of that data, for which those releases wrote no watermark |
| More members lie than the earlier committee's `f`, and report its old state to reinstalled members | No change happened, those members are honest, and the reinstalled ones must catch up from them |

In the last row, a quorum of the earlier keys needs no honest validator at all: it signs a receipt that a client with only genesis must accept. Each case also needs a partition from the current committee, or a lost race with its delivery.
Operators exclude all three by rotating the earlier members' keys after a growth and destroying the old ones.

**Tests.** `TestReinstalledFoundersSignNoSecondHistory`, `TestReinstalledValidatorsRejoinThroughWitnesses` and `TestBackupAndRestore`.
`TestFalseWitnessesDoNotContinueAnEndedEpoch` and `TestBackupOfAnEarlierVersionIsNoFirstStart` show the three rows, as expected failures.

**Cost.** A cluster that loses most of its watermark directories, as in a move without them, waits for an operator. Reinstalled plus stopped validators beyond `t` wait until at most `f` are stopped.
The first start of a log waits 3.5 s for an absent founder. One new field in a peer message.

<a id="n4-hanging-object-store-stops-watermark"></a>

### N4: a hanging object store stopped the local watermark

Found by a model that tested the archive.

**Symptom.** While the object stores hung, the local watermarks fell 22 s behind. A restored cluster then dropped 48 confirmed decisions and reused their indexes.

**Cause.** The local write shared the archive's pool of workers, which reads of the object store had filled.

**Fix.** The local copy is written in the ordering pool, and votes wait for it, so it cannot fall behind. The copy in the object store has a worker of its own.

**Test.** `TestWatermarksCoverEveryReceipt` with the archive's pool blocked.

**Cost.** One more goroutine. The wait is described in [P2](#p2-restore-younger-than-watermark).

<a id="n77-founder-cannot-rejoin"></a>

### N77: some founders did not rejoin after a lost disk

Found by a model that tested membership changes.

**Symptom.** With an empty disk, a founder that had rotated its key exited at once. The last remaining founder stayed in epoch 1.

**Cause.** The key was checked against genesis before any epoch was fetched. And epochs were only pulled, from addresses in genesis, none of which still answered.

**Fix.** A node with an unknown key and no seeds waits 10 s for a later epoch before it exits. Each validator delivers the epoch proofs to the peer port of its disconnected peers. The proofs verify from genesis, so the sender needs no trust.

**Rejected.** Learning the epoch from inbound peer connections. The lower index dials, so index 0 gets none. Delivering to the API failed for [moved clusters](consensus.md#h6-moved-validator-misses-epoch).

**Tests.** `TestFounderWithRotatedKeyRejoinsAfterLosingItsDisk` and `TestLastFounderRejoinsAfterLosingItsHost`.

**Cost.** A wrong `key_file` is reported after 10 s. While a peer is disconnected, a validator makes up to two connection attempts a second. The peer port has one new protocol, which accepts any key.

<a id="oa3-unwritable-watermark-counts-as-healthy"></a>

### OA3: a validator that could not write its watermark counted as healthy

Found by a model that tested the operators' tools. With a read-only `watermark_directory` on one of four validators, the quorum margin stayed 1 and `/readyz` passed at times. Stopping another validator stopped the log.

**Cause.** The validator started a new replica every second. Each was ready and sent ballots until its first vote needed the watermark.

**Fix.** It writes the watermark again before it starts a replica, and starts none while that fails. The margin is now 0, and `/readyz` always fails.

**Test.** `TestNoSessionStartsWhileTheWatermarkIsUnwritable`.

**Cost.** One sync for each start. As with a failed data disk, such a validator serves no reads, and a read-only directory at the process's start makes it exit.

<a id="od7-restored-founders-exit-before-later-member"></a>

### OD7: restored founders exited instead of waiting for a later member

Found by a model that tested the operator's tools. All founders were restored from before a growth, and the added validator started 15 s later with the end of the log.
They had exited with `refusing to begin a second history`. d22e779 does so too.

- **Cause.** The refusal was final once the backup's committee had replied.
- **Fix.** A validator keeps waiting if the proofs in its watermark directory name a member that its committee lacks. It signs nothing in either case.
- **Tests.** `TestRestoredFoundersWaitForALaterMember` and `TestEpochCopyRevealsMembersThatJoinedAfterABackup`.
- **Cost.** If that member's disk is lost too, the others can wait instead of exiting, and only `status` names the cause.

<a id="oe3-preflight-passes-data-without-watermark"></a>

### OE3: `preflight` passed moved data without a watermark

Found by a model that tested the operator's tools. After all data directories had moved without their watermarks, it printed `pass`, and the cluster did not become ready.

**Cause.** It checked only that the watermark directory is writable.

**Fix.** It warns if the validator has data, but no record of its own, no record of version 2 to migrate and no first-start marker. That is no failure, because a single such validator rejoins through its peers.

**Test.** `TestPreflightWarnsOfDataWithoutItsWatermark`.

**Cost.** It also warns before the upgrade of data of version 1, or of version 2 without an entry, which needs no watermark.

<a id="p2-restore-younger-than-watermark"></a>

### P2: a cluster restored from very recent copies began a second history

Known from the manual's limits; a model reproduced it in the simulator.

**Symptom.** All disks were restored from copies that lacked only the last receipt. The cluster went on and reused that index.

**Cause.** The local watermark was written in the background, at most every 250 ms.

**Fix.** A validator records a checkpoint with new entries before it votes for the block that carries it. Every receipt thus implies the watermarks of a quorum, and each quorum that could restart includes one of them.
Deleted watermarks no longer admit a restore either; see [N3](#n3-reinstalled-founders-fork).

The write follows the block's sync, because a crash between two parallel writes would leave the watermarks above all disks.
One validator's watermark can be a block ahead of all other disks. If its own disk is lost, it waits 14 s for the others to advance before it gives up.

**Rejected.** Waiting for the watermark only in the validator that answers. A quorum without that validator could still continue.

**Open.** If every disk and every watermark directory is rolled back, all validators are in a state from which the log once continued correctly. No algorithm can tell the two runs apart, so only a saved receipt can.
The other sources of a difference were checked. An external object store keeps a watermark that is at most 5 s old, and is used. A clock cannot tell a restore from a long stop, after which the log must continue.
File identities change in a permitted move, and survive the rollback of a whole machine. A client's newer checkpoint arrives only after another client may have been answered.
`TestRestoreOfDisksAndWatermarksIsRefused` shows it, as an expected failure.

**Tests.** `TestWatermarksCoverEveryReceipt` and `TestWatermarksAdmitOneLostDiskAfterAnyPowerLoss`.

**Cost.** One more `fdatasync` in each round that certifies entries. A validator that cannot write `watermark_directory` stops voting.
With `declog bench --validators 4 --rate 200` on a busy machine, two runs had a median of 96 and 100 ms, against 97 and 98 ms before. Slow disks were not measured.

<a id="r9-restore-misses-joined-validator"></a>

### R9: restored founders never found the validator that had the log

Found by a model that tested the operator's tools.

**Symptom.** Three founders were restored from copies that predated a replacement. The validator that had joined was intact, but they stayed in epoch 1.

**Cause.** They asked only the old committee for later epochs.

**Fix.** The delivery of epochs from [N77](#n77-founder-cannot-rejoin).
If all members of an earlier committee lost their disks, they exited with `refusing to begin a second history` before a delivery could arrive. They now wait 7 s first.

**Tests.** `TestFoundersRejoinTheJoinedValidatorThatHasTheLog` and `TestFoundersWithEmptyDisksWaitForTheLaterEpochs`.

**Cost.** That refusal comes 7 s later. Such founders still exit if they are cut off for longer, and rejoin at their next start.

<a id="y2-corrupt-watermark-fork"></a>

### Y2: restored founders with corrupt watermarks began a second history

Found by a model that tested the fix of C2x. Two of six founders missed a membership change. Two others were restored from older backups with corrupt watermarks, and the four decided index 1 again.

**Cause.** A validator with a corrupt watermark trusted more than `t` recovered peers, but `N - quorum` honest ones can have missed the epoch's end.

**Fix.** It must first reach [a second record](#c2x-corrupt-watermark-needs-quorum), which covers each end of an epoch that it has signed. More than `t` peers then suffice.
Without that record it needs `N - quorum + f + 1` recovered peers, which include an honest signer of any end of the epoch.

**Failed.** Always requiring the larger count waited for more peers than promised.

**Test.** `TestCorruptWatermarksDoNotContinueAnEndedEpoch`, with either record corrupt and with both.

**Superseded.** More than `t` peers can also have missed an entry, so the larger count [now always applies](#mc1-corrupt-watermarks-fork). C2x is open again where that count is a whole quorum.

**Cost.** Availability: a validator with a corrupt watermark waits for `N - quorum + f + 1` recovered peers, which with 4 validators and `f` = 1 are all three.

<a id="y3-read-only-marker-fork"></a>

### Y3: a read-only first-start marker let reinstalled founders fork

Found by a model that tested the fix of C6x. After a growth from 4 to 10, three founders lost their data and watermarks, and committed a second index 0.

**Cause.** A marker in a read-only directory counted at every start with an empty data directory.

**Fix.** The fix of C6x is undone. The start refuses such a marker before it creates a watermark, `preflight` fails, and both say to move or delete it.

**Rejected.** An expiry time, within which the fork would remain.

**Test.** `TestReadOnlyMarkerIsRefusedUntilItIsMoved`.

**Cost.** [C6x](archive.md#c6x-read-only-key-directory) is open again: a read-only key directory needs one manual step.
