# Bugs in the archive

These records were written up to release 0.3, and many describe code that has since been replaced. The [index](README.md) has the current state of each bug.

## Repair tracked damage in several collections

<a id="a5-stale-validator-reverts-shared-anchor"></a>

### A5: a stale validator reverted the anchor of a shared bucket

Found by a model that tested the fixes of N62 and N99. `recover` wrote redacted evidence.

**Cause.** All validators wrote `anchor-sealed`, and each replaced any content but its own.

**Fix.** Each has its own key, and `recover` reads all of them. Comparing versions before the write would have left a race.

**Test.** `TestStaleValidatorKeepsTheLaterAnchorOfASharedBucket`.

**Cost.** `recover` makes one more listing per store, and one read per validator that shares it.

<a id="a6-zero-filled-segments-forgotten"></a>

### A6: a lost data directory hid rows of zeros

Found by a model that read the archive's code. A validator stores zeros for evidence that is confirmed lost, and repeats the rebuild in case shards return.
After the loss of its data directory, or a crash before the next snapshot, it neither rebuilt the rows nor reported `lost_evidence`.

**Cause.** The list of those segments was only in the snapshot, and the objects have valid checksums.

**Fix.** An empty object per lost entry precedes the upload. A start lists those markers, and a complete rebuild deletes them.

**Test.** `TestZeroFilledRowIsRebuiltAfterTheLossOfTheProgress`.

**Cost.** One listing per start, and one upload per lost bundle and rebuild.

<a id="a7-stale-validator-reverts-upload-anchor"></a>

### A7: a stale validator replaced the anchor of a later upload

Found by a model that read the archive's code. In a shared bucket, a validator that is two segments behind overwrote `anchor-0` or `anchor-1`.
`recover` then lacked the last segment until a validator wrote its sealed anchor.

**Cause.** Those two keys name no owner.

**Fix.** An upload keeps the anchor of a later segment. Keys with an owner were rejected, because `recover` could not find them without a listing.
The read and the write are not atomic, so two concurrent uploads can still race. The sealed anchors, which have owners, cover that after the seal.

**Test.** `TestStaleValidatorKeepsTheAnchorOfALaterUpload`.

**Cost.** One more read per segment.

<a id="a8-archive-errors-without-alert"></a>

### A8: unreadable history and a stalled seal raised no alert

Found by a model that read the monitoring code. `status` showed `read_error` and `build_error`, but no metric did.

**Fix.** `declog_archive_read_failing` and `declog_archive_build_failing`, each with an alert.

**Test.** `DeclogArchiveReadFailing` and `DeclogArchiveBuildFailing` in `deploy/alerts_test.yml`.

**Cost.** None.

<a id="ac1-reads-from-supplements-stall"></a>

### AC1: reads from supplements stalled or failed

Found by a model that tested the archive. After a change from 7 to 6 validators and the loss of four object stores, the repair took over 20 s for each small object.

**Cause.** A fetch tried the supplements only after it had failed. The stopped, departed validator counted as a possible source, so each fetch first reached its timeout of 10 s.
Without a silent source, refusals could end the fetch before the holders' rows arrived, and no supplement was requested.

**Fix.** A fetch with `t+1` rows tries the supplements once no further row has arrived for twice the hedge delay. A failed fetch first asks the members that have not answered again.
On real processes, 31 objects were rebuilt within 24 s, against 2 in 48 s.

**Test.** `TestTPlusOneObjectStoresServeEachReadPromptlyAfterAShrink`.

**Cost.** For a segment with supplements, a failing fetch takes about 1 s longer while a member is silent, and a slow holder can cause needless reads of supplements.

<a id="ad3-rollback-evades-probe"></a>

### AD3: a rollback of an object store under load evaded the probe

Suspected by a model that tested the operator's tools, and reproduced in a unit test. The lost objects counted as held until the next scrub.

**Cause.** The probe read only the first and the last object, and an upload after the rollback supplied a new last one.

**Fix.** It reads the objects from the previous probe's last one on. Of more than 16 it reads an even sample, which finds each rollback that lost a sixteenth of them.

**Test.** `TestProbeFindsARollbackThatALaterUploadFollows`.

**Cost.** At most one small read per segment.

<a id="ad4-supplement-sweep-stalls"></a>

### AD4: errors and epoch changes delayed the supplements

Suspected by a model that tested the operator's tools, and reproduced in the simulator. `missing_supplements` stayed above 0 for minutes after a short outage or with sporadic read errors, and rose again with each epoch.

**Cause.** The backoff doubled with each failed segment and was never reset. One failed read deferred a segment. The saved progress applied only to its own epoch.

**Fix.** The backoff doubles per sweep, and a sweep without a failure resets it. Reads are repeated as the reconciler's are. The progress applies while the committee's size and the validator's index are unchanged.

With 3% of S3 requests failing, 62 segments still take about four times as long: 50 s instead of 13 s for a rebuild, and 95 s instead of 22 s for a removal.

**Test.** `supplementsweep_test.go`.

**Cost.** None.

<a id="ae4-ae5-new-segments-starve-earlier-ones"></a>

### AE4, AE5: under load, holders collected no shards of earlier segments

Found by a model that tested the fixes of FA3 and HB7, which caused it. At 1.4 seals per second and 100 ms per request to a store, `member handover` never finished. Shards that a redaction withheld were not replaced, so one lost validator lost rationales.

**Cause.** New segments had strict priority, and the holders never reached the latest seal. The wait for a quorum's confirmations had no timeout.

**Fix.** New segments get every second turn, and the three kinds of earlier ones share the others. A refusal ends a turn too. The wait for confirmations ends an hour after the last copy.

**Test.** `TestBacklogOfNewSegmentsStarvesNoEarlierSegment` and `TestDispersalWithoutAQuorumIsAwaitedUntilTheHandoverTimeout`.

**Cost.** Under such a load, new segments get their shards at half the rate while earlier ones are due.

<a id="af1-unreadable-object-stops-probe"></a>

### AF1: one unreadable object made a whole store count as missing

Found by a model that tested the fix of AD3, which caused it. `missing_segments` grew with every seal.

**Cause.** Each probe began at the previous one's last object, and ended at its error.

**Fix.** Such an object is deferred alone, and the probe goes on with the last one.

**Test.** `TestOneUnreadableObjectCountsAloneAfterALaterSeal`.

**Cost.** The objects in between count as missing until a sweep has read them.

<a id="ag1-loss-during-rebuild-counts-as-healthy"></a>

### AG1: an object store that was lost during its rebuild counted as healthy

Found by a model that tested the archive. 10 of 15 objects were absent, with `missing_segments` at 0.

**Cause.** After a failed upload, the deferred segment and the rest of the sweep formed one range, which the probe skips. The sweep then rebuilt the first and last objects, so later probes passed.

**Fix.** After each sweep, its objects are read again. If one is lost, all objects are checked. A first version read only the first, and missed a rollback that kept it.

**Test.** `TestLossDuringARebuildWithADeferredSegmentIsRepaired` and `TestRollbackDuringARebuildThatKeepsTheFirstObjectIsRepaired`.

**Cost.** A sweep reads each trailer twice, and `history_complete` waits for that.

<a id="ag3-unreadable-first-object-counts-whole-store"></a>

### AG3: an unreadable first object made a whole store count as missing

Found by a model that tested the fix of AF1. `missing_segments` grew with every seal.

**Cause.** That fix did not cover the first object, which each probe reads.

**Fix.** The first object is deferred alone if the last one is readable.

**Test.** `TestUnreadableFirstObjectCountsAlone`.

**Cost.** None.

<a id="ah1-loss-after-snapshot-leaves-shards-unrepaired"></a>

### AH1: a loss of the objects since the last snapshot left an absent author's shards unrepaired

