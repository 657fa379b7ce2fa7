# Bugs in rationales

These records were written up to release 0.3, and many describe code that has since been replaced. The [index](README.md) has the current state of each bug.

## Rationales had a replication of their own

<a id="a3-shared-bucket-overwrites-rationales"></a>

### A3: validators in a shared bucket overwrote each other's rationales

Found by a model that tested the archive. After eviction, texts that had been served were gone.

**Cause.** The key named no validator, so several found it absent and the last upload won. The watermark had the same mistake: a stale validator lowered it.

**Fix.** Both keys end with a hash of the validator's name. The earlier keys are still read, and so are a predecessor's rationales.

**Test.** `TestConcurrentUploadsToASharedBucketKeepAllRationales` and `TestStaleValidatorKeepsTheHigherWatermarkOfASharedBucket`.

**Cost.** New keys, and one more read per owner for a text that is not found.

<a id="ab1-rationales-lost-despite-supplements"></a>

### AB1: after a change of size, `t+1` object stores lacked the rationales

Found by a model that tested the archive. After growth from 5 to 6 validators, the stores of validators 0 and 5 restored all entries, but only 8 of 40 rationales.

**Cause.** Their shards used the segment's code, which a larger committee repeats.

**Fix.** A shard names its code, and authors use that of the current committee. After a change of size, holders collect new shards while no new segment is due, and keep their first ones. `missing_supplements` counts that work for all but `t` authors. `history_complete` does not wait for it, because that would delay the next membership change.

**Test.** `TestAnyTPlusOneObjectStoresRestoreRationalesAfterGrowth`.

**Cost.** The shards of earlier rationales take twice the space.

<a id="ab2-backup-never-restores-rationales"></a>

### AB2: a validator that was restored from a backup lacked its later rationales

Found by a model that tested the archive. It reported `history_complete` with 48 of 60 rationales unreadable.

**Cause.** The backup's progress listed nothing to restore, and catching up did not count as a loss.

**Fix.** The scan for a validator's own rationales starts a restoration wherever it lacks a block or a text.

**Test.** `TestRestoredBackupRestoresLaterRationales`.

**Cost.** A restoration of each segment in the catalog subtrees that contain those blocks.

<a id="ab3-crash-ends-repair-of-rationales"></a>

### AB3: a crash ended the repair of a lost object store

Found by a model that tested the archive. After the restart, 9 of 37 pages of shards stayed missing.

**Cause.** The loss was saved only with the next snapshot, and the partly repaired store passed the probe.

**Fix.** The data directory counts the losses at once. A start whose progress has a lower count repeats the repair.

**Test.** `TestRepairOfRationalesResumesAfterARestartWithoutASnapshot`.

**Cost.** One small file.

<a id="ab4-shards-of-absent-author"></a>

### AB4: the shards of an absent author's rationales were never repaired

Found by a model that tested the archive. Replacing four of seven hosts in turn lost all rationales of a fifth that was down.

**Cause.** Only the author supplied shards, and `history_complete` ignored `t` authors.

**Fix.** If the author supplies nothing for 2 s, a holder that has lost shards decodes each part from the other holders and derives its own. More than `f` holders must confirm the part. `history_complete` waits for that, which needs the answers of all but `t` validators.

**Test.** `TestShardsOfAnAbsentAuthorAreRepairedFromOtherHolders`.

**Cost.** A request to each peer per page and absent author. Any member can request the shards of another's rationales.

<a id="ab5-restoration-skips-silent-holder"></a>

### AB5: a restoration abandoned a part whose other holder was down

Found by a model that tested the archive. With `f` = 1, three lost stores and one holder down for 25 s, 21 of 39 rationales stayed unreadable.

**Cause.** Only a part that more than `f` holders had confirmed was retried.

**Fix.** Any incomplete part or unconfirmed page is retried while a holder is silent.

**Test.** `TestUnconfirmedPartIsRestoredWhenASilentHolderReturns`.

