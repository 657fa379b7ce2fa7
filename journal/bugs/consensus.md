# Bugs in consensus and membership

These records were written up to release 0.3, and many describe code that has since been replaced. The [index](README.md) has the current state of each bug.

## Membership and governance

<a id="c5x-stopped-successor-blocks-changes"></a>

### C5x: a successor that stopped after its handover blocked every change

Found by a model that tested the fixes of consensus and membership. A parameter change and a key rotation needed `--force`.

**Cause.** The fix of N104 took an unreachable successor for an incomplete handover. A status describes only the present.

**Fix.** A client that sees all joined validators complete writes `EPOCH.handover` to its epoch store. After that they count like any other validator.

For other clients, a joined validator with a complete history reports that to its peers every 2 s, and their statuses list it. A client accepts more than `f` such records for a validator that does not answer.
The records are in memory. If all but `f` peers restart while the successor is down, only a client with that file can do without `--force`.

**Test.** `TestStoppedSuccessorBlocksNoChangeAfterItsHandover`.

**Cost.** One empty file for each epoch in which a validator joins, one peer message and one status field.

<a id="h6-moved-validator-misses-epoch"></a>

### H6: a moved validator never learned a missed epoch

Found by a model that checked histories under faults.

**Symptom.** In a cluster that had moved with `[peers]`, a validator that was down during a parameter change never rejoined.

**Cause.** Epoch proofs travelled only through the API addresses in the log, which `[peers]` does not override, and which genesis may omit.

**Fix.** Validators deliver the proofs on the peer port, under an ALPN protocol that names no epoch. They use the same addresses as for consensus. A node outside the committee listens there too.

**Test.** `TestMovedValidatorRejoinsAfterMissingAnEpoch`.

**Cost.** The peer port reads up to 16 deliveries of 1.3 MiB at a time from any key, each for at most 3 s.

<a id="hc3-epoch-change-ends-waiting-validator"></a>

### HC3: an epoch change ended a validator that awaited a writable watermark directory

Found by a model that checked client histories. The validator retried every second, as documented, and exited at the next parameter change.

**Cause.** An error before the first session counts as a mistake in the configuration, and each epoch began with a first session.

**Fix.** Only the first session of the process does.

**Test.** `TestValidatorAwaitsAWritableWatermarkDirectoryAcrossEpochs`.

**Cost.** A validator logs and retries a session's error at an epoch change, where it exited before.

<a id="hc4-epoch-change-during-credential-outage"></a>

### HC4: an epoch change stopped the log while `credential_process` failed

Found by a model that checked client histories. All validators exited, or never started their replicas if the program hung. d22e779 has it too.

**Cause.** Each session loaded the credentials again before it started. A request that waited for the program also ignored the end of its session.

**Fix.** The process keeps its S3 client. A closing session abandons S3 calls after 1 s, as it does those on a directory.

**Test.** `TestEpochChangesWhileTheCredentialProcessIsFaulty`.

**Limit.** A new process still needs the program to succeed, so that wrong credentials are an error at the start.

**Cost.** One goroutine per S3 call. An epoch change no longer reads a static key again.

<a id="le1-removal-of-stale-validator-stops-log"></a>

### LE1: removing a stopped validator during a clock error stopped the log

Found by a model that tested the fix of HB6, which caused it.

**Symptom.** One of five validators was dead, and one clock was 5 s behind. After the removal of the dead one, every validator exited at each start.

**Cause.** The set of validators with stale outage reports survived the epoch change, with an index beyond the new committee.

**Fix.** `adaptToEpoch` clears it with the other state that is indexed by validator.

**Test.** `TestNextEpochInheritsNoUnusableValidator`.

**Cost.** None.

<a id="n70-epoch-change-waits-for-object-stores"></a>

### N70: an epoch change stopped the log while the object stores were down

Found by a model that tested the archive. With three of four object stores down, a parameter change left every validator unavailable, although none had restarted.