Found by a model that tested the archive. A holder lost its object store just after a log's first seals, while an author was down. It reported `history_complete` without its shards of that author's rationales.

**Cause.** After a restart, the sealer uploads the segments that follow the snapshot again before a probe reads them. No loss was recorded, so no shard was derived from the other holders'.

**Fix.** The data directory records the page that was uploaded last. Each probe and each later upload reads its end again, and a difference starts the repair of a lost store. That also finds a rollback of pages alone while the validator runs. If the snapshot records no segment, all shards count as possibly lost.

Deriving shards at every start would need no record, but a liar could then delay `history_complete` after each restart by a second per segment.

**Test.** `TestShardsOfAnAbsentAuthorAreRepairedIfTheSnapshotPrecedesTheFirstSeal`, `TestShardsOfAnAbsentAuthorAreRepairedAfterARollbackToTheSnapshot` and `pageprobe_test.go`.

**Cost.** A new file, `rationales/latest-page`, with one sync per page, and a read of 64 bytes per page and per probe. With a snapshot without a segment and an absent author, `history_complete` waits 2 s and for the repair.

<a id="aj4-rewritten-page-counts-as-lost"></a>

### AJ4: one failed read during a redaction made an intact object store count as lost

Found by a model that tested the fix of AH1, which caused it.

**Cause.** The record of the latest page outlived an upload that replaced the recorded bytes.

**Fix.** The record is deleted before such an upload.

**Test.** `TestReplacementOfTheLatestPageAfterAFailedReadIsNoLoss`.

**Cost.** After a failure in such an upload, no page is probed until the next one.

<a id="aj5-unreadable-old-objects-stop-admission"></a>

### AJ5: unreadable old objects stopped admission

Found by a model that tested the fix of FD1, which caused it.

**Cause.** All objects counted as missing, and the sweep reached those of the hot window last. Eviction also waited for the evicted segments of the window's first subtree, and any read error suppressed the request for an early seal.

**Fix.** That sweep first descends from the newest object to an unreadable one, and suspended eviction looks up the window's first segment. Only an unreadable newest object suppresses the request.

**Test.** `TestReadableObjectsAfterAnUnreadablePrefixAreVerifiedFirst` and `TestOnlyUnreadableSegmentsOfTheHotWindowSuspendEviction`.

**Cost.** None.

<a id="aj7-joiner-exits-during-credential-outage"></a>

### AJ7: a joining validator exited while `credential_process` failed