**Cost.** A liar can cause such retries, which do not delay `history_complete`.

<a id="ab6-next-epoch-cancels-handover"></a>

### AB6: the next epoch cancelled the handover of rationales

Found by a model that tested the archive. Two changes were accepted while the successor of a removed validator was down, and 20 rationales were lost.

**Cause.** The check of a change awaited only validators with a new index, and removing the last validator moves none. A departed validator was a peer for only one epoch.

**Fix.** The check also awaits the successor of each departed validator. A change that removes that successor must stay possible, so it keeps the departed validator as a peer, and the next successor copies its rationales.

**Test.** `TestChangeWaitsForTheSuccessorOfTheLastValidator` and `TestUnsealedRationalesSurviveTheRemovalOfTheSuccessor`.

**Cost.** While that successor is down, the next change must remove it or use `--force`. If a successor is removed in the epoch after its predecessor, the handover waits 15 s for a predecessor that is already shut down, whose key can connect for one more epoch.

<a id="ab7-late-votes-escape-redaction"></a>

### AB7: rationales of late votes on a redacted entry reached peers

Found by a model that tested the archive. A departed validator handed over the texts of votes that were ordered after the decision. Shards included those that were ordered over 64 blocks after it.

**Cause.** The filters selected votes by the block that contains them.

**Fix.** A part records the height of the attempt that each vote is on, and authors and departed validators filter by that. A shard names the lowest of those heights, and a holder withholds it after any redaction of an attempt from there on.
After a redaction, each holder searches its pages of all later segments, and collects the withheld shards again. A part of an earlier release has no heights, so every earlier redaction concerns it: its author finds the votes in the segment's blocks, and a departed validator [asks the committee](#ob5-removal-after-redaction).

**Test.** `TestDepartedValidatorWithholdsItsLateVoteOnARedactedEntry` and `withheldshards_test.go`.

**Cost.** A few bytes per rationale, and one read of the later pages per redaction. After the redaction of an entry of an earlier release, each validator reads the blocks of that release's later segments in which it has rationales. Those rationales have one copy until their shards are replaced.

<a id="ab-intact-store-awaits-rationales"></a>

### The fix of P1 kept a validator with an intact object store incomplete

Found by a model that reran earlier reproductions. Of four validators, one was down and another's object store was down. A third, with an empty data directory, never reported `history_complete`.

**Cause.** Without its progress it restores and collects all rationales again, which needs all but `t` validators' stores.

**Fix.** If it has found no object missing since its start, `history_complete` does not await that work while it is stalled. The work continues.

**Test.** `TestOnlyALostObjectStoreAwaitsRationalesFromMoreThanTUnavailablePeers`.

**Cost.** Recognizing the stall takes 10 s. With more than `t` such faults, a validator that restarts after rebuilding its objects reports `history_complete` before it has its rationales.

<a id="ac3-shards-of-wholly-redacted-part-remain"></a>

### AC3: peers kept the shards of a wholly redacted rationale part

Found by a model that read the archive's code, and reproduced in a unit test. The shards were withheld, but stayed in the object stores.

**Cause.** A holder deletes a shard only when it receives another for the same page. The custodian omitted a part without remaining texts, so its last pages were never replaced.

**Fix.** After a redaction, the custodian adds empty parts until it has as many as it stores.

**Test.** `TestHoldersReplaceTheShardsOfAWhollyRedactedPart`.

**Cost.** Each holder stores a shard of an empty part in place of the old one.

<a id="ac4-oversized-rationale-part"></a>

### AC4: a rationale part over 8 MiB had no shards and stopped the handover

Found by a model that read the archive's code, and reproduced in unit tests.

**Cause.** A part ended only between blocks, so over 4 MiB of one validator's rationales in a block could exceed `maxPackedPartBytes`.
Peers held no shard of that part. A successor refused it and requested it again, so it copied no later part.