**Cause.** Each epoch starts a new replica, which read the watermark in the object store again before it signed. No peer had recovered, so none could vouch.

**Fix.** A process carries the watermark from one replica to the next. The new one still reads the object store's copy before it writes it, but does not wait for that.

**Test.** `TestEpochChangeDoesNotWaitForTheObjectStores`.

**Cost.** None. A restart of all validators still waits for the object stores.

<a id="n72-epoch-poll-delays-commits"></a>

### N72: validators that missed an epoch delayed commits after a heal

Found by a model that tested membership changes.

**Symptom.** When the quorum needed validators that had been cut off during an epoch change, the first commit came up to 21 s after the heal.

**Cause.** A lagging validator asked one address every 6.25 s, and each paused or equally lagging peer cost a whole interval.

**Fix.** Validators that have the later epoch deliver it to one disconnected peer every 500 ms, without backoff and without waiting for an unresponsive one.
The poll keeps its backoff, which protects a connected cluster that lacks CPU time.

**Test.** `TestUnresponsivePeersDoNotDelayEpochDelivery`. `TestLastFounderRejoinsAfterLosingItsHost` covers the delivery itself.

**Cost.** As for [N77](recovery.md#n77-founder-cannot-rejoin).

<a id="n103-removed-operator-displaces-signature"></a>

### N103: a removed operator's signature displaced a valid one

Found by a model that followed up the leads of other tests.

**Symptom.** A resolution with enough valid signatures was refused, because one more signer had since been removed.

**Cause.** The ledger keeps the first `m` signatures by name, and verifies only those.

**Fix.** The ingress drops invalid and repeated signatures if enough others remain. The ledger is unchanged, so a liar still costs it at most `m` verifications.

**Test.** `TestSignatureOfARemovedOperatorDisplacesNoValidOne`.

**Cost.** None.

<a id="n106-byzantine-count"></a>

### N106: `--byzantine` could not change `f` of a calibrated log

**Found** by a model that tested membership and governance.

**How it showed.** The command failed with an infeasible threshold, although its votes supported one.

**Cause.** Before it calibrated, it derived the old profiles under the new `f`.

**Fix.** That preview drops the profiles if `f` changes. The ledger's rule is unchanged, so the change must bring a profile for every calibrated domain.

**Test.** `replacement_votes.txtar`.

**Cost.** None.

<a id="n107-four-validators-cannot-replace"></a>

### N107: four validators with `f` = 1 cannot replace one

**Found** by a model that tested membership and governance.

**How it showed.** The change was refused, although the manual allowed 1 of 4.

**Cause.** The epoch's last entries may be on only a quorum of 3. Without the departing validator and a liar, one honest holder remains, and a bundle needs `t+1` = 2 shards. So the refusal is what safety requires, and the manual omitted `f`.

**Fix.** The manual names `f`, and says to grow first. The code is unchanged, and the reproduction still fails.

**Test.** `TestInvalidMembershipIsRefused` covers the limit.

**Cost.** None.

**Open.** `TestFourValidatorsThatTolerateALiarReplaceOne` shows what remains, as an expected failure.

<a id="n108-parameter-limits-before-upgrade"></a>

### N108: parameter limits were skipped until the upgrade was signed

Found by a model that tested membership changes.

**Symptom.** On a log of version 1, `governance apply` set a leader timeout of an hour and 1,000 attempts per change.

**Cause.** Stored configurations of version 1 are exempt from the limits of version 2, and new ones used the same check.

**Fix.** Drafts and the ingress apply the limits to any change of the parameters. Stored configurations and actions stay valid.

**Test.** `TestParameterLimitsApplyToDraftsBeforeTheUpgrade`.

**Cost.** Before the upgrade, a change of one parameter must also bring the others within their limits.

**The original script** starts directories that f8f4870 prepared but never ran. They equal those of [reinstalled founders](recovery.md#n3-reinstalled-founders-fork), so they wait for a first-start marker. If f8f4870 runs the log first, the script passes, and fails on d22e779:

```diff
     cluster.create_deployment(4, binary=DECLOG_V1)
+    cluster.start_nodes(*cluster.members)
+    cluster.submit_proposal()
+    cluster.stop_nodes(*cluster.members)
     cluster.binary = DECLOG
```

<a id="n109-resolution-draft-size"></a>

### N109: a draft of 5,000 resolutions outgrew the file limit

**Found** by a model that tested membership and governance.

**How it showed.** After 30 epochs the draft had 584 MiB, and `show` refused it.

**Cause.** Each receipt repeated all epoch proofs.

**Fix.** The group holds the epoch proofs and each configuration's approvals once. Dropping the epoch proofs altogether failed the reproduction, because the draft's base configuration lacks them. Earlier drafts still open.

**Test.** `TestDraftStoresSharedProofsOnce`.

**Cost.** Signers need this release for a new draft of a group.

<a id="n110-action-field-limit"></a>

### N110: an action of 85 KB was refused

**Found** by a model that stressed the API.

**How it showed.** 1,700 client registrations failed at `submit`, after the operators had signed.

**Cause.** The decoder's limit of 8,192 fields was sized for manifests.

**Fix.** `SubmitAction` allows as many fields as fit in its size limit.

**Test.** `TestActionWithManyFieldsIsDecoded`.

**Cost.** A client with the operator role can make a validator decode 131,072 fields.

<a id="n111-bundle-within-raised-limit"></a>

### N111: clients refused a bundle within a raised limit

Found by a model that tested the clients. A machine with only genesis refused 17 MiB on every try after `max_bundle_bytes` was raised to 32 MiB, because it asked no validator before the check.
`Submit`, `SubmitDetached` and `declog submit` now learn the epoch in force before they refuse a size.

**Test.** `TestNewClientSubmitsABundleWithinARaisedLimit`. **Cost.** That refusal needs the cluster.

<a id="r1-suspend-reports-earlier-entry"></a>

### R1: `governance suspend` reported an earlier entry

Found by a model that tested the operator's tools. With two validators partitioned, the command exited with 0 and the domain kept committing.
Both gave a stale configuration, so the draft equalled an earlier suspension, whose entry was the answer.

**Fix.** `GetGovernance` sets `require_current`, with which validators answer only behind the read barrier. [N31](verifiers.md#n31-one-validator-counts-twice) has the cost.

**Test.** `TestStaleValidatorGivesNoFinalRefusal`.

<a id="r2-key-rotation-stops-moved-cluster"></a>

### R2: a key rotation stopped a moved cluster

Found by a model that tested the operator's tools.

**Symptom.** A cluster had moved to other addresses with `[peers]`. After one key rotation it never committed again.

**Cause.** Any membership change made every validator ignore `[peers]`, and dial the outdated addresses in the log. Correcting those needs a quorum.

**Fix.** After a membership change, a validator tries the override and the address in the log in turn. Keys are pinned, so a wrong address does no harm. `[peers]` may now name validators of any epoch, so a cluster can also move after a change. A stopped cluster continues after the upgrade.

**Rejected.** Letting the override always win. Clusters may have kept obsolete entries, which the manual called harmless.

**Test.** `TestMovedClusterContinuesAfterAKeyRotation`.

**Cost.** With two addresses, a reconnection takes up to 250 ms longer. A node reports an unknown name in `[peers]` after 10 s; `preflight` still does so at once.

<a id="r5-place-hold-releases-hold"></a>

### R5: `--place-hold` released an earlier hold of the same name

**Found** by a model that tested the operator's tools.

**How it showed.** A second hold with the same name and a later index replaced the first, and retention deleted held entries. The signers read only that a hold was placed.

**Cause.** A hold is set by its name.

**Fix.** Drafts and the ingress refuse to narrow a hold without its release. The ledger is unchanged, so stored actions replay.

**Test.** `TestHoldIsNarrowedOnlyWithItsRelease`.

**Cost.** Narrowing a hold takes a new name and the release of the old one.

## Leader timeouts and complaints

<a id="c3x-configured-leader-timeout-ignored"></a>

### C3x: the configured leader timeout was ignored on slow links

Found by a model that tested the fix of P24. With `leader_timeout_ms` at 4 s and links of 3,000 B/s, terms changed continually and submissions timed out.

**Cause.** Timers were capped at 900 ms unless changes of the term were slow. Those carry no payload, so they stay fast when blocks are slow.

**Fix.** The cap is removed. New timeouts that break the 10 s are [refused instead](#p24-long-leader-timeout).

**Test.** `TestSlowRoundsWithinTheConfiguredTimeoutKeepTheLeader`.

**Cost.** A stored long timeout again lets faulty leaders exceed 10 s, until operators lower it.

<a id="ha3-extended-timeout-after-heal"></a>

### HA3: an extended leader timeout delayed commits after a heal

Found by a model that checked recorded histories under faults. After 30 s of slow links, five silent leaders of 64 stopped commits for 12.4 s after the heal.

**Cause.** The fix of [P18](#p18-slow-rounds-start-no-term) ended an extension only with a new term or three fast rounds, and a faulty leader provides neither.

**Fix.** During an extension, a replica measures the round trip to each peer, which adds the duration of its last sync. Once five times the slowest of the fastest quorum is at most half of the extension, or at most the configured timeout, that replaces the extension.
A quorum needs no liar, so liars cannot prolong it. The same script now commits after 5.2 s.

**Rejected.** A sync for each probe. On the slow disks that need the extension, it would delay the votes.

**Test.** `TestHealEndsTheExtensionWithinAFaultyLeadersTerm`.

**Cost.** Two small peer messages for each pair of validators every 350 ms, only during an extension. A disk that becomes fast again is noticed at its next sync.
Links with a short round trip but very little bandwidth may lose the extension, and then need a longer `leader_timeout_ms`, as in d22e779. That was not measured.

<a id="mb2-stalled-disk-cancels-extended-timeout"></a>

### MB2: a validator that could not vote canceled the extended timeout

Found by a model that tested the fix of [HA3](#ha3-extended-timeout-after-heal). One of four validators had a frozen disk, and another a delay of 1 s. No term started.

**Cause.** The frozen validator answered latency probes with its last finished sync, and so completed a fast quorum that did not exist.

**Fix.** The answer includes the age of an outstanding sync. A validator that has not completed its recovery, as a read-only one, does not answer.

**Test.** `TestValidatorThatDoesNotVoteDoesNotEndTheExtension`.

**Cost.** A validator with a slow sync, or in recovery, counts as slow, so an extension can last longer.

**Open.** Liars that take part in the changes of the term, but withhold their votes, prevent the extension if every honest quorum is slow. The test's last case is an expected failure.
To the fast validators that looks like faulty leaders with some slow followers, for which an extension would break the 10 s. `leader_timeout_ms` must cover the rounds of an honest quorum.

<a id="mb4-censoring-leaders-exceed-ten-seconds"></a>

### MB4: censoring leaders stopped commits for 12 to 17 s after a heal

Found by a model that tested consensus. After a partition, `f` leaders in a row omitted one lineage's ballots.

**Cause.** Such a leader certifies blocks, so only the leader monitor replaces it. That granted twice the backoff, up to `3L` for each liar, while the 10 s assume `1.5L`.

**Fix.** Until a term has committed a proposal, the monitor grants only the backoff that fits the term's start timeout: `L/4`, or up to `L` in every seventh term.
In the simulator, five liars now take 7.7 s instead of 12.5 s, and 8.9 s instead of 17 s with the largest timeout.

**Rejected.** The same limit for the whole term. An overloaded honest leader needs the backoff, and it commits.

**Test.** `TestCommitsResumeDespiteCensoringLeadersAndTheLargestBackoff`.

**Cost.** A very slow honest leader can be replaced before its first commit, up to six times in a row. The allowances for a validator's own slow disk and CPU still add to each liar's time.

<a id="p18-slow-rounds-start-no-term"></a>

### P18: no term started if three rounds took more than 2.1 s

Known from the journal; a model reproduced it in both simulators.

**Symptom.** With syncs of 800 ms, or one-way delays of up to 900 ms, terms changed without end. The timeout could be raised only through the log.

**Cause.** Every timer had a fixed cap, so that five faulty leaders cost under 10 s.

**Fix.** After seven failed terms, the leader timeout becomes five times the fastest of the last six changes of the term, up to 6 s. A change needs no leader, so liars cannot slow it down. One fast change or three fast rounds end the extension.

**Rejected.** Doubling the long timeout after each failed cycle. The other timers would still end the term, and a liar could inherit the doubled timeout after a heal.

**Tests.** `TestTermStartsIfThreeRoundsExceedTheLongTimeout`, `TestTimeoutShrinksWhenRoundsAreFastAgain` and `TestSlowNetworkStillCommits`.

**Cost.** If a period of slow disks ends during a liar's term, that one term can last up to 18 s. A [heal of the network](#ha3-extended-timeout-after-heal) is noticed within the term. Validators still admit nothing while a round takes more than four configured leader timeouts.

<a id="p21-restarted-validators-complain"></a>

### P21: a liar could end a term with the complaints of restarted validators

Found by a random seed of the simulator.

**Symptom.** Before round 3 of a term, one liar's complaint completed `t+1` with those of validators that had just restarted.

**Cause.** A follower whose recovery skipped round 1 complained at once, although the others could be a quorum without it.

**Fix.** Such a follower waits for its ordinary timers. It still complains at once if a whole quorum started together, which `t` validators cannot cause.

**First attempt.** Without that exception, the start of every simulated cluster changed, and two tests that sit on their limits failed.

- `TestInvalidVotesDoNotCorruptCertificates` fell from 49 to 48 blocks a second. The leader was waiting for the votes of peers that it ignored after invalid input. It no longer does, and all of 16 seeds gave 50.
- `TestFloodOnFullLinksCausesNoPullStorm` fell just below its 90 decisions a second. The exception restores its earlier run, but it stays fragile: six seeds gave 89 to 94 before any of these fixes.

**Test.** `TestFollowerThatSkipsTheFirstRoundDoesNotComplain`.

**Cost.** If more than `t` followers skip round 1 in a running cluster, the term ends one timeout later.

<a id="p24-long-leader-timeout"></a>

### P24: a permitted leader timeout broke the 10 s, and a change closes admission

Known from the manual's limits; a model reproduced both parts in the simulators.

**Symptom.** With `leader_timeout_ms` at 4 s, five stalling leaders stopped ordering for more than 10 s.

**Cause.** All timers scaled with the parameter, however fast the cluster was.

**Fix.** `declog genesis`, drafts and the ingress refuse a new timeout with which `f` faulty leaders exceed 10 s: above 2,494 ms for `f` = 1, down to 987 ms from `f` = 5. They also refuse a higher `f` with such a timeout.
Near that limit, every seventh term gets between 1.5 and 3 timeouts instead of 3. Without that the limit was 1,842 ms, which refused a timeout of 2 s with `f` = 1.

**Failed.** Capping the timers at 900 ms [stopped clusters on slow links](#c3x-configured-leader-timeout-ignored).

**Tests.** `TestNewLeaderTimeoutIsLimitedByByzantineCount` and `TestLargestLeaderTimeoutResumesWithinTenSeconds`.

**Cost.** Commands that set a longer timeout now fail. A stored one stays in force and still exceeds the 10 s: `TestStoredLongLeaderTimeoutResumesWithinTenSeconds` is an expected failure.
A long timeout still requires a long `responsive_window_ms`, for which a decision can wait for a stopped validator.

**Open.** A membership or parameter change closes admission until the pending proposals are decided, for up to `decision_deadline_ms`. Ending that wait early would escalate valid proposals, and carrying them into the next epoch needs new shards, panels and votes. Neither was attempted.
Reopening admission while only earlier proposals are overdue (07733d3c) shortened the pause for one slow proposal from 46 s to 6 s, but [escalated valid proposals](outages.md#le3-reopened-admission-escalates-valid-proposals), and was undone.
Reopening it for any overdue proposal made a change take 164 s instead of 47 s.
`TestSlowProposalDoesNotCloseAdmissionDuringAChange` shows it, as an expected failure.
The pause is within the documented promise: [membership.md](../../docs/operations/membership.md) states that admission pauses for at most `decision_deadline_ms`. The 10 s concern a heal of the network, and pending proposals still commit during the pause.

<a id="replaced-leader-keeps-overdue-ballots"></a>

### A replaced leader kept overdue ballots

Found by a model that ran `TestStateDoesNotGrowWithHistory` on other seeds. On some, 1 to 8 KB remained after a partition.

**Cause.** Only building a block removed an overdue ballot from the pool. A leader that was replaced first kept up to two per author until it led again. Its pool thus always had content, so on an idle chain it sent 16 progress reports a second instead of 0.8.

**Fix.** A replica drops them when it enters a term that it does not lead. Their holders offer them to each new leader.

**Test.** `TestReplacedLeaderDropsOverdueBallots`.

**Cost.** None.

<a id="y6-upgrade-skips-leader-timeout-limit"></a>

### Y6: `--upgrade` skipped the limit on `leader_timeout_ms`

Found by a model that tested the fix of P24. An upgrade with `f` = 1 accepted 4,000 ms.

**Cause.** The check exempted every raise in an upgrade, because a stored `block_interval_ms` can require one.

**Fix.** It exempts only the value that the stored parameters require.

**Test.** `TestUpgradeRaisesTheLeaderTimeoutOnlyAsFarAsRequired`.

**Cost.** None. Stored actions are not checked.

## Restarts and damaged disks

<a id="h7-transfer-timeout-on-slow-link"></a>

### H7: a validator never rejoined over a slow link

Found by a model that checked recorded histories. At 16 Mbit/s, a validator with an empty disk received 230 MB in 90 s for a snapshot of 4 MB, and stayed at height 0.

**Cause.** Transfers of snapshots, entries and blocks had a fixed timeout of 1.5 s, and dropped any later response.

**Fix.** The timeout is twice the time that late responses of more than `f` peers took, up to 2 minutes. Fast responses lower it again. Doubling it after each timeout would let a partition or liars raise it.

**Tests.** `TestEmptyDiskRecoversThroughSlowTransfers` and `TestTransferTimeoutRisesOnlyWithLateResponsesOfMoreThanFPeers`.

**Cost.** The first `f+1` late responses are still dropped. On a slow link, a silent peer delays the transfer by the longer timeout.

<a id="ha4-survivor-lacks-snapshot-certificate"></a>

### HA4, MB5: restored validators never caught up from one survivor

Found by a model that checked recorded histories under faults. An idle cluster was killed just after a snapshot, and three of four validators were restored from an earlier epoch. Nothing committed again.

**Cause.** A broadcast certificate finalized the snapshot's block, but was stored only with the next vote. After its restart the survivor served a snapshot that no certificate named, which needs more than `t` holders.

**Fix.** A replica appends its certificates when it takes a snapshot. The sync that precedes the snapshot's save covers them.

No certificate names a snapshot from rounds 1 and 2 of a term until round 3 is certified, nor an epoch's last one before the epoch proof. The replica stores and serves such a snapshot together with its predecessor, which the highest certificate names. Peers install that one and execute the later blocks.

**Rejected.** Delaying the save until a certificate names the snapshot fails at an epoch's end, where the votes for that certificate wait for the save.

**Test.** `TestBackupsCatchUpFromOneSurvivorThatCrashedAfterASnapshot`, with all three cases. A model that tested the first fix showed the case of rounds 1 and 2 on real processes (MB5): 4 of 10 runs stalled before the second fix, and 0 of 8 after it.

**Cost.** One more record for each snapshot. In those two cases the predecessor's parts stay on disk, and after a restart in memory, until the next snapshot. Earlier releases cannot read that stored form.

<a id="n5-restart-drops-committed-blocks"></a>

### N5: a restart dropped committed blocks

Found by a model that tested storage.

**Symptom.** With more than 256 MiB of blocks since the last snapshot, a restart of all validators left each at the snapshot's height for good.

**Cause.** The scan of the log held the blocks in memory, and dropped the oldest beyond 256 MiB because peers would have them. Every peer did the same. The limit counted bytes, so the default snapshot interval was exposed too.

**Fix.** The scan keeps only each block's location, without a limit. The replica reads and executes the blocks 32 at a time.

**Rejected.** A snapshot after a number of block bytes would change what the ledger computes, and would not help a cluster that is already stopped.

**Test.** `TestRecoveryKeepsEveryBlockOfALongTail`, whose 66 blocks fit in the default interval.

**Cost.** A start reads the blocks after the snapshot twice. If both snapshots are lost, it holds about 150 bytes for each block of the hot window, and executes them all if none was evicted. No format changes.

<a id="n6-repaired-block-drops-later-blocks"></a>

### N6: a repaired block made the next start drop every later block

Found by a model that tested storage.

**Symptom.** Each validator in turn repaired one corrupt block from its peers. After a restart of all, none became ready, and later entries were unreadable.

**Cause.** The repair appends a block after the old copies of its descendants. A start replayed the blocks in the order of the log, and consensus discards one that precedes its parent.

**Fix.** The store sorts the recovered blocks by height.

**Test.** `TestRepairedBlockIsRecoveredBeforeItsDescendants`.

**Cost.** One sort per start. No format changes, so a stopped cluster continues after the upgrade.

<a id="n7-restart-at-epoch-end-stops-log"></a>

### N7: a restart at the end of an epoch stopped the log

Found by a model that checked recorded histories under faults.

**Symptom.** An epoch's last block was finalized but its proof was not signed, the up-to-date validators restarted, and the quorum needed a validator that had to download a snapshot. Terms changed without end.

**Cause.** A lagging validator asks for the snapshot that the highest certificate names. A restarted validator has only its latest snapshot, which can be later than that. This also happens without an epoch's end, whenever blocks are finalized but no round 3 is certified.

**Fix.** A peer that lacks the requested snapshot names its later one. The lagging validator downloads it once more than `t` peers name the same height and digest. One of them is honest, and keeps snapshots only of finalized blocks. A quorum stored that block, so more than `t` honest holders remain within the fault bound, and liars have no veto.

**Rejected.** Serving the previous stored snapshot. A validator saves only its latest one, so the certified snapshot may never have reached the disk, or may be several behind.

**Tests.** `TestRestartBeforeTheEpochProofKeepsASnapshotAvailable` and `TestRestartAfterUncertifiedSnapshotsKeepsASnapshotAvailable` in the simulator, and `TestSnapshotIsConfirmedOnlyByMoreThanTPeers`.

**Cost.** One new field in a peer message. Stored data is unchanged, so a stopped cluster continues after the upgrade.

<a id="n83-stalled-disk"></a>

### N83: a stalled disk buffered writes without limit

Found by a model that tested storage. With a frozen file system, a follower exceeded its memory budget and reported ready.

**Cause.** It went on appending shards, blocks and entries behind the outstanding sync.

**Fix.** A validator is not ready while a sync has taken more than 5 s. If more than 32 MiB plus `max_bundle_bytes` then wait, the replica stops as after a failed write, and reopens its store when the disk answers. Nothing in the buffer was acknowledged.

**Test.** `TestStalledDiskIsReportedAndItsBufferIsBounded`.

**Cost.** A long stall under load is followed by a restart and a catch-up.