Found by a model that tested the fix of [HC4](consensus.md#hc4-epoch-change-during-credential-outage).

**Cause.** A node outside the committee runs no session, so it first loaded its credentials when it joined.

**Fix.** It loads them at its start, and logs a warning if that fails.

**Test.** `TestValidatorJoinsWhileItsCredentialProcessFails`.

**Cost.** Its start waits for the program, as that of a member does, and ignores SIGTERM while the program hangs. It still exits if the program fails both then and when it joins.

<a id="ak3-read-outage-with-cold-objects-stops-admission"></a>

### AK3: with unreadable old objects, a short read outage stops admission

Found by a model that tested the fix of AJ5, of which it is an open remainder. Each store had 70 unreadable objects, and failed all reads for 12 s just after some seals. Admission resumed 92 s after the outage.

**Cause.** `probeSegments` adds the new segments to `unverified` without setting `isSweepDescending`. The sweep first passes the unreadable objects, and eviction waits for it.

**Fix.** None was tried.

**Test.** `TestReadableObjectsAfterAnUnreadablePrefixAreVerifiedSoonAfterAReadOutage` is expected to fail.

**Cost.** None.

<a id="fd4-failed-record-lookup-passes-probe"></a>

### FD4: after a restart, object stores with unreadable older objects counted as healthy

Found by a model that tested the archive with the fault of FD1. Eviction resumed.

**Cause.** The record of the first segment was in the unreadable objects, and the probe ignored a failed lookup.

**Fix.** It then reads its own object of the catalog's root above that segment, which needs no lookup. Absent peers alone still make no object count as missing.

**Test.** `TestUnreadableObjectsWithTheRecordsOfEarlierSegmentsAreReportedAfterARestart`.

**Cost.** None.

<a id="ha6-long-pending-decision-has-no-full-certificate"></a>

### HA6: the full certificate of a long-pending archived decision timed out

Found by a model that tested the history. `audit` failed at an entry that had been pending for 85 s on a busy log.

**Cause.** Its ballots are collected from every block of that period, and each archived stripe took its own round trip.

**Fix.** The API fetches 16 stripes at once, also across segments. The time still grows with the blocks of that period, and a call ends after 2 minutes.
A collection that a call has ended after 10 s or more is therefore repeated in the background, one at a time, and a retry takes its result.

**Open.** The first call still times out. The entry does not name the blocks of its ballots, and sealed segments cannot get an index of them.

**Test.** `TestArchivedBlocksOfSeveralSegmentsAreFetchedAtOnce` and `TestRetriesGetBallotsWhoseCollectionOutlastsACall`. `TestBlocksOfALongSpanAreReadWithinTheTimeoutOfACall` is expected to fail.

**Cost.** Such a read holds about 4 MiB of blocks. One background collection with its evidence, and the ballots of 8 decisions, are outside the memory budget.

<a id="n8-complete-before-sync"></a>

### N8: `history_complete` was reported before repaired shards were synced

Found by a model that checked recorded histories. A replaced disk reported a complete history and was killed within 200 ms. After the loss of another disk, a commit's evidence was gone.

**Cause.** A repair batch ended when its shards were in the write buffer.

**Fix.** A batch stays active until the next sync. The same assumption was in four other places:

- A replica that had not caught up reported a complete history. Being "caught up" did not suffice, because that allows a lag of a few blocks. It now needs a ballot of the current run in the ledger.
- A decision whose shard was appended but not synced was not queued for repair.
- The scrub repaired a corrupt shard without reporting it. It now only verifies, and queues the repair.
- A failed repair left the report for `least_redundancy` for a second each time.

The reproduction then timed out in its sixth round: an empty disk waited 8 s for the hot shards of each sealed segment that it tried to build. After one such failure it now leaves the others to the
reconciler (`TestEmptyDiskWaitsForTheHotShardsOfOnlyOneSealedSegment`).

**Tests.** `TestCompleteHistoryHasDurableShardsOfDecisions` and `TestEmptyDiskIsIncompleteBeforeItCatchesUp` open the disk's durable state at the first report. The first needs a slow link: otherwise the archive's builder fetches the shards long before the report, and the bug does not show.
`TestRedundancyOmitsShardsWhoseRepairFails` guards the last point; it also passed before, because the scrub queued a duplicate.

**Cost.** One sync per repair batch, grouped with the others. A corrupt shard waits a second for its repair.
`TestAdmissionFollowsALineageWithSlowLinks` was within 2% of its limit, with and without this fix, because repairs took a tenth of the slow link. Slow repairs now pause for 4 s while the judge waits for evidence; the test then passed on 8 of 8 seeds.

<a id="n9-complete-omits-pending-shards"></a>

### N9: `history_complete` ignored stored proposals

Found by a model that tested storage. Four disks were replaced in turn, each after all validators reported a complete history. 1,792 of 2,060 pending bundles lost their evidence.

**Cause.** Only the shards of decided entries counted.

**Fix.** `history_complete`, `missing_shards` and `least_redundancy` also count each pending attempt without a synced shard that the validator has acknowledged, or that is available.
A push gets one second after the availability. Without that delay the slowest third of the validators would never be complete under load. An attempt that is neither does not count, so a faulty ingress cannot keep others incomplete.

**Test.** `TestCompleteHistoryHasDurableShardsOfStoredProposals`.

**Cost.** The report comes later, by the time that those pulls take.

<a id="n10-redundancy-ignores-earlier-codes"></a>

### N10: `least_redundancy` was too high after a shrink

Found by models that tested the archive and membership changes. After shrinking from 7 to 4 it reported 2, and two lost disks destroyed evidence.

**Cause.** The status and the eviction check subtracted the current committee's `t+1`, but data keeps the code of the committee that stored it.

**Fix.** Both group the catalog by erasure code, and apply `ShardLayout.CountTolerableLosses` to the validators that report each segment. That also counts repeated shards correctly after growth. A catalog subtree counts with the code of every epoch that it may span.

**Test.** `TestRedundancyUsesTheCodeOfAnEarlierCommittee`.

**Cost.** After a shrink, fewer faults suspend eviction while old segments are in the hot window.

<a id="n13-scrubbed-corruption-is-forgotten"></a>

### N13: corruption that the scrub had found was forgotten

Found by a model that tested the archive. An object was truncated in three of four stores. Every scrub logged it, but the redundancy stayed positive, and eviction deleted the last copy.

**Cause.** The record was dropped after each of the first 59 failed rebuilds, and at the end of a pass. After a restart, a check of the trailer alone cleared it too.

**Fix.** Corrupt segments are a list that is saved with each snapshot and checked in turn. Only a rebuild or a good read of the whole object removes one.

**Test.** `TestCorruptObjectCountsAsMissingUntilItIsRebuilt`.

**Cost.** One more field in the saved progress.

**The original script** expects the damage to last, but validators now [rebuild the objects from their disks](#n17-objects-not-rebuilt-from-disks). With one line that makes those writes fail, it passes, and fails on d22e779:

```diff
         path = cluster.list_shard_objects(node_index)[2]
+        os.makedirs(path + ".tmp/occupied")  # The write of a rebuilt object fails.
         os.remove(path) if IS_CONTROL else os.truncate(path, 4096)
```

<a id="n15-n62-n100-stale-anchor"></a>

### N15, N62, N100: `recover` relied on an outdated anchor

Found by a model that tested the archive. `recover` wrote 40 of 78 entries and exited with 0 (N15), wrote redacted evidence (N62), and reported expired entries as lost (N100).

**Cause.** A validator wrote an anchor only before it acknowledged a segment. One that got the segment later wrote none, and no anchor had the deletions of the last seal or any later redaction.

**Fix.** Each validator also keeps `anchor-sealed`. It writes it after each seal and redaction, verifies it every minute, deletes expired objects only after it, and is incomplete without it.
A separate key keeps this write from racing with the one before an acknowledgement. The reader compares the catalogs of both kinds, and takes redactions and the first retained segment from more than `f` stores.

`recover` still writes what it can, but exits with 1 if more than `f` stores show a later segment. A first version also failed on a shared bucket in which one validator had uploaded an unsealed segment.
Each copy of such a bucket now stands for one shard, and a segment that too many stores lack does not count.

**Tests.** In `offlinefaults_test.go`: `TestRebuiltObjectStoresAreRecoverableWithoutAnotherSeal`, `TestDamagedAnchorsAreReplaced`, `TestSegmentsAfterTheAnchorAreReportedIfMoreThanFStoresHaveThem`,
`TestRecoveryAppliesARedactionAfterTheLastSeal` and `TestRecoveryBeginsAtTheFirstRetainedEntry`.

**Cost.** One more object, with one small upload per seal or redaction, and one read per minute. A redaction reaches the anchor about 200 ms after its execution; if all validators are lost in between, `recover` does not know it.

<a id="n17-objects-not-rebuilt-from-disks"></a>

### N17: lost objects were never rebuilt from the disks

Found by a model that tested the archive. With fewer than `t+1` objects of a segment, eviction stayed suspended and the log halted, although disks had the data. A restore from old copies and one current disk caused that.

**Cause.** A rebuild read only peers' objects, and the builder never returned to a sealed segment.

**Fix.** A repair that gets too few rows falls back to the hot windows. It rebuilds a unit from its own disk or asks one peer for it, and verifies it against the sealed root. It takes evidence from the hot shards. A peer does that work only while the reports show too few objects, so liars cannot cause it. The sealing times of a segment's children are in no block, so the sealer now stores them locally. After a start, each validator also copies them from the hot segments that an earlier release built.

**Children that no disk has.** An earlier release stored none, so a header that was already lost at the upgrade stayed lost. They are now computed from the blocks. A scan in descending order finds each child's record in the acknowledgements, before it needs that child's archived blocks. A replay of the timestamps gives the sealing times. The steady clock also depends on one value of a deleted snapshot, which has a few thousand possible values, so each result is compared with the sealed root. A correction of ledger time may have stopped at a lower limit, which depends on a deleted snapshot too. The replay also tries each time in the records as that limit, and one value that stands for all if no child was sealed at it.
It also derives the limit from the parent's steady clock and the ledger's time origin.

**Open.** That derivation failed if the wrong clocks passed the limit without a jump: the later progress of the steady clock then depends on the limit, so every value fits. The replay finds no match and logs that; `TestSealReplayFindsALimitThatTheClocksPassWithoutAJump` is expected to fail.

**Test.** `TestObjectsAreRebuiltWithoutTheStoredChildren`, `TestChildrenAreRecoveredFromArchivedBlocks`, `TestSealReplayFindsTheSealingTimesAfterUnknownClockSkew`, `TestSealReplayFindsTheSealingTimesAfterALimitedCorrection`, `TestSealReplayFindsALimitOfACorrectionThatNoRecordHas`, `TestChildrenThatAnEarlierReleaseOmittedAreStoredAfterAStart`, `TestObjectsThatAllStoresLostAreRebuiltFromTheDisks` and `TestObjectsAreRebuiltFromTheOnlyCurrentDisk`.

**Cost.** One more field in a peer message, and one record per 32 segments in the data directory. Computing the children reads their blocks twice and verifies their ballots.

<a id="n18-snapshot-parts-not-scrubbed"></a>

### N18: a corrupt snapshot part voided all later snapshots

Found by a model that followed up earlier finds. One bit flipped in a long-lived part on each validator, several snapshots apart. After a restart none recovered.

**Cause.** A snapshot reuses the parts of the previous one, and only a start read them.

**Fix.** The scrub reads the current manifest and its parts, and rewrites a damaged file from memory. It also covers the other files that only a start reads and that are not derived: both identity files and the epochs.

**Test.** `TestScrubRewritesDamagedFilesThatOnlyAStartReads`.

**Cost.** About 4 MiB of reads per second at most, or one larger part.

<a id="n21-late-build-uses-current-parameters"></a>

### N21: a late upload lost rationales after a parameter change

Found by a model that followed up the leads of other tests. A validator built a sealed segment after `snapshot_interval_blocks` was lowered. It logged that the segment differed, and lost the rationales beyond its shorter build.

**Cause.** The builder applied the current epoch's limit on blocks to a segment that was already sealed.

**Fix.** A sealed segment ends where its record says, and rationales no longer depend on the build (N20). The parameters of the segment's own epoch would be wrong too, because an epoch's last segment is built in the next one.

**Test.** `TestSealedSegmentIsBuiltWithItsOwnBoundsAfterAParameterChange`.

**Cost.** None.

<a id="oa11-sporadic-errors-repeat-the-sweep"></a>

### OA11: sporadic S3 errors repeated the check of all objects

Found by a model that tested the operator's tools. With 8% of the reads failing, most of 252 intact objects still counted as missing after 90 s.

**Cause.** No read was repeated, and the failed segments were joined into one range, which was then checked again in full.

**Fix.** The sweep, the probe and the scrub repeat a failed read up to six times within 0.7 s. Errors that last longer still repeat a range.

**Test.** `TestSporadicReadErrorsLeaveNoObjectMissing`.

**Cost.** A store that is down gets more requests. The probe runs every 8.6 s instead of 10 s, so that it reports an outage as soon as before.

<a id="ob6-failed-read-back-leaves-alert-firing"></a>

### OB6: one failed read left the archive alert firing

**Found** by a model that tested the operator's tools.

**Symptom.** After one 503 on the read-back of the last supplement, `declog_archive_write_failing` stayed 1.

**Cause.** Only a write clears the error, and the retry found the object intact.

**Fix.** The supplement whose upload failed last is built again. Retention of its segment also clears the error. The last rebuilt object of a segment had the same bug; its error is now cleared once it is verified or deleted.

**Test.** `TestFailedReadBackOfTheLastSupplementLeavesNoError` and `TestFailedReadBackOfTheLastRebuiltObjectLeavesNoError`.

**Cost.** One more read of that segment.

<a id="od1-status-omits-missing-supplements"></a>

### OD1: `status --json` omitted `missing_supplements`

Found by a model that tested the operator's tools. After a growth, `GetStatus` counted 25 missing supplements, and the field that the manual names was absent.

**Cause.** The command's own type for the archive's status lacked the field.

**Fix.** It has the field. The other `archive.` fields that the manual names exist.

**Test.** `TestArchiveStatusHasTheMissingSupplements`.

**Cost.** None.

<a id="oe4-hanging-writes-are-reported-late"></a>

### OE4: an S3 store whose writes alone hang is reported after 60 s

Found by a model that tested the operator's tools. `declog_archive_write_failing` rose after 60 s if only writes hung, and after 9 s if all requests did. Commits continued.

**Cause.** The watchdog only reads. A write fails at the S3 client's timeout of 60 s for response headers, or after 2 minutes in all.

**Open.** The bound of 10 s has always been for reads, but the manual's "or hangs" did not say so. It now gives both bounds.
No fix was tried: a write timeout of 10 s would stop the uploads to a slow store that works, and a probe that writes would add a request every few seconds.

**Test.** `TestHangingS3WriteFailsAsSoonAsAHangingRead` is expected to fail.

**Cost.** None.

<a id="p20-subset-search-among-liars"></a>

### P20: a read of archived evidence among liars can time out (partly fixed)

Known from the limits in the manual. With 22 honest holders and five liars, one of 80,730 subsets of the rows is correct.

**Cause.** Rows of evidence have no proofs, so only the root of a whole decoding tells whether a subset is correct.

**Fix.** One search at a time continues after its read has timed out, for up to 10 minutes, and until its attempts would have sufficed for `f` liars. Its result exposes the liars, and later reads try their rows last, so a retry succeeds.

**Open.** The first read still times out, and for a large bundle 10 minutes do not suffice. The suggested fix, to fetch more rows after a few failed subsets, is what the fetcher already does: with 48 holders of 64 the read succeeds. With 27 there are no more rows. Error correction cannot replace the search, because any 22 rows are a valid codeword and no further honest row confirms one. A proof per row would end the search, but adds 192 bytes per bundle to each object, and cannot be added to sealed segments.

**Large bundles.** The search now draws subsets on the rows' fingerprints of 16 bytes, and prefers a codeword that a further row confirms. Among 29 rows of a 4 MiB bundle with five wrong ones, it took 23 decodings instead of an expected 5,655 (`TestFingerprintsFindTheCorrectRowsOfALargeBundle`).
With exactly 22 correct rows nothing confirms the right codeword, and the draws can double the time.

**Test.** `TestReadFetchesMoreRowsAfterAFailedDecoding` and `TestRetryUsesTheLiarsThatAnEarlierReadHasFound` pass. `TestReadFindsTheOnlyCorrectSubsetOfRows` is expected to fail.

**Cost.** One core during such a search. The read is never wrong, and with `f` liars the timeout needs far more than `t` missing objects.

<a id="r3-repeated-shards-after-growth"></a>

### R3: repeated shards counted twice after growth (partly fixed)

Found by a model that tested the operator's tools. After growth from 4 to 5 validators, `least_redundancy` was 3, but `recover` restored nothing from the stores of validators 0 and 4.

**Cause.** A larger committee repeats the shards of earlier data, so those two hold the same one. The status and the eviction check counted holders instead of distinct shards.

**Fix.** The status counts distinct shards, as for N10. If `t+1` objects can be `d` shards short, each validator also stores a supplement: its shard, in the current committee's code, of `d` rows of the segment's code that nobody holds. Any `t+1` stores restore those rows, and so the data, which is verified against the sealed root. That serves a growth and a shrink alike. Reads, repairs and `recover` use supplements only after the objects have not sufficed. The ledger is unchanged.

A supplement's stripe mixes adjacent bundles, so one that is built after a redaction would not match earlier ones. A redaction therefore rebuilds the supplements of its segments.

**Rejected.** A second sealed shard for every holder doubles the space. Further parity rows for the added holders alone do not help after a shrink.

**Open.** The gap remains until the supplements are built. Each validator reads all earlier data, because a peer's computation cannot be verified. At the full repair rate that would be 64 rebuilds at once, so they share it, and an archive of petabytes never finishes. `TestAnyTPlusOneObjectStoresServeHistoryAtTheEndOfTheHandover` is expected to fail.

**Test.** `TestRedundancyCountsARepeatedShardOnce`, `TestAnyTPlusOneObjectStoresServeHistoryAfterGrowth`, `TestAnyTPlusOneObjectStoresAreRecoverableAfterAChangeOfSize` and `supplement_test.go`. After a real cluster shrank from 7 to 6, `recover` passed with all 15 pairs of stores, and without the fix with none.

**Cost.** `d/(t+1)` more space for earlier data, and the traffic of one rebuild until the supplements are built.

## Backups, read-only validators and `recover`

<a id="a1-zeros-for-recoverable-evidence"></a>

### A1: a handover archived zeros for evidence that still existed

Found by a model that tested the fix of P19. While a departed validator was down and another had lost its disk, a rebuild confirmed a loss and wrote zeros. They stayed when the first returned, so the evidence left with it.

**Cause.** Departed validators counted as holders only for unsealed segments, and a zero row was final. Temporary denials, as from unmounted directories, could also make a rebuild overwrite a good row.

**Fix.** Every validator since the segment's epoch counts as a holder until it denies. A shrink from 13 to 10 therefore needs 9 denials, not 6. An upload copies the stored row instead of writing zeros. Segments with zeros are saved in the progress, and rebuilt until they have none.

**Limit.** That list is lost with the data directory, or in a crash before the progress is saved. The zeros then stay, which takes more than `t` denials first.

**Test.** `TestDepartedValidatorsCountAsHoldersOfASealedBundle`, `TestZeroFilledRowIsRebuiltWhenItsShardsReturn` and `TestRebuildKeepsTheStoredRowOfALostBundle`.

**Cost.** One field in the progress. After a loss, one rebuild every 10 minutes. Once `t+1` validators have left since its epoch, an object with a lost bundle cannot be rebuilt.

<a id="a2-recover-with-a-lagging-store"></a>

### A2: recover wrote nothing if one of t+1 stores lagged

Found by a model that tested the fix of N15.

**Cause.** The later anchors were unreadable at their end, and the lagging store's had one vote instead of `f+1`.

**Fix.** As a last resort, a catalog is confirmed by the trailers of its segments' objects in more than `f` stores. A later catalog cannot vote for it, because every 32nd segment replaces the earlier records.

**Test.** `TestRecoveryUsesTheAnchorOfTheOnlyLaggingStore`.

**Cost.** One read per record and store, only in that case.

<a id="a4-recover-waits-for-anchors"></a>

### A4: one unresponsive store delayed recover by 125 s

Found by a model that tested the fix of N88.

**Cause.** The start waited for the anchors of every store.

**Fix.** Once `t+1+f` stores have returned anchors, it waits 5 s for each further one, and then warns. Fewer could miss a redaction. It waits on if no anchor is usable.

**Test.** `TestRecoveryDoesNotWaitForTheAnchorsOfAnUnresponsiveStore`.

**Cost.** Stale stores could hide a redaction, so [X4](#x4-recover-prefers-departed-stores) limits this to the last `t-f` stores.

<a id="ab-backups-of-different-times"></a>

### A read-only `audit` failed on backups of different times

Found by a model that tested the archive. The entries of the latest backup had no evidence, although `recover` restored it.

**Cause.** Too few backups had the shards, and none knew the segment that was sealed later.

**Fix.** A read-only replica locates such a bundle with the catalog of its anchor.

**Test.** `TestBackupReadsEvidenceThatWasSealedAfterIt`.

**Cost.** None.

<a id="ac5-backup-refusal-times-out"></a>

### AC5: a read-only backup's refusal of redacted evidence ended in a timeout

Found by a model that tested the archive. It was a remainder of OA8.

**Cause.** The backup lacks the entry of a later redaction, so the client could not verify the refusal, and retried.

**Fix.** The client reports the cited redaction once enough validators agree, as for any unproven claim. The error is no `ErrRedacted`, so `audit` still lists a failure.

**Test.** `TestRedactionBeyondTheLogIsReportedAsUnverified`.

**Cost.** None.

<a id="aj1-read-only-backup-ignores-epoch"></a>

### AJ1: read-only validators stayed in different epochs

Found by a model that tested the fix of OD4, which caused it. Those with the older backup denied entries of the newer one.

**Cause.** That fix ignored all deliveries, and each server whose key was rotated after the backup.

**Fix.** Only a departed validator's key is ignored.

**Test.** `TestReadOnlyNodeTakesNoEpochFromADepartedValidator`.

**Cost.** None.

<a id="aj2-normal-start-makes-backup-unreadable"></a>

### AJ2: a normal start beside a departed validator makes a backup unreadable

Found by a model that tested the fix of OD4. Open; another restore of the backup serves it.

**Cause.** The normal start stores the later epoch's proof, and `--read-only` then enters that epoch without its snapshot.

**Not tried.** A read-only node could start in the epoch of its snapshot, but it selects the epoch before it opens the store.

**Test.** `TestReadOnlyNodeIgnoresAStoredEpochWithoutItsState` is expected to fail.

**Cost.** None.

<a id="aj3-aj6-recovery-of-a-lineage"></a>

### AJ3, AJ6: `status` misjudged the recovery of a lineage

Found by a model that tested the fix of [OD3](outages.md#od3-recovered-lineage-stays-blocking). A commit under a waiver counted as the recovery of a lineage that still hung (AJ3, a regression). An epoch change reported a recovered one again (AJ6).

**Cause.** The fix counted every commit, in a tracker that each epoch replaced.

**Fix.** Only a commit in the domain of the last escalation counts, and not if it waives that lineage. The tracker outlasts the epoch.

**Tests.** Those of OD3, each with further steps.

**Cost.** The tracker is in memory, so after a restart a recovered lineage can be reported [again](#ak4-other-domain-counts-as-recovery).

<a id="ak1-replaced-host-makes-backup-unreadable"></a>

### AK1: a running replaced host makes a read-only backup unreadable

Found by a model that tested the fix of AJ1, which reopened this part of OD4. After the backup, a validator got a new host and key under its old name, and its old host kept running.
Reads of the backup failed with "validator is recovering", also after that host had stopped. Open; stop the host before the restore.

**Cause.** `hasDeparted` maps a key to a name, so a member's retired key counts as a member's. The read-only nodes store that host's epoch, and enter it without its snapshot.

**Not tried.** A retired key could count as departed, if that does not reopen AJ1, which gave wrong answers.

**Test.** `TestReadOnlyNodeTakesNoEpochFromAReplacedHost` is expected to fail.

**Cost.** None.

<a id="ak2-fast-clocks-hide-loss-from-recover"></a>

### AK2: fast clocks hid a loss from `recover`

Found by a model that tested the fix of [OE2](#oe2-recover-of-version-2-reports-expired-entries), which caused it. The last entry of a version 2 archive was ordered while all clocks were 4 years ahead.
`recover` then omitted a lost segment that was 30 s old, and exited with 0.

**Cause.** That fix inferred deletions from ledger time alone. Retention also requires the period to pass on the steady clock.

**Fix.** It is undone, because a false report of a loss is the lesser bug. `recover` omits only deletions that anchors record.

**Test.** `TestRecoveryOfVersion2ReportsALossAfterFastClocks`.

**Cost.** OE2 is open again.

<a id="ak4-other-domain-counts-as-recovery"></a>

### AK4: after a restart, a commit in another domain counted as a lineage's recovery

Found by a model that tested the fix of [AJ3](#aj3-aj6-recovery-of-a-lineage). `status` exited with 0 while a lineage still hung on one domain's cases. It is a regression of the fix of OD3.

**Cause.** A restarted validator does not know the domain of the last escalation, and accepted any.

**Fix.** It requires a commit in each domain.

**Test.** `TestLineageRecoversAfterACommitAndAMinuteWithoutItsEscalations`.

**Cost.** After a restart, a recovered lineage is reported until each domain has committed, or until up to 17 commits have lowered its score, as at d22e779.

<a id="c6x-read-only-key-directory"></a>

### C6x: the first start failed with a read-only key directory

Found by a model that tested the fixes of consensus and membership. All validators exited, although `watermark_directory` was writable.

**Cause.** The fix of N3 required the deletion of the marker beside the key.

**Failed.** Keeping a read-only marker, and counting it only with an empty data directory, [reopened a fork](recovery.md#y3-read-only-marker-fork) and was undone.

**Fix, for later validators.** After epoch 1, a validator ignores such a marker with a warning, and starts through its peers' witnesses.

**No fix exists for founders.** After the loss of their writable directories, founders have exactly the files of their first start. If that start succeeds without a writable marker, so does the fork.
The start and `preflight` refuse the marker, and say to move it to `watermark_directory`.

**Tests.** `TestLaterValidatorIgnoresAReadOnlyMarker`, and `TestFirstStartSucceedsWithAReadOnlyKeyDirectory` as an expected failure.

**Cost.** A founder needs a writable marker. A later validator with a read-only one waits for its peers' witnesses.

<a id="c10x-new-client-and-rotated-backup"></a>

### C10x: a client with only genesis could not read a backup from before a key rotation

Found by a model that tested the fixes of consensus and membership. The client refused the validators' TLS keys.

**Cause.** Since the fix of R12, a read-only validator presented its latest key, but served only the proofs up to its backup.

**Fix.** `GetEpochs` gives registered clients the later proofs too. Peers do not get them, because they would leave the epoch of the backup.

**Test.** `TestBackupIsReadableAfterAKeyRotation`.

**Cost.** None.

<a id="n16-n88-n99-recover-faulty-stores"></a>

### N16, N88, N99: `recover` failed on throttled, unresponsive and shared stores

Found by a model that tested the archive. One 503 counted as a loss, and replaced the full certificate of an earlier run with a receipt (N16). One hanging store blocked the command (N88). A shared bucket gave nothing (N99).

**Cause.** Each read asked the first `t+1` stores once, for their lowest shard, and waited for all of them.

**Fix.** A request that fails without proving a loss is repeated for 10 s. After a second a read also asks the other stores, and slow ones are asked last from then on.
Further shards of a store are read only in a third stage, because a liar that lists every shard would otherwise fill the search for correct rows. A valid full certificate is replaced by a receipt only after a redaction.

**Tests.** `TestRecoveryRetriesTransientErrors`, `TestRecoveryKeepsTheFullCertificateOfAnEarlierRun`, `TestRecoveryDoesNotWaitForAnUnresponsiveStore` and `TestRecoveryReadsEveryShardOfASharedStore`.

**Cost.** A store that is down delays the start by 10 s. One that already hangs on its anchor delays it by two request timeouts, and an entry that is really lost waits for every store.

<a id="n101-read-only-get-by-id"></a>

### N101: `get ID` failed for archived entries under `--read-only`

Found by a model that tested the archive. The command timed out with "validator's state may be outdated".

**Cause.** The client searches the archive only after `not_found`. That answer needs a read barrier, which needs a ballot, and a read-only replica signs none.

**Fix.** A read-only replica passes the barrier once it has finalized no block for the responsive window. One that follows a running cluster still does not, because its answer could be outdated.

**Test.** `TestReadOnlyClusterPassesTheReadBarrier`.

**Cost.** From a read-only validator, `not_found` describes its backup.

<a id="oa5-oa8-backup-ignores-later-anchor"></a>

### OA5, OA8: a read-only backup ignored later deletions and redactions

Found by a model that tested the operator's tools. `node --read-only` served evidence that was redacted after the backup. Once retention had deleted a segment of the backup, `log`, `search` and `audit` failed.

**Cause.** The replica knew only its ledger, although the anchors in the object stores record both.

**Fix.** It reads its sealed anchor before it serves, adopts the redactions, and omits the deleted segments. It also asks each peer for its anchor until that answers, and applies what more than `f` of them record, because its own may be lost, corrupt or stale.
If retention has deleted all its segments, it reports the anchor's first retained index, and reads of those segments fail as expired. If no entry remains, `audit` says so and passes, as `log` does.

**No fix exists** if neither its own anchor nor those of more than `f` peers record the redaction. The backup is then indistinguishable from one of a log without it, which must be served.
Nor can a client verify such a redaction, because its entry is not in the backup. `audit` lists the redacted entry as a failure: accepting the validators' word would let them hide evidence from it.

**Test.** `lateranchor_test.go` and `TestAuditOfNoEntryPassesOnlyIfAllHaveExpired`. `TestBackupWithTooFewAnchorsAppliesALaterRedaction` and `TestRedactionAfterABackupCountsAsARedactionInAnAudit` are expected to fail.

**Cost.** Without its own anchor, a read-only validator waits up to 2.5 s for its peers before it serves.

<a id="od2-idle-seal-invalidates-backup"></a>

### OD2: the manual omitted that an idle seal outdates a backup

Found by a model that tested the operator's tools. Copies with every entry refused to continue after the idle cluster had sealed a segment of empty blocks. d22e779 refuses too.

**Cause.** The watermark includes the last archived block. A row of backup.md that d22e779 did not have omitted that condition.

**Fix.** The manual states it. The refusal is what safety requires: the restored cluster would seal other blocks under the same segment number, and the object stores would hold shards of two segments with one name.
The promise covers only copies that were taken after the whole cluster stopped.

**Test.** None is new, because the code is unchanged.

**Cost.** None.

<a id="od4-departed-validator-makes-backup-unreadable"></a>

### OD4: a running departed validator made a read-only backup unreadable

Found by a model that tested the operator's tools. Every read failed with "validator is recovering", also after the departed validator had stopped.

**Cause.** A read-only node stored and entered each later epoch that it learned of, although nobody had that epoch's snapshot.

**Fix.** It ignores the epochs of a source whose TLS key is a departed validator's. So an older backup still follows a newer one.

**Test.** `TestReadOnlyNodeTakesNoEpochFromADepartedValidator`.

**Cost.** None.

<a id="od5-epoch-without-block-is-unreadable"></a>

### OD5: the history was unreadable if a new epoch never certified a block

Found by a model that tested the operator's tools. After a forced change whose committee had no quorum, `--read-only` answered only "validator is recovering".

**Cause.** A replica published a view only with a certificate of its own epoch.

**Fix.** Without one, a read-only replica uses the epoch's proof if that has the root of its entries.

**Test.** `TestReadOnlyClusterServesAnEpochWithoutABlock`.

**Cost.** None.

<a id="oe2-recover-of-version-2-reports-expired-entries"></a>

### OE2: `recover` reported expired entries of a version 2 archive as lost

Found by a model that tested the operator's tools. From four intact stores that only d22e779 had written, it failed on 10 expired entries and exited with 1. This remainder of N100 is open; `--from` skips those entries.

**Cause.** That release wrote its anchor before a seal, so none records what the last seal deleted.

**Failed attempt.** `recover` omitted a prefix of the catalog that was absent from more than `f` stores and expired by ledger time. That hid a real loss ([AK2](#ak2-fast-clocks-hide-loss-from-recover)), and was undone.
A check of the steady clock was not tried. Even with it, the archive has neither the time of the last seal nor the holds at that time.

**Tests.** `TestRecoveryOfVersion2SkipsTheSegmentsThatTheLastSealDeleted` and `TestRecoveryOfVersion2SkipsDeletedSegmentsBelowALegalHold` are expected to fail.

**Cost.** None.

<a id="r12-backup-unreadable-after-key-rotation"></a>

### R12: a backup from before a key rotation could not be read

Found by a model that tested the operator's tools. After the documented rotation, no validator started with `--read-only` on an earlier backup. With the old keys they started, but clients refused them.

**Cause.** A validator knew only the epochs in its data directory, and needed a key of the last one.

**Fix.** A read-only validator takes its own and its peers' latest keys from later proofs: a copy in its watermark directory, or the epoch store beside genesis.
That alone failed, because `ReadLog` refused the backup's checkpoint, which retired keys have signed. It now accepts one if more than `f` validators with current keys prove that their logs extend it.

**Tests.** `TestBackupIsReadableAfterAKeyRotation` and `TestRetiredCheckpointNeedsMoreThanFCurrentValidators`.

**Cost.** One more file in the watermark directory, and `f+1` further requests for each page under a retired checkpoint. A validator that has left since the backup still serves only its peers.

<a id="ra3-search-fails-on-read-only-version-2"></a>

### RA3: `search` fails on a backup that version 2 serves read-only (open)

**Found** by a model that tested the fix of [OD6](reads.md#od6-unupgraded-validators-prove-absence), which caused it.

**Symptom.** The new `search` and `governance status` time out if all validators run d22e779 with `--read-only`.

**Cause.** The client requires a validator of version 2 to pass its read barrier, which a read-only one never does.

**Not fixed.** A stale validator fails that barrier too, and accepting its answer would bring back OD6's wrong answers, which are worse than an error. The new binary serves the same backup.

**Test.** `TestReadOnlyValidatorOfVersion2AnswersASearch`, an expected failure.

**Cost.** None.

<a id="read-only-validator-passes-read-barrier"></a>

### A cut-off read-only validator passed the read barrier

A lead from a model that tested restores, reproduced in the simulator. A `--read-only` validator that was cut off from a running cluster passed the barrier, after which the API answers `not_found`.

**Cause.** It took the absence of new blocks as proof that the cluster serves a backup.

**Fix.** Recovery replies say whether the sender is read-only. The barrier needs `N - quorum + f + 1` such validators, so that no quorum can sign.

**Test.** `TestReadOnlyValidatorCutOffFromARunningClusterFailsTheReadBarrier`.

**Cost.** One field in a peer message. With fewer read-only validators, an absent entry is `unavailable`.
A reply counts for 1.7 s by default, so a stale answer is still possible if the others restart as signers and commit within that time.

<a id="x4-recover-prefers-departed-stores"></a>

### X4: recover ignored all current stores, and wrote redacted evidence

**Found** by a model that tested the fix of A4.

**Symptom.** With two fast stores of departed validators and four slow current ones, `recover` wrote a redacted item and only 3 of 7 entries.

**Cause.** The fix of A4 ignored any number of slow stores once `t+1+f` had answered. Those of departed validators are stale without a fault.

**Fix.** At most `t-f` stores are ignored, so `f+1` of any `t+1` current ones count. Waiting only for stores that have answered one request would fail with a longer delay.

**Test.** `TestRecoveryWaitsForSlowCurrentStoresBesideStaleOnes`.

**Cost.** More than `t-f` unresponsive stores delay the start by about 125 s again. `t` is that of the latest epoch in the anchors read so far, which can be too large if the committee has since shrunk.

<a id="z4-page-refuses-search-on-read-only-validators"></a>

### Z4: the page refused searches on read-only validators

Found by a model that tested the fix of U7, which caused it. The page answered "a search needs a quorum", while `declog search` succeeded.

**Cause.** The page sent no search unless a validator was ready, and a read-only validator never is.

**Fix.** It also sends the search if a validator reports `--read-only` as its `unready_cause`. Results are verified as before.

**Test.** `TestSearchSucceedsOnReadOnlyValidators`. **Cost.** With too few read-only validators, a search fails only at its timeout.

## Retention and the hot window

<a id="ac2-late-uploads-outlive-retention"></a>

### AC2: late uploads outlived retention

Found by a model that read the archive's code, and reproduced in a unit test.

**Cause.** Retention deletes a segment's objects once. A supplement, spooled rationale part or rebuilt object that was uploaded afterwards remained.

**Fix.** No upload starts for a segment that retention has dropped, and the deletion waits for those in progress. A first fix deleted the object after its upload, which a crash could prevent.

**Test.** `TestUploadThatEndsAfterRetentionLeavesNoObject` and `TestCrashAfterAnUploadThatRetentionOvertookLeavesNoObject`.

**Cost.** A deletion can wait for one upload.

<a id="fd1-unreadable-prefix-lets-validators-evict"></a>

### FD1: validators evicted the last readable copies of unreadable objects

Found by a model that tested the fix of AG3, which caused it. All object stores refused reads of all but their newest objects, and eviction went on.

**Cause.** Each probe counted only one more unreadable object as missing.

**Fix.** If the object after an unreadable first one fails too, all count as missing until a sweep has read them. So do the new objects that a probe skips after an error (AF1).

**Test.** `TestUnreadablePrefixOfTheObjectsCountsAfterOneProbe`.

**Cost.** Two unreadable objects at the start of the archive cause a sweep of all.

<a id="mc2-small-segment-bytes"></a>

### MC2: a small `segment_bytes` caused endless seals, or none

Found by a model that tested the fix of [the seal loop](#seals-keep-an-idle-log-busy). With 1,024 bytes, an idle log sealed 105 segments in 30 s. With 3 bytes it sealed none.

**Cause.** The blocks of one seal filled the next segment. Below 4 bytes, the limit of a stripe was 0, so the builder closed empty stripes without end.

**Fix.** With blocks of version 3, the size limit of a segment is at least 8 KiB. An empty stripe never exceeds its limit.

**Rejected.** Refusing such a genesis, because existing logs must still open.

**Test.** `TestSmallSegmentsAreSealedAtABoundedRate`.

**Cost.** A `segment_bytes` below 8 KiB gives larger segments than it names.

<a id="n12-restart-evicts-unarchived-history"></a>

### N12: a restart deleted the last copy of history

Found by a model that tested the archive. Three of four object stores had lost their objects, and eviction was suspended. A rolling restart then deleted the oldest partition on every disk.

**Cause.** The suspension was off after a start, and only a replica that had caught up set it. Snapshots that were saved while catching up evicted before that.

**Fix.** The archive suspends eviction when it starts, and whenever the replica falls behind. Only current reports from enough peers lift that. A validator's own objects also count as missing until it has probed its object store.

**Test.** `TestRestartedValidatorEvictsOnlyAfterItsPeersHaveReported` and `TestObjectsCountAsMissingUntilTheFirstProbe`.

**Cost.** Nothing is evicted for about 5 s after a start or an epoch change.

**The original script** expects the damage to last, but validators now [rebuild the objects from their disks](#n17-objects-not-rebuilt-from-disks). With one line that makes those writes fail, it passes, and fails on d22e779:

```diff
         for path in cluster.list_shard_objects(node_index):
+            os.makedirs(path + ".tmp/occupied")  # The write of a rebuilt object fails.
             os.remove(path)
```

<a id="n14-retention-leaves-incomplete-entries"></a>

### N14: retention left entries without their configuration or ballots

Found by a model that tested the archive. Once retention had deleted a segment, `audit` failed at the first entries. After two configuration changes, `log` and `search` failed too.

**Cause.** The ledger keeps a margin and one configuration's subtree before the unexpired entries. The entries in that extra part are expired and can depend on deleted segments, but `first_retained_index` included them.

**Fix.** After each deletion, a validator scans the expired entries at the start of the catalog, and reports the index after the last incomplete one. A binary search skips a deleted configuration. The scan never passes an unexpired entry. The ledger is unchanged, so an affected log is readable after the upgrade.

**Test.** `TestRetainedEntriesHaveTheirConfigurationAndBallots` and `TestSearchPageReportsAMatchThatRetentionHasDeleted`.

**Cost.** Each validator reads up to 4 million expired entries and their blocks per deletion. A reader that starts before the scan has passed the incomplete entries can still fail there, as can `audit` at an expired entry that more than 4 million others overtook while it was pending.

**Recurrence.** One run in three still failed. The scan checked only an entry's `first_height`, but a ballot's group can also name attempts in earlier blocks, and its proof needs their IDs. The scan now decodes the blocks of each entry. If a statement names a deleted block, it collects the entry's ballots as a read does. A fixed margin of blocks was rejected, because it could hide entries under a legal hold. The test is `TestRetainedEntriesHaveTheBlocksOfTheirBallotGroups`.

**Open.** The value is too low between a deletion and its scan. `TestFirstRetainedIndexIsFinalAtADeletion` is expected to fail.
No fix was attempted: a higher provisional value could hide held entries, and even a scan before the deletion would not help a reader that got the value just before it. Only expired entries are affected, and a second read succeeds.

<a id="n19-corrupt-tree-node-stops-sealing"></a>

### N19: a corrupt tree node stopped sealing

Found by a model that followed up earlier finds. One bit flipped in the node table of `t+1` validators. Sealing stopped, and nothing reported it.

**Cause.** The loss of a node became a gap at the entry that completes it. Below the low watermark that is no gap, although every later proof and stripe needs the frontier.

**Fix.** The loss of a frontier node becomes a gap at the first required entry, whose repair from peers or from the archive stores the frontier. The scrub reads the frontier. A build that keeps failing is logged and reported as `build_error`.

**Tests.** `TestCorruptTreeNodeBelowTheLowWatermarkIsRepaired` and `TestStatusReportsASegmentThatCannotBeBuilt`.

**Cost.** At most 64 small reads per second.

<a id="n71-growth-stops-small-hot-window"></a>

### N71: adding a validator stopped all with a small hot window

Found by a model that tested membership. A seventh validator raised `t` and with it the minimum of `hot_window_bytes`, and the other six exited.

**Cause.** Each epoch was checked like a first start.

**Fix.** The minimum is enforced only in the first epoch. Later the validator goes on, and logs the size that it should have. A full window gets an early seal, so the minimum is not needed for progress.
Refusing the change on the validators' reported sizes would give a liar a veto.

**Test.** `TestSmallHotWindowIsRefusedOnlyInTheFirstEpoch`.

**Cost.** A window below the minimum makes smaller segments, and can delay admission.

<a id="n74-hot-window-overflows"></a>

### N74: an outage of one object store overflowed its hot window

Found by models that tested storage and the archive. The data directory grew until the disk was full, and the validator then stayed down.

**Cause.** History that only the others had archived was deleted only after the idempotency window, although its keys stay in any case.

**Fix.** That rule compares heights, as the normal one does. That alone did not keep a window of 64 MiB within a disk of 96 MiB, because each partition also left up to 4 MiB preallocated. The step is now at most 1/512 of the window.

**Tests.** `TestOwnOutageKeepsTheWindowWithinTheIdempotencyWindow` and `TestPreallocationStaysWithinTheMarginOfASmallWindow`.

**Cost.** After such an outage the validator rebuilds those objects from peers. A disk that is full for another reason still needs free space before the store opens.

**Recurrence.** On a busy machine the same outage reached 218 MiB, with a limit of 216. One snapshot trims a partition and the next one deletes its files, so the log grows for up to two snapshot intervals above the threshold, which was the whole window. The healthy validators exceeded their threshold of 3/4 by as much. The threshold is now 7/8, and the run peaked at 203 MiB. The test is `TestOwnOutageLeavesRoomForTwoSnapshotIntervals`. A validator whose uploads lag thus rebuilds objects from peers sooner.

**Large snapshot intervals.** Intervals are not bounded in bytes, so deletion no longer waits for them. Above 15/16 of the window, counting trimmed files, the store saves its latest snapshot again, twice, which trims and deletes. Archived data that no snapshot covers requests a seal, and so a snapshot, at 7/8, and closes admission at the whole window. The tests are `TestLogSizeIsBoundedWithLargeSnapshotIntervals` and `TestArchivedDataThatNoSnapshotCoversFillsTheWindow`.
Until the next snapshot, both manifests then name the same parts, so a start with a damaged part needs a peer's snapshot. A full window closes only its own ingress, so a validator with a far smaller window than the others can still exceed it with data that is not sealed.
`TestSmallHotWindowIsKeptWhileLargerOnesAdmitProposals` is expected to fail.

<a id="n74b-full-window-trims-unsealed-entries"></a>

### N74b: an overfull window trimmed unsealed entries

A lead of a model that tested the fix of N74, which a unit test confirmed.

**Cause.** The rule for an overfull window compared only heights, but a segment can end within the entries of its last block.

**Fix.** A partition counts as sealed only if a later block is sealed, or its last index is known to be.

**Test.** `TestFullWindowKeepsTheUnsealedEntriesOfASealedBlock`.

**Cost.** Such a partition waits for one more seal, which a full window requests.

<a id="n75-claims-exceed-the-hot-window"></a>

### N75: claims entered a full hot window without limit

Found by a model that tested overload.

**Symptom.** With all object stores down, one client's claims took a data directory to 337 MiB, with a window of 128 MiB.

**Cause.** Only proposals checked the window.

**Fix.** A window is full at 7/8, and claims may use the last eighth. An ingress counts each client's claims since the window became full, assumes
that the client does the same at every validator, and refuses it once that exceeds what remains. Refusing all claims would have blocked every gate.
A restart forgets the counts, but not the end of the reserve.

**Test.** `TestClaimsOfOneClientLeaveRoomInAFullHotWindow` in `internal/lab/sim`.

**Cost.** While a window is full, a client's claims fail with `unavailable` after at most a sixteenth of the window.

<a id="n76-sealing-stops-after-shrink"></a>

### N76: sealing stopped after a shrink with `t` object stores down

Found by a model that followed up the leads of other tests. After a change from 13 to 10 validators with three object stores down, nothing was sealed.

**Cause.** The ledger required that the acknowledged shards survive `t` further losses. For the old epoch's last segment that took 8 acknowledgements, and a quorum is 7.

**Fix.** From block version 3, a quorum whose shards restore the segment suffices. Eviction of such a segment still needs `f` more holders than its code has data shards, and counts only reports that were sent after the upload. Refusing the change instead would have forbidden most shrinks.

**Test.** `TestSealingContinuesAfterAShrinkWithObjectStoresDown` and `TestSealingOfASegmentOfALargerCommittee`.

**Cost.** Until the failed stores return, those segments survive fewer than `t` further losses, as do all earlier segments of the larger committee.

<a id="oa4-log-starts-at-deleted-entry"></a>

### OA4: `log` failed at random after retention

Found by a model that tested the operator's tools. One validator had a larger hot window than the others.

**Cause.** `log` and `recount` started at index 0 if any validator served that entry.

**Fix.** They always ask the validators for `first_retained_index`.

**Test.** `TestLogStartsAtTheFirstRetainedIndexAlthoughEntryZeroIsServed`.

**Cost.** One status request per validator, and up to 1 s if one is silent.

<a id="oe1-audit-state-fails-after-retention"></a>

### OE1: `audit --state` failed once retention had deleted its last entry

Found by a model that tested the operator's tools. Once that entry had also left the hot windows, every run exited with 1: "the log is not shown to have the audited entry".

**Cause.** The check of R6 and the resumed read ignored retention.

**Fix.** A resumed sweep begins no earlier than the first retained index that more than `f` validators report, as a new one does. It counts the entries in between as `expired`, not as verified.
An earlier failure of a deleted entry keeps its cause and exit code 1, so retention hides no finding.

**Tests.** `TestSweepResumesAfterRetentionDeletedItsLastEntry` and `TestSweepComparesItsLastEntryIfThatIsTheFirstRetained`.

**Cost.** The field `expired`. A state whose last entry is deleted cannot detect another history.

<a id="p19-lost-bundle-stops-sealing"></a>

### P19: one lost bundle stopped the log

Known from the limits in the manual. With fewer than `t+1` shards of one bundle, sealing stopped at its entry, and admission once the hot windows were full.

**Cause.** The builder, and the rebuild of an object, waited for the validator's own shard forever.

**Fix.** After a failed repair, a validator asks all others whether they lack the shard in both tiers. Once so many say so that the rest are too few, it writes zeros, logs an error and reports `archive.lost_evidence`. Silence, overload and read errors do not count, so neither liars nor a partition can cause that. A validator that has its shard still archives it.

**Test.** `TestSealingPassesABundleOnlyOnceItsLossIsConfirmed`, `TestSealedSegmentWithALostBundleIsRebuilt` and `TestLostEvidenceNeedsMoreThanFReports`.

**Cost.** Two more fields in peer messages. Sealing still waits while unreachable validators, or those that have just departed, could have the missing shards.

<a id="restarts-leave-preallocated-space"></a>

### Each start left 4 MiB outside the hot window's count

Found by a model that read the storage code.

**Symptom.** In a test, 20 starts that wrote one record each reserved 80 MiB. A validator that reopens its store every second could fill its disk.

**Cause.** Each start begins a log segment and preallocated a full step in it. The window counts only written bytes.

**Fix.** The step starts at 64 KiB and doubles with the segment.

**Test.** `TestRepeatedStartsPreallocateLittle`.

**Cost.** About six more `fallocate` calls per segment of 32 MiB.

<a id="seals-keep-an-idle-log-busy"></a>

### Seals kept an idle log busy

Found by a model that ran `TestParameterSeeds` on new seeds. With `snapshot_interval_blocks` = 1, seed 820197 sealed 490 segments for 6 entries in 46 s, and a validator never reported a complete history.

**Cause.** A segment ended after eight snapshot intervals, here 8 blocks. Its acknowledgements caused as many blocks, so each seal filled the next segment.

**Fix.** With blocks of version 3, that limit is at least 64 blocks. The limit is part of the format: without the condition on the version, `TestGoldenSegment` failed.

**Limit.** A `segment_bytes` below the size of those blocks caused [the same loop](#mc2-small-segment-bytes).

**Test.** `TestSealsDoNotKeepAnIdleLogBusy`.

**Cost.** With an interval below 8, an idle log seals after about a minute instead of sooner.