**Fix.** The archiver splits such a part, and a custodian splits one of an earlier release before it encodes it. A successor's requests have an offset within a part or block. A first fix truncated those, and lost the rest.

**Test.** `TestRationalesBeyondThePartLimitSurviveTheLossOfTheirAuthor`, `TestOversizedPartOfAnEarlierReleaseSurvivesTheLossOfItsAuthor` and `TestOversizedPartIsHandedOver`.

**Cost.** Two fields in peer messages.

<a id="ad1-handover-omits-last-ballots"></a>

### AD1: the handover omitted the rationales of a validator's last ballots

Found by a model that read the handover's code, and reproduced with real processes. A validator was killed just after a vote, removed and restarted. `member handover` succeeded, but that vote's rationale was lost.

**Cause.** A validator finds its texts through the digests in its stored blocks. The vote was ordered in a block that it never received, and a departed validator fetches none.

**Fix.** The successor searches the 1,024 blocks after the departed validator's highest, and sends it its ballots from those. It verifies its own signature on each, so a successor cannot attribute a redacted text to another attempt.
The archiver applies the same bound after a state transfer.

**Test.** `TestRationaleOfAVoteThatIsOrderedAfterItsAuthorsCrashIsHandedOver`.

**Cost.** The successor reads those blocks.

<a id="ad2-vote-precedes-sync-of-rationale"></a>

### AD2: a vote could be sent before its rationale was durable

Found by a model that tested the fix of AD1 with real processes. A validator was killed just after a vote. The entry had the signed digest, but the intact disk lacked the text.

**Cause.** A ballot is sent after a sync, but took its statements when that had ended. It thus included a judgment that had arrived during the sync.

**Fix.** A vote with a rationale waits for a sync that began after the text's append, as the acknowledgement of a shard does.

**Test.** `TestSignedRationalesSurviveCrashesOfTheirAuthor`.

Simulated rejections have rationales, so the fix shifts the random stream of the simulator. At one commit, `TestStragglersCauseNeitherLatencyNorMuchWork` then had two proposals of [W1](tests.md#w1-straggler-test-omits-deadlines) against its limit of one.
Both entries had the votes of all 56 running validators, so none was held back. The test is unchanged.

**Cost.** Such a vote goes with the next ballot if its judgment arrives during a sync.

<a id="ae1-ae2-committee-delay-ends-handover"></a>

### AE1, AE2: a slow committee counted as the silence of a departed validator

Found by a model that tested the fix of FA2, which caused it. `member handover` ended before a running validator's rationales were copied: once because the members first had to read 300 redacted entries from the archive, and once because two of four were down.

**Cause.** The departed validator answered only after the committee had named the withheld heights, and its successor took that for silence.

**Fix.** It ends such a query after 4 s and answers that it is waiting, as it does while its index is rebuilt. That restarts the successor's timeout.

**Test.** `TestHandoverWaitsWhileTheDepartedValidatorAwaitsTheCommittee`.

**Cost.** None: a lying departed validator could already use up the hour.

<a id="ae3-successor-loses-store-in-handover"></a>

### AE3: a successor that lost its object store did not repeat the handover

Found by a model that tested the fix of FA3. The store was erased during the copy. `member handover` succeeded, and the rationales that had been copied before were lost.

**Cause.** The repair of a lost store restored rationales only from shards, which did not exist yet. The holders confirmed the empty segments.

**Fix.** A loss restarts each handover whose shards are not confirmed. The confirmations count only after a later probe of the store.

**Test.** `TestHandoverIsRepeatedAfterTheSuccessorLosesItsObjectStore`.

**Cost.** One probe per handover.

<a id="ae6-finished-handover-reported-again"></a>

### AE6, AF3: a finished handover is reported as unfinished in the next epoch

Found by a model that tested the fix of AB6, which caused it. After a successor was itself replaced, `member handover` asked operators to start its predecessor, although nothing was missing. Open.

**Cause.** The predecessor stays a peer in case its handover had not finished, and the new successor cannot know whether it had.

**What failed (AF3).** The command omitted the note if its epoch store recorded the previous handover. That record also exists if the successor only stopped waiting, so a true warning disappeared and rationales were lost. That fix is undone.

**Test.** `TestFinishedHandoverStaysFinishedAfterTheSuccessorIsReplaced` is expected to fail.

**Cost.** None.

<a id="af2-af4-loss-at-end-of-handover"></a>

### AF2, AF4: a loss of the successor's store after the copy did not repeat the handover

Found by a model that tested the fix of AE3. `member handover` succeeded, and spooled rationales were lost.

**Cause.** The probe after the confirmations counted as finished before it reported the loss (AF2). A snapshot saved the handover as finished before the confirmations, so a restart left none to repeat (AF4).

**Fix.** The probe counts after its report, and not at all if the store is unreadable. The handover is saved as finished only after that probe.

**Test.** `TestRequestedProbeReportsALossWhileTheDispersalIsAwaited`, and the check of the progress in `TestHandoverIsRepeatedAfterTheSuccessorLosesItsObjectStore`.

**Cost.** A successor that restarts before the confirmations repeats the copy.

<a id="af6-rollback-loses-copied-rationales"></a>

### AF6: a rollback that lost only copied rationales did not repeat the handover

Found by a model that tested the fixes of AD3 and AE3. The successor's object store was rolled back by a few seconds during the copy. `member handover` succeeded, and the rationales were lost with the departed validator.

**Cause.** The probe read only the objects of segments, and holders confirm a range of segments, not its parts.

**Fix.** After the confirmations, the successor reads each copied part again. A loss repeats the handover. A first version read each part only after the next upload, and missed a later deletion of it.

**Test.** `TestHandoverIsRepeatedAfterTheSuccessorLosesOnlyTheCopiedParts` and `partprobe_test.go`.

**Cost.** For each copied part, one more search of the segment's parts and 40 bytes of memory. With 100 ms per request and under load, one handover took 183 s, and 171 s with the first version. It does not finish while a part is unreadable.

<a id="af7-liar-makes-derived-shards-withheld"></a>

### AF7: one liar made holders withhold the rationale shards that they derived

Found by a model that tested the archive. After a redaction, the holders lost their object stores in turn while an author was absent. The author then could not restore its rationales.

**Cause.** A derived shard took the lowest `redactions_end_index` among the holders. With a liar's 0 it seemed to predate the redaction, so it was never served.

**Fix.** It takes the `f+1`-th highest value, or the holder's own if that is higher, so a correct holder has reached it. While some holder reports a higher value, the request waits for more answers.

**Test.** `TestLiarCannotChangeTheRedactionsEndOfDerivedShards`.

**Cost.** If holders disagree and one is silent, the repair of a page takes a second longer. A liar could already cause that delay.

<a id="ag2-restarted-successor-reports-unfinished-handover"></a>

### AG2: a restarted successor reports a finished handover as unfinished

Found by a model that tested the fix of AF4. After the successor's restart, `member handover` waited 15 s and asked operators to start the departed validator, although nothing was missing. Partly fixed.

**Cause.** `finished_handover_epoch` is saved only with the next snapshot.

**Fix.** Once all holders have confirmed their shards and the probes have passed, the successor stores the epoch in its data directory.

**Open.** A restart before both that write and the next snapshot: at the very end of the handover, or while a holder is down. Only a snapshot records the unconfirmed holders, so an earlier write could leave them without their shards.

**Test.** `TestFinishedHandoverStaysFinishedAfterTheSuccessorRestarts`. `TestFinishedHandoverStaysFinishedAfterAnImmediateRestart` is expected to fail.

**Cost.** A new file, `rationales/finished-handover-epoch`.

<a id="c8x-change-during-handover-after-growth"></a>

### C8x: a change was accepted although an added validator had never started

Found by a model that tested the fixes of consensus and membership. `member handover` failed, but the next change needed no `--force`.

**Cause.** The fix of N104 covered only validators that took over an index.

**Fix.** It covers every validator that joined in the current epoch. A change that removes that validator is still permitted.

**Test.** `TestChangeWaitsForAnAddedValidator`.

**Cost.** The remainder of [C5x](consensus.md#c5x-stopped-successor-blocks-changes) applies to added validators too.

<a id="fa2-restarted-departed-validator-omits-rationales"></a>

### FA2: a validator that restarted across its removal omitted its recent rationales

Found by a model that tested the archive. The handover ended without a warning, and the rationales since the validator's last snapshot were lost.

- **Cause.** After a restart, the blocks since the snapshot are unfinalized until they are executed, and a departed validator executes none. `readHotPart` read only finalized blocks, and could not know of later redactions.
- **Fix.** It also reads the unfinalized ones. Before it answers, it asks the committee for the heights of redacted attempts. It needs all but `t` members, which must have caught up, and withholds the heights that more than `f` name. Liars can thus neither add nor remove one.
- **What failed.** The first fix trusted the successor's count of redactions. A faulty successor could understate it and read redacted texts, and after a missed redaction an honest one got no recent text at all.
- **Test.** `TestValidatorThatRestartsAcrossItsRemovalHandsOverItsRationales`, `TestValidatorThatMissesARedactionHandsOverOnlyTheOtherRationales` and `withheldheights_test.go`.
- **Cost.** One request to each member per second of the handover, which needs a quorum. A redaction after the departure takes effect there up to 1 s after the members' answers include it.

<a id="fa3-late-handover-has-one-copy"></a>

### FA3: peers held no shards of rationales from a handover

Found by a model that tested the archive. A validator was paused for 25 s across its removal. Its successor copied its rationales, then lost its storage, and could not restore them.
The simulator showed the same loss for a successor that was erased at the moment at which `member handover` would succeed.

- **Cause.** Nothing connected the copy with the holders' cursors. They had passed the segment before a late copy, and `history_complete` did not wait for them after a prompt one.
- **Fix.** The successor polls each holder with the range of segments that it has copied, until that confirms its shards. Its `history_complete` waits for all but `t` holders, and 10 s longer for the others that answer, so liars have no veto. A departed validator that answers again is awaited again, for an hour in all. `member handover` names one that has not answered.
- **Rejected.** Refusing collectors until the handover ends lets a silent validator leave all of the successor's rationales without shards. That refusal is now gone.
- **Test.** `TestRationalesOfALateHandoverSurviveTheLossOfTheSuccessor` and `TestRationalesSurviveTheLossOfTheSuccessorAtTheEndOfTheHandover`.
- **Cost.** A handover takes as much longer as the holders need for one pass over those segments. They may then hold two shards of each of the departed validator's parts. A faulty successor can keep its cursor at each holder busy, at `1/N` of the repair rate.

<a id="fd3-data-race-in-rationale-restoration"></a>

### FD3: the loop read a restoration's parts while a job wrote them

Found by a model that ran validators under the race detector.

**Cause.** The report of the last holder's answer started the job, and the same callback then read the parts.

**Fix.** It reads them before the report. No other callback of a hedged request reads state after its report.

**Test.** `TestLoopReadsNoPartWhileAJobStoresThem`.

**Cost.** None.

<a id="hb3-crash-loses-signed-rationale"></a>

### HB3: a crash lost the rationale of a committed vote

Found by a model that tested real agents. A follower was killed 2 to 20 ms after its agent's answer. With all disks intact, up to 9 of 25 signed rationales were gone.

- **Cause.** A ballot follows the round's sync, but took verdicts that had arrived since that sync began. Their rationales were only in memory.
- **Fix.** That of [the same bug's other report](#ad2-vote-precedes-sync-of-rationale): the vote waits for a sync that covers its rationale.
- **Test.** `TestEverySignedRationaleIsDurable` checks each ballot under load against its author's durable state.
- **Cost.** Such a vote can leave one round later.

<a id="n11-liar-completes-handover"></a>

### N11: one liar completed `member handover` for others

Found by a model that tested membership. One validator answered `GetStatus` under three names in turn, and the handover of two validators that never ran was reported as complete.

**Cause.** The survey attributed a status to the name in it.

**Fix.** `Client.GetStatus` refuses a status whose name is not that of the connection's TLS key. The survey, the check before a change, `status` and `ui` all use it. `status` also counts a validator once, however many endpoints reach it.

**Tests.** `TestStatusCountsOnlyForTheKeyThatGaveIt` and `TestValidatorWithSeveralEndpointsCountsOnce`.

**Cost.** None.

<a id="n20-rationales-lost-after-restart"></a>

### N20: two restarts lost rationales

Found by a model that followed up the leads of other tests. A validator that lacked many shards gave up building a sealed segment. Eviction then deleted the rationales of its remaining blocks.

**Cause.** Rationales were uploaded only as a side effect of building the segment, and eviction did not wait for them.

**Fix.** A separate scan of the sealed blocks saves them, and the low watermark never passes its height. It also reads from the archive the 1,024 blocks after the last one that the validator stored, which can hold ballots that it sent before it stopped. After the upgrade it scans the whole hot window once, which saves what is not yet evicted.

**Test.** `TestRationalesAreArchivedIfTheSegmentCannotBeBuilt` and `TestRationalesInBlocksThatASnapshotSkippedAreArchived`.

**Cost.** Rationales are uploaded just after the seal instead of before it, and `history_complete` waits for them.

<a id="n104-change-during-handover"></a>

### N104: a change was accepted during an incomplete handover

Found by a model that tested membership. A second replacement needed no `--force` although the first new validator had never started.

**Cause.** Incomplete validators counted only against the limit on departures.

**Fix.** Each validator that took over another's index in the current epoch must be complete. A change that removes that validator is permitted within the old limits, so that a dead or lying successor cannot prevent its own replacement. `--force` remains.

**Test.** `TestChangeWaitsForTheSuccessorOfADepartedValidator`.

**Cost.** While the latest successor is down, any other membership change needs `--force`.

<a id="oa9-rationale-uploads-clear-the-store-error"></a>

### OA9: uploads of rationales cleared the object store's error

Found by a model that tested the operator's tools. With a store that refused only segments, `declog_archive_write_failing` was 0 in a third of the samples, so its alert could not fire.

**Cause.** All writes shared one latest error, which any success cleared. That also hid a store that refused the deletions of retention.

**Fix.** Segments, rationales, supplements and deletions each have their own, and the status reports any of them.

**Test.** `TestUploadOfRationalesKeepsTheErrorOfASegment` and `TestUploadOfASegmentKeepsTheErrorOfADeletion`.

**Cost.** None.

<a id="oa10-rationale-spool-has-no-limit"></a>

### OA10: the spool of rationales had no limit

Found by a model that tested the operator's tools. While one object store was down, its validator's data directory reached 75 MiB with a window of 24 MiB.

**Cause.** The fix of P1 keeps each signed rationale until its upload, and the validator kept signing more.

**Fix.** While the spool exceeds an eighth of the hot window, votes omit their rationales, and the validator logs that. Deleting spooled texts instead would lose signed ones.

**Why it stays open.** A bounded disk cannot keep the texts of an unbounded outage. The alternatives are to stop voting, so that `t` failed object stores could stop commits, or to store at peers texts that no sealed segment bounds. No signed rationale is lost.

**Test.** `TestVotesOmitTheirRationalesWhileTheSpoolIsFull` and `TestRationaleSpoolIsFullUntilItIsUploaded`.

**Cost.** Those votes have no text. The spool still takes the rationales that were signed before it was full.

<a id="ob1-handover-omits-spool"></a>

### OB1: the handover omitted spooled rationales

Found by a model that tested the operator's tools. A validator was replaced because its bucket refused uploads. `member handover` succeeded, and its rationales of all evicted entries were lost.

**Cause.** Those texts were only in its spool. A departed validator served its hot window and its object store, and uploads nothing.

**Fix.** The successor also copies the spool, before the object store, which may be unreadable.

**Test.** `TestSpooledRationalesAreHandedOver`.

**Cost.** One more request per handover, and one per spooled part and segment.

<a id="ob2-slow-upload-ends-handover"></a>

### OB2: the successor's own slow upload ended the wait for a handover

Found by a model that tested the operator's tools. One upload of a handed-over part hung for 30 s and failed. `member handover` succeeded after 15 s, and the departed validator was shut down with its unsealed rationales.

**Cause.** The timeout for the peer's silence also ran during the successor's own I/O.

**Fix.** It restarts after the successor's reads and uploads, and after a pause of the successor. The limit of an hour still applies, and `member handover` then names the validator.

**Test.** `TestHandoverOutlastsASlowUploadOfTheSuccessor`.

**Cost.** None.

<a id="ob3-redaction-removes-equal-texts"></a>

### OB3: a redaction removed equal rationales of other entries from the shards

Found by a model that tested the operator's tools. An agent gave one text on several entries, of which one was redacted. After the author's replacement, the others had no rationale.

**Cause.** Shards omitted each text with the digest of a redacted vote, and a departed validator withheld all archived parts up to the last redacted entry.

**Fix.** Both filter by the height of the attempt. Only a part of an earlier release, which has no heights, is still filtered by digest.

**Test.** `TestRedactionSparesAnEqualTextOnAnotherEntry`.

**Cost.** None.

<a id="ob4-hanging-store-counts-as-holder"></a>

### OB4: a hanging object store counted as a holder

Found by a model that tested the operator's tools. Three of four stores accepted connections and never answered. `least_redundancy` stayed at 2, validators evicted entries, and those were lost when the stores returned empty.

**Cause.** Only a finished probe marked a store as unreadable. The probe waited behind the scrub and behind peers' reads, each of which hung for up to 2 minutes.

**Fix.** The replica's loop counts all objects as missing once no read has succeeded for 9 s, whatever the jobs do. After 4 s without one, it starts a read of one byte. Reads for peers count too, so a busy store that answers is not reported.
A directory has no timeout, so one blocked read of the probe or the scrub has the same effect after 130 s.

**Test.** `TestHangingObjectStoresCountAsNoHolders` and `TestOneReadThatNeverEndsIsReported`.

**Cost.** An idle validator makes up to one more GET every 4 s. A store whose reads all take over 5 s counts as failed at times.

<a id="ob5-removal-after-redaction"></a>

### OB5: a removal soon after a redaction lost rationales of other entries

Found by a model that tested the operator's tools. A validator was removed seconds after a redaction, without a fault. Its rationales of other entries in the same segments were lost.

**Cause.** The holders withheld their old shards and had not yet replaced them. The departed validator withheld all its archived parts up to the last redacted entry.

**Fix.** It hands over each part without the redacted texts, which it finds by their attempt heights. For a part of an earlier release, which has none, it asks all but `t` members for the redacted digests of the segment, and omits those that more than `f` name.

**Test.** `TestSuccessorThatUnderstatesTheRedactionsGetsNoRedactedRationale` and `TestPartOfAnEarlierReleaseIsHandedOverWithoutItsRedactedText`.

**Cost.** For a part of an earlier release after a redacted entry, each member reads the segment's blocks. A faulty peer can cause such reads too, one at a time, so they have their own queue (`TestRequestForRedactedDigestsDelaysNoShards`).

<a id="p1-rationales-have-one-copy"></a>

### P1: rationales had one copy (fixed for sealed ones)

Known from the limits in the manual. Rationales were lost when a validator evicted data that it could not upload, with its object store, and when it left the committee.

**Cause.** Only the author stored a rationale, and a full hot window evicted regardless of it.

**Fix.** Rationales pass through a spool in the data directory, and eviction waits for that. After a seal, each validator pulls its shard of every peer's parts, in the committee's code, and stores those of all peers in one object. An author that has lost its store, or a successor, decodes the parts again.

- **Liars.** Each peer has its own cursor and limit, and sealing waits for none. A part is restored only if more than `f` holders have shards with proofs under its root, and clients verify each text against the signed digest.
- **Redaction.** A shard names the latest redaction that it reflects, and holders withhold older ones. The author then sends shards without the votes on the blocks in which the redacted proposal was pending. [AB7](#ab7-late-votes-escape-redaction) covers later votes.
- **Handover.** A successor also copies a departed validator's hot window and object store, and waits for the [shards of those](#fa3-late-handover-has-one-copy).
- **Scrub.** For each segment, a validator verifies its pages, and compares them and its parts with the pages of one random peer. Repairing every segment took a request to each peer, so a first version sampled one in `N`.

**What failed.** A whole copy at the next validator was lost with two adjacent stores, and copies at `t` peers would take 22 times the space. In a first version, an author served no shards while a restoration waited for a silent holder, although it still had the part. `TestInterruptedCollectionOfRationalesResumesWithASilentHolder` covers that.

**Open.** Unsealed rationales have one copy, because dispersing each vote's text would cost 4,032 more messages per proposal, and a quorum's syncs before each ballot. That was not tried. Those that exceed the limit or that a redaction omits also have one copy. `TestUnsealedRationaleSurvivesTheLossOfItsAuthor` is expected to fail.
Any shards that restore a part also reveal a redacted text in it, so a part whose author is gone cannot survive a redaction.

**Test.** `TestRationalesAreRestoredFromAnyTPlusOneObjectStores` and the others in `rationaleshards_test.go`, `rationale_test.go` and `rationalehandover_test.go`. `TestHistorySurvivesTheLossOfDisksAndObjectStores` uses real processes.

**Cost.** Rationales take about four times the space; [capacity.md](../../docs/operations/capacity.md) has the requests. The scrub also reads all rationales and their shards. A liar can make the committee store the shards of up to 80 MiB per segment, in up to 64 objects per holder. `history_complete` also waits for the restoration, and for the shards of all but `t` peers.

<a id="x1-removal-leaves-rationales-with-one-copy"></a>

### X1: after a removal, rationales kept only one copy

**Found** by a model that tested the fix of P1.

**Symptom.** After the removal of one of eight validators, one lost disk or one more removal lost rationales.

**Cause.** The copiers resumed from their saved segments although their peers had changed.

**Fix.** [Erasure coding](#p1-rationales-have-one-copy) has replaced the copies. A validator whose index changes collects its shards again.

**Test.** `TestRationalesSurviveTheRemovalOfALostValidatorAndTheLossOfItsSuccessor`.

**Cost.** That of P1.

<a id="y4-removal-skips-handover-check"></a>

### Y4: after a removal, a change was accepted during an incomplete handover

Found by a model that tested the fixes of C5x and C8x. A stopped validator took over a removed one's index, and the next change needed no `--force`.

**Cause.** The check selected only new names, not a continuing validator that moves to a vacant index.

**Fix.** `FindJoinedValidators` returns both.

**Test.** `TestChangeWaitsForAValidatorThatMovedToAVacantIndex`. `TestChangeWaitsForTheSuccessorOfADepartedValidator` again runs the quorum and redundancy checks too.

**Cost.** The remainder of [C5x](consensus.md#c5x-stopped-successor-blocks-changes) also applies to such a validator.
