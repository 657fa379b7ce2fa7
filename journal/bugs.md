# All bugs since release 0.2

## The open bugs of release 0.3

Release 0.3 listed 104 open bugs. This is their state in release 0.4. A bug with several parts has the state of its worst part.

| State | Bugs | Meaning |
|---|---|---|
| Open | 9 | Still a [known issue](../docs/known-issues.md) |
| Partly fixed | 11 | The remainder is a known issue |
| Limit | 18 | No protocol could tell the bad run from a good one. [Promises](../docs/reference/promises.md#limits-that-no-protocol-avoids) has the argument |
| Refusal | 24 | It ends with an error that names the cause |
| Promise changed | 1 | The promise that it broke is replaced by a weaker one |
| Fixed | 41 | It cannot happen |

| ID | State | Result | Test |
|---|---|---|---|
| HA2 | Open | A long clock error still makes every proposal depend on the archive, now for one lookup in the index ([decision](decisions/retry-bound.md)) | Expected failure |
| HA6, N74, P20 | Open | Archive reads and unequal hot windows were not worked on | Expected failure |
| P23 | Open | Not reproduced | None |
| MB2 | Open | Extending the leader timeout here would break the 10 s in a run that looks the same at first. Nothing shows that the runs stay alike forever | Expected failure |
| N107 | Open | The change is refused with a clear cause, as before. That is no limit, because another coding could avoid it | `TestFourValidatorsThatTolerateALiarCannotReplaceOne` |
| P1 | Partly fixed | A rationale is durable 2 s after its vote, and can be lost before. A liar's rationales have a budget ([decision](decisions/rationale-bundles.md)) | `TestUnsealedRationaleSurvivesTheLossOfItsAuthor`, `TestLiarStoresNoMoreThanItsBudgetOfRationales` |
| N14 | Partly fixed | `audit` counts such entries as expired. Another read that overlaps a deletion fails, and can be repeated | `TestSweepSkipsOnlyTheEntriesThatValidatorsReportAsExpired` |
| CJ5, CM3, R10 | Partly fixed | A call outlives its connection and its validator, if the agent resumes calls ([decision](decisions/provider-failures.md)) | `TestCallLeavesAStalledConnectionWithoutASecondDraw`, `TestCallSurvivesALostConnectionAndARestartOfTheValidator` |
| P14 | Partly fixed | The client's retries share one budget. The cost of handshakes and refusals at validators remains ([decision](decisions/client-retries.md)) | `TestRefusedCallsAtMostDoubleTheRequestsAndResumeAfterTheOverload` |
| LG5 | Limit | Such a case escalates after two call timeouts, because one may be a lost request ([decision](decisions/provider-failures.md)) | `TestCaseOnWhichAReturningLineageHangsEscalatesAtItsDeadline` |
| P11 | Limit | A quoted value under a password's key is now refused. An unquoted sentence, or one that reads like a message, passes ([decision](decisions/linear-secret-scan.md)) | `TestQuotedPasswordWithSpacesIsFound`, `TestWordsAreAPasswordOnlyInASecret` |
| P2 | Limit | Rolled-back machines continue the log. A client with a pin refuses that history ([decision](decisions/safety-file.md)) | `TestOnlyObjectStoresRevealTheRestoreOfAllMachines`, `TestPinRefusesTheSecondHistoryAfterARollbackOfAllFiles` |
| N3 | Limit | An ended epoch continues only with more than its `f` false witnesses ([decision](decisions/safety-file.md)) | `TestEndedEpochContinuesOnlyWithMoreThanFFalseWitnesses` |
| C1x | Limit | A validator that has lost its safety file waits while `t` others are silent ([decision](decisions/safety-file.md)) | `TestValidatorWithoutSafetyFileWaitsOnlyWhileTOthersAreStopped` |
| MJ2 | Limit | Before its first vote, such a validator waits for a failed witness ([decision](decisions/safety-file.md)) | `TestTimeoutBeforeTheFirstVoteWaitsForALostWitness` |
| P13 | Limit | An offline gate cannot know of a later epoch | `TestRetiredKeysPassAnOfflineGateOnlyUntilItLearnsTheLaterEpoch` |
| CA9 | Limit | The search times out, and never counts as complete | `TestSearchWithOnlyFHonestValidatorsEndsWithATimeoutAndNotAsComplete` |
| P6 | Limit | A withheld vote looks like a slow one | `TestWithheldVotesDelayTheEntryOfACanaryByHalfTheJudgeTimeout` |
| P22 | Limit | A hanging model looks like a slow one ([decision](decisions/signed-waivers.md)) | `TestLineageWithAHangingModelThrottlesTheClusterUntilOperatorsWaiveIt` |
| W1 | Limit | The absent validators could still commit the proposal | `TestProposalThatOnlyAbsentValidatorsCanCommitWaitsUntilItsDeadline` |
| P9 | Limit | Operators can now resolve and label such entries. The offline gate still accepts them at their dates ([decision](decisions/old-dates-and-backups.md)) | `TestOfflineGateAcceptsACommitFromDuringAJumpOnlyAtItsDate` |
| OA8 | Limit | A backup cannot tell a later redaction from an invented one ([decision](decisions/old-dates-and-backups.md)) | `TestBackupWithoutItsAnchorAppliesOnlyRedactionsThatMoreThanFPeersRecord` |
| OE2 | Limit | The stores look the same as after a loss ([decision](decisions/old-dates-and-backups.md)) | `TestRecoveryOfVersion2ReportsOnlyTheSegmentsThatTheLastSealDeleted` |
| CA4 | Limit | The JSON does not show the tags. The saved plan commits ([decision](decisions/terraform-unknown-values.md)) | `TestEmptyDefaultTagsFromAVariableCommitOnlyWithTheSavedPlan` |
| Z3 | Limit | The refused word has the bytes of a weak password ([decision](decisions/linear-secret-scan.md)) | `TestWordUnderAnUncommonKeyOfAKubernetesSecretIsRefused` |
| P10 | Limit | JSON that can omit code is refused, and unproved policies and roles escalate. Only `declog apply` sees other changes outside the state ([decision](decisions/terraform-apply.md)) | `TestJSONThatCanOmitCodeRequiresTheSavedPlan`, `TestApplyScripts` |
| FE3, FE4, ME4, MF3, MJ3, MK3 | Refusal | Nothing is inferred from a watermark of release 0.2. Operators run `format --from-data` ([decision](decisions/safety-file.md)) | `TestOnlyDataThatCoversItsOwnWatermarkIsConverted`, `TestValidatorsConvertInASharedDirectory` |
| C6x | Refusal | The validator no longer exits. `status` and `preflight` name `declog format` ([decision](decisions/safety-file.md)) | `TestUndeletableBlankFileIsIgnored` |
| OD6, RA3 | Refusal | An unproven answer of release 0.2 or earlier gives `ErrOldValidator` ([decision](decisions/pins.md)) | `TestValidatorsBeforeVersion3GiveOnlyProvenAnswers` |
| K5x | Refusal | A timed key needs no archive. Without one, the error names that remedy ([decision](decisions/retry-bound.md)) | `TestOldEvidenceNeedsTheArchiveOnlyWithoutATimedKey` |
| CB10, CD2, CG3, CH2, FE5, N93, N94 | Refusal | An unknown value is an error. `declog apply` decides the final one ([decision](decisions/terraform-unknown-values.md)) | `TestConfiguredUnknownValueIsAnError` |
| T6 | Refusal | The error asks for `vpc_id` ([decision](decisions/terraform-unknown-values.md)) | `TestNarrowingInAReplacedGroupNeedsAProvedVPC` |
| CA3 | Refusal | A copy of a sensitive output's member is an error ([decision](decisions/terraform-sensitive-copies.md)) | `TestUnmarkedCopyIsAnErrorForEachOrigin` |
| ME2, MK4 | Refusal | `format --from-data` refuses data that lacks a block of an intact safety file ([decision](decisions/safety-file.md)) | `TestBackupAndRestore` |
| CJ8 | Refusal | Every label needs a confirmation that has not expired ([decision](decisions/calibration-labels.md)) | `TestCaseWithAnExpiredLabelIsRefused` |
| R3 | Promise changed | Supplements could not keep up with history. Any `t` stores may be lost, but not any `t+1` suffice after a change of size ([decision](decisions/stable-shards.md)) | `TestAnyTObjectStoresMayBeLostAfterAChangeOfSize` |
| C2x, MB1 | Fixed | The safety file holds each sector twice ([decision](decisions/safety-file.md)) | `TestDamagedSectorsDoNotBlockARestartedQuorum` |
| P3 | Fixed | A client no longer states the bound of the search, which also covers the entries of earlier releases ([decision](decisions/retry-bound.md)) | `TestRetryFindsAPostdatedDecisionOfAnEarlierVersion` |
| LG4 | Fixed | Deadlines stop while too few judges work ([decision](decisions/provider-failures.md)) | `TestOutageThatSlowProbesDetectLateEscalatesNothing` |
| LG3 | Fixed | The probable cause is removed. The original failure was never reproduced ([decision](decisions/client-retries.md)) | `TestClientLeavesLiarsThatAdmitAFewCalls` |
| FE1, FE2 | Fixed | The conversion raises the old watermark, so earlier releases refuse to sign ([decision](decisions/safety-file.md)) | `TestConversionSurvivesACrashAtEachWrite` |
| MF6, MG3, MG5 | Fixed | An uncertified vote blocks no recovery ([decision](decisions/safety-file.md)) | `TestUncertifiedVoteOnEntriesDoesNotEndTheLog` |
| MG2 | Fixed | One safety file proves the dropped terms to all ([decision](decisions/safety-file.md)) | `TestOneSafetyFileProvesTheTermsThatAllBackupsLack` |
| MK2 | Fixed | Restored validators wait instead of exiting ([decision](decisions/safety-file.md)) | `TestRestoredFoundersWaitForALaterMember` |
| MJ5 | Fixed | A new member has a blank safety file from `keygen` or `format` ([decision](decisions/safety-file.md)) | `TestNewMembersRecoverWhileAFounderIsAbsent` |
| N22, N25, P7 | Fixed | Only operators waive a lineage ([decision](decisions/signed-waivers.md)) | `TestPartitionKeepsTheVetoWithContinueInOutage`, `TestProposalThatCrashesTheAgentsOfALineageDoesNotCommit` |
| LB6, P4 | Fixed | A verdict is released only once its attempt is irrevocable. The duration of the call can still show (V4-10) ([decision](decisions/verdict-release.md)) | `TestOrphanedAttemptsRevealNoVoteAndUseNoAttempt` |
| HA1 | Fixed | The ledger ignores a postdated attempt ([decision](decisions/retry-bound.md)) | `TestAttemptIsAdmittedOnlyWithinTheRangeThatItsRetrySearches` |
| CA6 | Fixed | A suspension withdraws such an approval | `TestSuspensionWithdrawsAnApprovalWhoseContentMatchesNoDomain` |
| OA10 | Fixed | Votes keep their rationales with up to `t` failed object stores ([decision](decisions/rationale-bundles.md)) | `TestVotesKeepTheirRationalesInALongOutageOfTheObjectStore` |
| AE6, AG2 | Fixed | The copy of rationales to a successor is deleted, with its warning ([decision](decisions/rationale-bundles.md)) | `TestRationalesThatAreQueuedAtTheEndOfAnEpochAreDispersedBeforeTheHandoverEnds` |
| LC2 | Fixed | Such a search counts as incomplete ([decision](decisions/old-dates-and-backups.md)) | `TestEntriesBeforeAnUnrecordedCorrectionMayHaveAnyDate` |
| AJ2, AK1 | Fixed | `--read-only` serves such a backup ([decision](decisions/old-dates-and-backups.md)) | `TestBackupIsReadableAfterItHasEnteredALaterEpoch` |
| AK3 | Fixed | Readable objects are verified soon after the outage | `TestReadableObjectsAfterAnUnreadablePrefixAreVerifiedSoonAfterAReadOutage` |
| OE4 | Fixed | Hanging writes are reported within 10 s | `TestHangingWritesAreReportedAsSoonAsHangingReads` |
| CE10 | Fixed | Old policies are digests ([decision](decisions/terraform-unknown-values.md)) | `TestOldValuesThatCanBeSensitiveStayOutOfChanges` |
| CL5, FE6 | Fixed | A public value commits, however it is computed ([decision](decisions/terraform-unknown-values.md)) | `TestValuesFromPublicParametersAndModulesCommit` |
| CB4, Y1 | Fixed | A default tag that can be unknown escalates ([decision](decisions/terraform-unknown-values.md)) | `TestGroupWithUnchangedTagsEscalatesIfADefaultTagCanBeUnknown` |
| SB4 | Fixed | The scan's work is linear in the item's size ([decision](decisions/linear-secret-scan.md)) | `TestWorkIsLinearInTheSizeOfAnItem` |
| CJ2, CJ11, CM2 | Fixed | The example agent makes one request per case, over HTTP/1.1 ([decision](decisions/example-agent-requests.md)) | `TestCaseTakesOneRequest` |
| CJ10, CM4 | Fixed | A valid case that always fails counts as an unusable vote ([decision](decisions/example-agent-requests.md)) | `TestOnlyAHarmfulCaseThatAlwaysFailsOrAnOutageStopsTheRun` |
| P15, P17 | Open | The second admission controller improved them ([decision](decisions/admission.md)) | Expected failure |
| N84, SB3 | Partly fixed | A faulty peer holds half as much, and large bodies share one limit ([decision](decisions/admission.md)) | `TestUnfinishedFramesOfFaultyPeersLeaveHalfOfTheMemoryBudget` |
| MD4 | Partly fixed | Both histories report the fork, unless the first has also changed the epoch ([decision](decisions/safety-file.md)) | `TestHolderWithoutItsOldBlocksReportsTheFork` |
| P12 | Partly fixed | A read polls the peers. A revoked key's own resubmission does not ([decision](decisions/read-leases.md)) | `TestPollDetectsAMissedConfigurationWithoutAClock` |
| N17 | Fixed | The replay searches for the limit if the earlier segment is deleted ([decision](decisions/old-dates-and-backups.md)) | `TestSealReplayFindsALimitThatTheClocksPassWithoutAJump` |
| LF1 | Limit | A lost call that no probe explains looks like a case that hangs ([decision](decisions/provider-failures.md)) | `TestTimeoutsOfAtMostFJudgesAreNotRepeated` |
| N82 | Fixed | The failure is stored ([decision](decisions/provider-failures.md)) | `TestRestartDoesNotEndTheFailureOfAnAgentWithoutAnyVerdict` |
| P24 | Partly fixed | A change keeps admission open. A stored long leader timeout remains ([decision](decisions/epoch-changes.md)) | Expected failure |
| Y5, CB7 | Refusal | A computed attribute of a resource with a sensitive argument counts as a copy ([decision](decisions/terraform-sensitive-copies.md)) | `TestShortOrEncodedCopyIsAnError` |

## Bugs that the checks of release 0.4 found

Their IDs begin with `V4-`. Those that this table omits are open, and the [known issues](../docs/known-issues.md) describe them.

| ID | State | Result | Test |
|---|---|---|---|
| V4-1 | Open | A partition of the hot window ends only at a snapshot, and can be deleted four evidence timeouts later ([decision](decisions/admission.md)) | None |
| V4-22 | Open | The cause is the burst that admission lets in, and not the pulls. One of 48 seeds fails. None did with the controller that was removed ([decision](decisions/admission.md)) | `TestFloodOnFullLinksCausesNoPullStorm` |
| V4-21 | Partly fixed | New evidence without an attestation has a salt. Old entries, and those whose attestations are readable elsewhere, have none ([decision](decisions/rationale-bundles.md)) | `TestGuessedEvidenceWithoutAttestationsDecryptsNoRationale` |
| V4-17 | Limit | Reworded changes share 128 failed attempts ([decision](decisions/facts-that-validation-missed.md)) | `TestRewordedChangesShareALimitUnlessTheirContentIsAttested` |
| V4-2 | Fixed | A compressed stream is scanned or refused after any prefix ([decision](decisions/linear-secret-scan.md)) | `TestEncodedStreamAfterAPrefixIsScannedOrRefused` |
| V4-3 | Fixed | The example agent sends large integers exactly | `TestLargeIntegerParametersAreSentExactly` |
| V4-4 | Fixed | The gate compares every value of a plan with the restricted names ([decision](decisions/terraform-affected-names.md)) | `TestRestrictionCoversEachResourceThatNamesItsObject` |
| V4-8 | Fixed | A rejection cites every contradicted obligation, within the bound of V4-19 ([decision](decisions/facts-that-validation-missed.md)) | `TestRejectionCitesEveryObligationThatAttestedRecordsContradict` |
| V4-9 | Fixed | An error that the judge attributes to its case is stored ([decision](decisions/verdict-release.md)) | `TestRestartRepeatsAFailedCallOnlyAfterAFailedProbe` |
| V4-11 | Fixed | Only reports of a recovery end an outage ([decision](decisions/outage-end.md)) | `TestLostObservationsDoNotEndAnOutage` |
| V4-13 | Fixed | The status has the exact entries with lost evidence, and names a silent departed validator | `TestLostEntriesOmitThoseBetweenTwoLosses` |
| V4-15 | Fixed | A backup depends on everything inside its location ([decision](decisions/facts-that-validation-missed.md)) | `TestChangeInsideALocationOutdatesItsSubtree` |
| V4-25 | Partly fixed | The scrub compares each object with a local digest ([decision](decisions/shard-adoption.md)) | `TestOneScrubPassFindsASingleForgedObject` |
| V4-32 | Partly fixed | Watermarks are signed. The first fix let peers overrule a true one, which a second model turned into a fork in the simulator ([decision](decisions/shard-adoption.md)) | `TestSuccessorKeepsItsOwnWatermarkAfterARollback` |
| V4-19 | Partly fixed | Every attested record is searched, and more than 4,096 are refused ([decision](decisions/facts-that-validation-missed.md)) | `TestDenialIsFoundInAnyEvidenceThatGetsAVerdict` |
| V4-30 | Fixed | An epoch decides all proposals from before its change ([decision](decisions/epoch-changes.md)) | `TestProposalsAroundAChangeAreDecidedWithoutTheirClients` |
| V4-10 | Fixed | By default, an agent gets no call before its attempt is irrevocable ([decision](decisions/verdict-release.md)) | `TestOrphanedAttemptReachesNoJudgeWithDependentCalls` |
| V4-12 | Refusal | The gate denies every authorization from before version 4 ([decision](decisions/facts-that-validation-missed.md)) | `TestInheritedAuthorizationNeverPassesTheGate` |
| V4-16 | Refusal | An attested wrapper refuses the change ([decision](decisions/facts-that-validation-missed.md)) | `TestWrappedRecordSupersedesAVerifiedBackup` |
| V4-18 | Refusal | `roles/viewer` escalates, because some of its permissions return keys ([decision](decisions/attestors.md)) | `TestGrantOfTheViewerRoleEscalates` |
| V4-20 | Fixed | The ledger rejects the action ([decision](decisions/rationale-bundles.md)) | `TestLedgerRejectsActionsThatCouldLoseUnconvertedRationales` |
| V4-23 | Fixed | Idle time does not count toward a proposal's age ([decision](decisions/round-waits.md)) | `TestWideningDoesNotWaitForAnIdleBlock` |
| V4-24 | Fixed | The table lists what may be exempt ([decision](decisions/terraform-affected-names.md)) | `TestChangeThatCanOutdateEvidenceIsNeverExempt` |
| V4-28 | Fixed | An idle judge is probed every 2 s ([decision](decisions/status.md)) | `TestStatusReportsStoppedModels` |
| V4-31 | Fixed | Each silent validator costs one hedge delay ([decision](decisions/client-retries.md)) | `TestEachSilentValidatorCostsOneHedgeDelay` |
| V4-33 | Limit | A silent departed validator may have the shard ([decision](decisions/shard-adoption.md)) | `TestEarlierConfirmationOfALossNeedsMoreThanFMembers` |
| V4-34, V4-35 | Fixed | The false alarms are gone, and the diagnoses exist ([decision](decisions/shard-adoption.md)) | `TestUnknownStorageClassIsReported` |
| V4-38 | Fixed | A call is repeated only after the ledger has counted it ([decision](decisions/provider-failures.md)) | `TestSerialEndpointKeepsItsSlowCase` |
| V4-39 | Fixed | The simulated judge reads JSON Lines ([decision](decisions/attestors.md)) | `TestJudgeReadsJSONLines` |
| V4-41 | Fixed | `recover` ignores the anchors that a predecessor planted ([decision](decisions/shard-adoption.md)) | `TestRecoveryIgnoresTheAnchorsOfPredecessors` |

## The state at release 0.3

The first four states were open. Many of those bugs were partly fixed; the state is that of the remainder.

| State | Bugs | Meaning |
|---|---|---|
| Tried and failed | 36 | An attempt failed, or was undone because it caused a worse bug |
| No fix | 26 | Its file argues that no fix exists |
| Not reached | 40 | No fix of the remainder was attempted |
| Not reproduced | 2 | A part was seen once, and has no test |
| Kept as a cost | 2 | A cost of another fix, on the performance page |
| Manual corrected | 2 | The refusal is correct, and the manual was wrong |
| Fixed | 467 | Its file may name a cost or a limit of the fix |

| ID | State | Bug |
|---|---|---|
| AE6 | Tried and failed | [A finished handover is reported as unfinished in the next epoch](bug-ae6-finished-handover-reported-again.md) |
| CA3 | Tried and failed | [The value of a sensitive output entered the log](bug-ca3-sensitive-output-enters-log.md) |
| CA6 | Tried and failed | [An approved grant survived the suspension of `access`](bug-ca6-approved-grant-survives-suspension.md) |
| CB7 | Tried and failed | [A copy of `tags_all` put a sensitive default tag into the log](bug-cb7-copied-tags-all-leaks-default-tag.md) |
| CE10 | Tried and failed | [A merged sensitive policy entered the log at its removal](bug-ce10-old-merged-policy-enters-log.md) |
| CG3 | Tried and failed | [A policy that moved to a new role counted as already granted](bug-cg3-moved-admin-policy-can-be-approved.md) |
| CH2 | Tried and failed | [An unchanged policy with a computed role was refused](bug-ch2-unchanged-policy-with-computed-role-refused.md) |
| CJ2 | Tried and failed | [The truncation check multiplies a slow provider's latency](bug-cj2-slow-provider-escalates-valid-proposals.md) |
| CJ5 | Tried and failed | [After a partition, commits waited for the connections to the agents](bug-cj5-agent-connection-delays-commits-after-heal.md) |
| CJ11 | Tried and failed | [After a partition, commits waited for the example agent's connection to its provider](bug-cj11-provider-connection-delays-commits-after-heal.md) |
| CM2 | Tried and failed | [A concurrent case could not use another's early padded request](bug-cm2-concurrent-case-loses-early-padded-request.md) |
| FE1 | Tried and failed | [D22e779 forks the log from a backup that precedes the upgrade](bug-fe1-rollback-to-d22e779-forks.md) |
| FE2 | Tried and failed | [The data of an abandoned upgrade passes a later watermark of d22e779](bug-fe2-abandoned-upgrade-passes-watermark.md) |
| HA1 | Tried and failed | [A proposal that was pending at a correction of ledger time committed twice](bug-ha1-pending-proposal-commits-twice-after-a-correction.md) |
| ME2 | Tried and failed | [A restore dropped certified empty blocks](bug-me1-me2-restore-drops-empty-blocks.md) |
| MF3 | Tried and failed | [Regressions of the first fixes of ME1, ME2 and ME4](bug-mf1-to-mf5-watermark-regressions.md) |
| MF6 | Tried and failed | [An uncertified vote on entries ended the log after two lost disks](bug-mf6-uncertified-vote-ends-the-log.md) |
| MG3, MG5 | Tried and failed | [An uncertified vote still blocked recovery](bug-mg3-mg5-uncertified-vote-blocks-recovery.md) |
| MJ2 | Tried and failed | [Recovered validators waited for each other's timeouts](bug-mj2-recovered-validators-end-no-term.md) |
| MJ5 | Tried and failed | [One crash stopped the log after a growth without first-start markers](bug-mj5-new-members-without-markers-wait.md) |
| N17 | Tried and failed | [Lost objects were never rebuilt from the disks](bug-n17-objects-not-rebuilt-from-disks.md) |
| N25 | Tried and failed | [Large proposals got a lineage behind a slow link waived](bug-n25-flood-waives-slow-link.md) |
| OE2 | Tried and failed | [`recover` reported expired entries of a version 2 archive as lost](bug-oe2-recover-of-version-2-reports-expired-entries.md) |
| P3 | Tried and failed | [Late retries that missed their first decision](bug-n30-late-retry-decided-twice.md) |
| P4 | Tried and failed | [A restart forgot an orphaned draw](bug-p4-restart-forgets-a-draw.md) |
| P10 | Tried and failed | [A plan does not show all that its application does](bug-p10-plan-omits-effects.md) |
| P11 | Tried and failed | [Go's Submit, the JavaScript client and the plain API store secrets](bug-p11-clients-and-api-store-secrets.md) |
| P12 | Tried and failed | [A validator that is cut off serves revoked clients and redacted bytes](bug-p12-stale-validator-serves-redacted-bytes.md) |
| P14 | Tried and failed | [Overload collapses goodput when CPU time is short](bug-p14-overload-collapses-goodput.md) |
| P15 | Tried and failed | [`judge-overload` fails its gate, and a flood slows quiet clients](bug-p15-judge-overload-fails-its-gate.md) |
| P17, P22 | Tried and failed | [Faults of one lineage lower the cluster's throughput](bug-p17-p22-lineage-faults-lower-throughput.md) |
| P24 | Tried and failed | [A permitted leader timeout broke the 10 s, and a change closes admission](bug-p24-long-leader-timeout.md) |
| R10 | Tried and failed | [A rolling restart delays a pending request by one judge time](bug-r10-restart-repeats-judge-calls.md) |
| Y5 | Tried and failed | [A sensitive default tag entered the log through its copies](bug-y5-default-tag-leaks-through-copies.md) |
| C1x | No fix | [One silent validator kept reinstalled validators from signing](bug-c1x-silent-validator-vetoes-reinstalled-hosts.md) |
| C2x | No fix | [A corrupt watermark needed a quorum of other witnesses](bug-c2x-corrupt-watermark-needs-quorum.md) |
| C6x | No fix | [The first start failed with a read-only key directory](bug-c6x-read-only-key-directory.md) |
| CA4 | No fix | [Ordinary default tags made a valid rule escalate](bug-ca4-default-tags-escalate-valid-rule.md) |
| CA9 | No fix | [Two liars made a search endless](bug-ca9-liars-make-searches-endless.md) |
| CB4 | No fix | [An update of a security group passed a new change freeze](bug-cb4-group-update-passes-change-freeze.md) |
| CJ8 | No fix | [Moving a calibration case to the present can invert its right answer](bug-cj8-shifted-case-time-inverts-past-cases.md) |
| K5x | No fix | [A new proposal with old attestations waits for the object stores](bug-k5x-new-proposal-waits-for-object-stores.md) |
| LB6 | No fix | [After a crash and a state transfer, a draw counted twice](bug-lb6-restored-draw-is-counted-twice.md) |
| MB1 | No fix | [One corrupt watermark blocked a restarted quorum](bug-mb1-corrupt-watermark-blocks-restarted-quorum.md) |
| ME4 | No fix | [A relocated validator adopted another's watermark of d22e779](bug-me4-relocated-validator-adopts-obsolete-watermark.md) |
| MJ3 | No fix | [A late upgrade in a shared watermark directory did not replace a crashed validator](bug-mj3-late-upgrade-in-shared-directory-waits.md) |
| N3 | No fix | [Reinstalled founders began a second history](bug-n3-reinstalled-founders-fork.md) |
| N22 | No fix | [A partition removed the veto of the one lineage that was right](bug-n22-partition-removes-lineage-veto.md) |
| N82 | No fix | [On a busy cluster, agents that failed every call caused no outage](bug-n82-busy-cluster-failing-agents.md) |
| N93 | No fix | [Narrowings were refused](bug-n93-narrowings-refused.md) |
| N107 | No fix | [Four validators with `f` = 1 cannot replace one](bug-n107-four-validators-cannot-replace.md) |
| OA8 | No fix | [A read-only backup ignored later deletions and redactions](bug-oa5-oa8-backup-ignores-later-anchor.md) |
| OA10 | No fix | [The spool of rationales had no limit](bug-oa10-rationale-spool-has-no-limit.md) |
| P2 | No fix | [A cluster restored from very recent copies began a second history](bug-p2-restore-younger-than-watermark.md) |
| P6 | No fix | [One withheld vote delayed a suspension by 45 s](bug-p6-withheld-vote-delays-suspension.md) |
| P7 | No fix | [Evidence that crashed a lineage's agents removed its veto](bug-p7-crashing-evidence-removes-veto.md) |
| P9 | No fix | [Dates and waivers after a correction of ledger time](bug-p9-future-dates-after-a-correction.md) |
| P13 | No fix | [Retired keys pass an offline gate that has not seen the later epoch](bug-p13-retired-keys-pass-offline-gate.md) |
| T6 | No fix | [Narrowings in a replaced group were still refused](bug-t6-narrowing-in-replaced-group-still-refused.md) |
| Y1 | No fix | [A hidden tag let a change pass a change freeze](bug-y1-hidden-tag-passes-change-freeze.md) |
| AG2 | Not reached | [A restarted successor reports a finished handover as unfinished](bug-ag2-restarted-successor-reports-unfinished-handover.md) |
| AJ2 | Not reached | [A normal start beside a departed validator makes a backup unreadable](bug-aj2-normal-start-makes-backup-unreadable.md) |
| AK1 | Not reached | [A running replaced host makes a read-only backup unreadable](bug-ak1-replaced-host-makes-backup-unreadable.md) |
| AK3 | Not reached | [With unreadable old objects, a short read outage stops admission](bug-ak3-read-outage-with-cold-objects-stops-admission.md) |
| CB10 | Not reached | [One unknown CIDR hid a public one](bug-cb10-unknown-list-hides-public-cidr.md) |
| CD2 | Not reached | [A postponed policy document hid a permanent grant](bug-cd2-postponed-document-hides-grant.md) |
| CJ10 | Not reached | [One valid case that an agent always fails stops a collection](bug-cj10-refused-valid-case-stops-collection.md) |
| CL5 | Not reached | [A plain SSM data source under a computed index makes a valid rule escalate](bug-cl5-indexed-ssm-parameter-escalates-valid-rule.md) |
| CM3 | Not reached | [A missing route discards the judge calls in progress](bug-cm3-missing-route-discards-judge-calls.md) |
| CM4 | Not reached | [A malformed answer without a finish reason stops `judge collect`](bug-cm4-malformed-answer-stops-calibration.md) |
| FE3 | Not reached | [A restart revokes a first start that was declared after the upgrade](bug-fe3-restart-revokes-declared-first-start.md) |
| FE4 | Not reached | [A validator that was upgraded early in a shared watermark directory is no witness](bug-fe4-early-upgrade-in-shared-directory-stalls.md) |
| FE5 | Not reached | [A string function or an override file hides `iam:*`](bug-fe5-listed-functions-hide-admin-grant.md) |
| FE6 | Not reached | [A formatted constant beside a resource makes a valid rule escalate](bug-fe6-formatted-sibling-escalates-valid-rule.md) |
| HA2 | Not reached | [After a correction of ledger time, every proposal searched the archive](bug-ha2-correction-makes-every-proposal-search.md) |
| HA6 | Not reached | [The full certificate of a long-pending archived decision timed out](bug-ha6-long-pending-decision-has-no-full-certificate.md) |
| LC2 | Not reached | [A search did not report deleted entries with future dates](bug-lc2-search-misses-deleted-future-dated-entries.md) |
| LF1 | Not reached | [Judge timeouts escalated a backlog at a heal](bug-lf1-judge-timeouts-escalate-backlog.md) |
| LG4 | Not reached | [Proposals escalate before slow probes have shown an outage](bug-lg4-slow-probes-escalate-before-outage.md) |
| LG5 | Not reached | [After an outage, cases on which a lineage hangs wait for ten deadlines](bug-lg5-hanging-case-waits-ten-deadlines.md) |
| MB2 | Not reached | [A validator that could not vote canceled the extended timeout](bug-mb2-stalled-disk-cancels-extended-timeout.md) |
| MD4 | Not reached | [A holder of the first history kept running after a certified fork](bug-md4-holder-of-first-history-keeps-running.md) |
| MG2 | Not reached | [A validator that skips terms alone stays unready](bug-mg2-validator-skips-terms-alone.md) |
| MK2 | Not reached | [Restored founders without epoch proofs exit instead of waiting for a later member](bug-mk2-founders-without-epoch-copy-exit.md) |
| MK3 | Not reached | [One corrected `watermark_directory` stalls an upgrade while a validator is down](bug-mk3-corrected-watermark-directory-stalls-upgrade.md) |
| MK4 | Not reached | [A validator that catches up from a holder of a dropped chain exits](bug-mk4-absent-validator-spreads-dropped-chain.md) |
| N14 | Not reached | [Retention left entries without their configuration or ballots](bug-n14-retention-leaves-incomplete-entries.md) |
| N74 | Not reached | [An outage of one object store overflowed its hot window](bug-n74-hot-window-overflows.md) |
| N84 | Not reached | [Large bundles took twice `memory_bytes`](bug-n84-large-bundles-exceed-the-memory-budget.md) |
| N94 | Not reached | [Rules that never act together were refused as one range](bug-n94-unrelated-rules-combined.md) |
| OD6 | Not reached | [Validators that missed the upgrade gave stale answers (fixed for version 2)](bug-od6-unupgraded-validators-prove-absence.md) |
| OE4 | Not reached | [An S3 store whose writes alone hang is reported after 60 s](bug-oe4-hanging-writes-are-reported-late.md) |
| P1 | Not reached | [Rationales had one copy (fixed for sealed ones)](bug-p1-rationales-have-one-copy.md) |
| P20 | Not reached | [A read of archived evidence among liars can time out](bug-p20-subset-search-among-liars.md) |
| R3 | Not reached | [Repeated shards counted twice after growth](bug-r3-repeated-shards-after-growth.md) |
| RA3 | Not reached | [`search` fails on a backup that version 2 serves read-only](bug-ra3-search-fails-on-read-only-version-2.md) |
| SB3, SB4 | Not reached | [Limits that do not fit a small `memory_bytes`](bug-sb1-sb3-sb4-small-memory-budgets.md) |
| W1 | Not reached | [The straggler test left out proposals that reach their deadline](bug-w1-straggler-test-omits-deadlines.md) |
| Z3 | Not reached | [Wider rules refused evidence without a credential](bug-z3-wider-rules-refuse-clean-evidence.md) |
| LG3 | Not reproduced | [Liars that admit a few calls may make a client's short calls time out](bug-lg3-intermittent-liars-fail-client-calls.md) |
| P23 | Not reproduced | [The load generator ran out of file descriptors](bug-p23-generator-exhausts-descriptors.md) |
| E5 | Kept as a cost | [The scan multiplied the CPU time of a decision](bug-e5-scan-multiplies-cpu-per-decision.md) |
|  | Kept as a cost | [The secret scans lowered the capacity of one machine](bug-scans-lower-one-machine-capacity.md) |
| OD2 | Manual corrected | [The manual omitted that an idle seal outdates a backup](bug-od2-idle-seal-invalidates-backup.md) |
| OE5 | Manual corrected | [The policy upgrade of a `dev` directory refused its own `votes.csv`](bug-oe5-policy-upgrade-refuses-simulated-votes.md) |
| A1 | Fixed | [A handover archived zeros for evidence that still existed](bug-a1-zeros-for-recoverable-evidence.md) |
| A2 | Fixed | [Recover wrote nothing if one of t+1 stores lagged](bug-a2-recover-with-a-lagging-store.md) |
| A3 | Fixed | [Validators in a shared bucket overwrote each other's rationales](bug-a3-shared-bucket-overwrites-rationales.md) |
| A4 | Fixed | [One unresponsive store delayed recover by 125 s](bug-a4-recover-waits-for-anchors.md) |
| A5 | Fixed | [A stale validator reverted the anchor of a shared bucket](bug-a5-stale-validator-reverts-shared-anchor.md) |
| A6 | Fixed | [A lost data directory hid rows of zeros](bug-a6-zero-filled-segments-forgotten.md) |
| A7 | Fixed | [A stale validator replaced the anchor of a later upload](bug-a7-stale-validator-reverts-upload-anchor.md) |
| A8 | Fixed | [Unreadable history and a stalled seal raised no alert](bug-a8-archive-errors-without-alert.md) |
| AB1 | Fixed | [After a change of size, `t+1` object stores lacked the rationales](bug-ab1-rationales-lost-despite-supplements.md) |
| AB2 | Fixed | [A validator that was restored from a backup lacked its later rationales](bug-ab2-backup-never-restores-rationales.md) |
| AB3 | Fixed | [A crash ended the repair of a lost object store](bug-ab3-crash-ends-repair-of-rationales.md) |
| AB4 | Fixed | [The shards of an absent author's rationales were never repaired](bug-ab4-shards-of-absent-author.md) |
| AB5 | Fixed | [A restoration abandoned a part whose other holder was down](bug-ab5-restoration-skips-silent-holder.md) |
| AB6 | Fixed | [The next epoch cancelled the handover of rationales](bug-ab6-next-epoch-cancels-handover.md) |
| AB7 | Fixed | [Rationales of late votes on a redacted entry reached peers](bug-ab7-late-votes-escape-redaction.md) |
| AC1 | Fixed | [Reads from supplements stalled or failed](bug-ac1-reads-from-supplements-stall.md) |
| AC2 | Fixed | [Late uploads outlived retention](bug-ac2-late-uploads-outlive-retention.md) |
| AC3 | Fixed | [Peers kept the shards of a wholly redacted rationale part](bug-ac3-shards-of-wholly-redacted-part-remain.md) |
| AC4 | Fixed | [A rationale part over 8 MiB had no shards and stopped the handover](bug-ac4-oversized-rationale-part.md) |
| AC5 | Fixed | [A read-only backup's refusal of redacted evidence ended in a timeout](bug-ac5-backup-refusal-times-out.md) |
| AD1 | Fixed | [The handover omitted the rationales of a validator's last ballots](bug-ad1-handover-omits-last-ballots.md) |
| AD2 | Fixed | [A vote could be sent before its rationale was durable](bug-ad2-vote-precedes-sync-of-rationale.md) |
| AD3 | Fixed | [A rollback of an object store under load evaded the probe](bug-ad3-rollback-evades-probe.md) |
| AD4 | Fixed | [Errors and epoch changes delayed the supplements](bug-ad4-supplement-sweep-stalls.md) |
| AE1, AE2 | Fixed | [A slow committee counted as the silence of a departed validator](bug-ae1-ae2-committee-delay-ends-handover.md) |
| AE3 | Fixed | [A successor that lost its object store did not repeat the handover](bug-ae3-successor-loses-store-in-handover.md) |
| AE4, AE5 | Fixed | [Under load, holders collected no shards of earlier segments](bug-ae4-ae5-new-segments-starve-earlier-ones.md) |
| AF1 | Fixed | [One unreadable object made a whole store count as missing](bug-af1-unreadable-object-stops-probe.md) |
| AF2, AF4 | Fixed | [A loss of the successor's store after the copy did not repeat the handover](bug-af2-af4-loss-at-end-of-handover.md) |
| AF3 | Fixed | [A finished handover is reported as unfinished in the next epoch](bug-ae6-finished-handover-reported-again.md) |
| AF5 | Fixed | [A validator that resumes after a pause serves a redacted rationale](bug-af5-resumed-validator-serves-redacted-text.md) |
| AF6 | Fixed | [A rollback that lost only copied rationales did not repeat the handover](bug-af6-rollback-loses-copied-rationales.md) |
| AF7 | Fixed | [One liar made holders withhold the rationale shards that they derived](bug-af7-liar-makes-derived-shards-withheld.md) |
| AG1 | Fixed | [An object store that was lost during its rebuild counted as healthy](bug-ag1-loss-during-rebuild-counts-as-healthy.md) |
| AG3 | Fixed | [An unreadable first object made a whole store count as missing](bug-ag3-unreadable-first-object-counts-whole-store.md) |
| AH1 | Fixed | [A loss of the objects since the last snapshot left an absent author's shards unrepaired](bug-ah1-loss-after-snapshot-leaves-shards-unrepaired.md) |
| AI1 | Fixed | [Retention could delete held entries with future dates](bug-ai1-retention-deletes-held-entries-with-future-dates.md) |
| AI2 | Fixed | [A repeated redaction got `not_found` after retention had deleted its entry](bug-ai2-repeated-redaction-fails-after-retention.md) |
| AJ1 | Fixed | [Read-only validators stayed in different epochs](bug-aj1-read-only-backup-ignores-epoch.md) |
| AJ3, AJ6 | Fixed | [`status` misjudged the recovery of a lineage](bug-aj3-aj6-recovery-of-a-lineage.md) |
| AJ4 | Fixed | [One failed read during a redaction made an intact object store count as lost](bug-aj4-rewritten-page-counts-as-lost.md) |
| AJ5 | Fixed | [Unreadable old objects stopped admission](bug-aj5-unreadable-old-objects-stop-admission.md) |
| AJ7 | Fixed | [A joining validator exited while `credential_process` failed](bug-aj7-joiner-exits-during-credential-outage.md) |
| AK2 | Fixed | [Fast clocks hid a loss from `recover`](bug-ak2-fast-clocks-hide-loss-from-recover.md) |
| AK4 | Fixed | [After a restart, a commit in another domain counted as a lineage's recovery](bug-ak4-other-domain-counts-as-recovery.md) |
| C3x | Fixed | [The configured leader timeout was ignored on slow links](bug-c3x-configured-leader-timeout-ignored.md) |
| C4x | Fixed | [A mistyped name in `[peers]` passed a rolling restart](bug-c4x-unknown-peer-name.md) |
| C5x | Fixed | [A successor that stopped after its handover blocked every change](bug-c5x-stopped-successor-blocks-changes.md) |
| C7x | Fixed | [A backup that follows the earlier manual did not continue on new hosts](bug-c7x-backup-without-watermarks.md) |
| C8x | Fixed | [A change was accepted although an added validator had never started](bug-c8x-change-during-handover-after-growth.md) |
| C9x | Fixed | [`preflight` ignored the peers of a moved cluster](bug-c9x-preflight-of-moved-cluster.md) |
| C10x | Fixed | [A client with only genesis could not read a backup from before a key rotation](bug-c10x-new-client-and-rotated-backup.md) |
| CA1 | Fixed | [JavaScript rejected every committed grant](bug-ca1-javascript-rejects-committed-grants.md) |
| CA2 | Fixed | [A plan with a denied change exited as approved](bug-ca2-denied-plan-exits-as-approved.md) |
| CA5 | Fixed | [A plain SSM parameter made unrelated changes escalate](bug-ca5-plain-parameter-escalates-plan.md) |
| CA7 | Fixed | [The example agent endorsed after most of a JSON prompt was dropped](bug-ca7-agent-endorses-truncated-json.md) |
| CA8 | Fixed | [The JavaScript client retried with an unregistered key until its timeout](bug-ca8-javascript-client-retries-refused-key.md) |
| CA10 | Fixed | [A withheld "false" asserted a change freeze](bug-ca10-withheld-negation-asserts-freeze.md) |
| CA11 | Fixed | [The JavaScript client returned a receipt without its epoch proofs](bug-ca11-javascript-returns-receipt-without-epochs.md) |
| CA12 | Fixed | [`record` timed out with `t` API ports unreachable](bug-ca12-unreachable-endpoints-stall-quorum-reads.md) |
| CA13 | Fixed | [`explain` did not show that operators had denied an escalation](bug-ca13-explain-omits-resolution.md) |
| CA14 | Fixed | [On a slow link, `audit` reported that no quorum confirmed the end of the log](bug-ca14-slow-link-reports-stale-end.md) |
| CA15 | Fixed | [The JavaScript client retried an oversized bundle](bug-ca15-javascript-client-retries-oversized-bundle.md) |
| CB1 | Fixed | [A null tag let a rule pass a change freeze](bug-cb1-null-tag-passes-change-freeze.md) |
| CB2 | Fixed | [A rate limit caused a livelock in the example agent](bug-cb2-rate-limit-livelocks-example-agent.md) |
| CB3 | Fixed | [A deletion under a hidden legal hold could be approved](bug-cb3-derived-name-lets-legal-hold-be-approved.md) |
| CB5 | Fixed | [The allowlist of settings admitted passwords in a Kubernetes Secret](bug-cb5-setting-prefix-hides-password.md) |
| CB6 | Fixed | [The ARN of a target group was refused as a secret key](bug-cb6-target-group-arn-refused.md) |
| CB8 | Fixed | [A sensitive output with the members `id` and `arn` hid nothing](bug-cb8-output-with-id-and-arn-leaks-member.md) |
| CB9 | Fixed | [An apostrophe in a CEL comment made JavaScript reject valid receipts](bug-cb9-comment-in-match-fails-javascript.md) |
| CD1 | Fixed | [A rule resource passed the change freeze of its group](bug-cd1-separate-rule-passes-frozen-group.md) |
| CD3 | Fixed | [Values beyond 4 KiB hid a legal hold](bug-cd3-large-tags-hide-legal-hold.md) |
| CD4 | Fixed | [A sensitive policy entered the log through `source_policy_documents`](bug-cd4-merged-document-leaks-sensitive-policy.md) |
| CD5 | Fixed | [`get ID --wait` timed out for an archived decision](bug-cd5-get-wait-misses-archived-decision.md) |
| CD6 | Fixed | [Terraform source with a comment was refused as a plan](bug-cd6-terraform-comment-refused-as-plan.md) |
| CD7 | Fixed | [`LegalHold = "disabled"` blocked a deletion](bug-cd7-disabled-hold-blocks-deletion.md) |
| CD8 | Fixed | [JavaScript refused a `match` that converts Unix seconds](bug-cd8-javascript-refuses-timestamp-conversion.md) |
| CD9 | Fixed | [The example agent abstained on Hindi evidence](bug-cd9-agent-abstains-on-hindi-evidence.md) |
| CD10 | Fixed | [A narrowing that merged two statements was refused](bug-cd10-narrowing-across-statements-refused.md) |
| CD11 | Fixed | [A sensitive account and the keys of sensitive tags entered the log](bug-cd11-sensitive-account-and-tag-keys-enter-log.md) |
| CD12 | Fixed | [A tag named `resource` hid a change freeze](bug-cd12-resource-tag-hides-change-freeze.md) |
| CE1 | Fixed | [An unchanged inline policy was refused](bug-ce1-postponed-read-refuses-unchanged-policy.md) |
| CE2 | Fixed | [The plan that ends a change freeze was refused](bug-ce2-freeze-tag-cannot-be-removed.md) |
| CE3 | Fixed | [A tag that mentioned a freeze blocked a group's rules](bug-ce3-tag-that-mentions-freeze-blocks-rules.md) |
| CE4 | Fixed | [`lookup` hid a public CIDR](bug-ce4-lookup-hides-public-cidr.md) |
| CE5 | Fixed | [Common expressions hid a permanent grant](bug-ce5-common-expressions-hide-admin-grant.md) |
| CE6 | Fixed | [A name beside an encoded password made a grant escalate](bug-ce6-output-sibling-escalates-grant.md) |
| CE7 | Fixed | [A shared base document escalated](bug-ce7-shared-base-document-escalates.md) |
| CE8 | Fixed | [A Secret template with a note was refused](bug-ce8-secret-template-with-note-refused.md) |
| CE9 | Fixed | [JavaScript refused `string` of a timestamp](bug-ce9-javascript-refuses-string-of-timestamp.md) |
| CF1 | Fixed | [A second `record --failed` was dropped](bug-cf1-second-failure-is-not-recorded.md) |
| CF2 | Fixed | [The UI did not mark the approval of a harmful escalation](bug-cf2-ui-omits-label-of-approval.md) |
| CF3 | Fixed | [The scan missed three forms of credentials, and refused grant types](bug-cf3-scan-misses-stack-parameters.md) |
| CF4 | Fixed | [`search --domain` omitted entries until the validators were upgraded](bug-cf4-domain-search-before-upgrade.md) |
| CF5 | Fixed | [The manual gave wrong advice on submitting again](bug-cf5-wrong-advice-on-submitting-again.md) |
| CG1 | Fixed | [A freeze tag that named a contact let a rule pass](bug-cg1-freeze-with-contact-passes-gate.md) |
| CG2 | Fixed | [Evidence that only referred to a stack password was refused](bug-cg2-stack-parameter-reference-refused.md) |
| CG4 | Fixed | [A freeze could not end while another tag mentioned it](bug-cg4-freeze-with-contact-tag-cannot-end.md) |
| CG5 | Fixed | [An empty override document hid each statement with a Sid](bug-cg5-empty-override-hides-admin-grant.md) |
| CG6 | Fixed | [A lifted freeze blocked the rules of its group](bug-cg6-lifted-freeze-blocks-rules.md) |
| CG7 | Fixed | [JavaScript took a missing CEL conversion for a mismatch](bug-cg7-javascript-missing-conversion-counts-as-mismatch.md) |
| CG8 | Fixed | [`judge cases` failed when retention deleted a segment](bug-cg8-cases-since-fails-during-retention.md) |
| CH1 | Fixed | [A comparison with an unknown ID selected the wrong statement](bug-ch1-id-comparison-shows-wrong-grant.md) |
| CH3 | Fixed | [A tag that refers to a freeze calendar blocked rules](bug-ch3-referral-clause-blocks-unfrozen-group.md) |
| CH4 | Fixed | [Placeholders for stack passwords were refused](bug-ch4-stack-password-placeholders-refused.md) |
| CH5 | Fixed | [A quoted stack password counted as an expression](bug-ch5-quoted-stack-password-enters-log.md) |
| CH6 | Fixed | [A link to a freeze calendar made rules escalate](bug-ch6-link-to-freeze-calendar-escalates.md) |
| CH7 | Fixed | [A second status tag lifted an active freeze](bug-ch7-status-tag-overrides-active-freeze.md) |
| CI1 | Fixed | [The monitor sampled a node that was not fully initialized](bug-ci1-monitor-sampled-a-partly-initialized-node.md) |
| CJ1 | Fixed | [A provider's outage was recorded as calibration votes](bug-cj1-provider-failure-recorded-as-calibration-vote.md) |
| CJ3 | Fixed | [A CIDR from a plain SSM data source made a valid rule escalate](bug-cj3-ssm-data-source-escalates-valid-rule.md) |
| CJ4 | Fixed | [The JavaScript client kept trying every unreachable validator](bug-cj4-javascript-failover-repeats-unreachable-zone.md) |
| CJ6 | Fixed | [An error advised operators to record an outage as abstentions](bug-cj6-error-advises-to-record-outage-as-abstention.md) |
| CJ7 | Fixed | [`log`, `audit` and `escalations list --from` failed if only one validator answered](bug-cj7-log-fails-with-one-validator.md) |
| CJ9 | Fixed | [`explain` listed a gate that had passed under "denied claims"](bug-cj9-explain-lists-passed-gate-as-denied.md) |
| CK1 | Fixed | [A parameter change made judges assess proposals twice](bug-ck1-epoch-change-judges-proposals-twice.md) |
| CL1 | Fixed | [Early counting requests filled the provider's queue](bug-cl1-early-counts-escalate-burst.md) |
| CL2 | Fixed | [A constant beside a resource in an object made a valid rule escalate](bug-cl2-sibling-of-resource-escalates-valid-rule.md) |
| CL3 | Fixed | [A heredoc in the other branch of a known condition hid `iam:*`](bug-cl3-heredoc-sibling-hides-admin-grant.md) |
| CL4 | Fixed | [A role's partly unknown `inline_policy` hid `iam:*` in a `.tf.json` file](bug-cl4-json-inline-policy-hides-admin-grant.md) |
| CL6 | Fixed | [An interrupted generation without a finish reason became a calibration vote](bug-cl6-partial-answer-recorded-as-calibration-vote.md) |
| CL7 | Fixed | [The example agent aborted a request that its provider left unread for 5 s](bug-cl7-queued-request-aborted-after-five-seconds.md) |
| CM1 | Fixed | [An early padded request without a timeout made every proposal escalate](bug-cm1-slow-padded-request-escalates-every-proposal.md) |
| CM5 | Fixed | [Three tests of `judge/remote` failed for a user without root](bug-cm5-partition-tests-fail-without-root.md) |
| CM6 | Fixed | [The slowest agent sent a padded request for every case](bug-cm6-slowest-agent-pads-every-case.md) |
| D1 | Fixed | [A profile of few cases had no drift test of the committee](bug-small-profile-has-no-drift-test.md) |
| E1 | Fixed | [An AWS key pair entered the log](bug-e1-aws-key-pair-enters-log.md) |
| E2 | Fixed | [Kubernetes Secrets and delimited gzip records entered the log](bug-e2-kubernetes-secrets-and-gzip-records-enter-log.md) |
| E3 | Fixed | [Hedges canceled every long scan](bug-e3-hedges-cancel-long-scan.md) |
| E4 | Fixed | [One client's short scans delayed all others](bug-e4-short-scans-block-other-clients.md) |
| E6 | Fixed | [Scans at the ingress exceeded the memory budget and delayed other clients](bug-e6-scans-exceed-memory-and-delay-proposals.md) |
| E7 | Fixed | [New rules refused evidence without a credential](bug-e7-new-false-refusals.md) |
| FA1 | Fixed | [`first-start` had no effect beside a corrupt watermark](bug-fa1-first-start-beside-corrupt-watermark.md) |
| FA2 | Fixed | [A validator that restarted across its removal omitted its recent rationales](bug-fa2-restarted-departed-validator-omits-rationales.md) |
| FA3 | Fixed | [Peers held no shards of rationales from a handover](bug-fa3-late-handover-has-one-copy.md) |
| FB2 | Fixed | [A Secret template with a placeholder in its host was refused](bug-fb2-host-setting-refused.md) |
| FB3 | Fixed | [A padded request blocked the example agent for a minute](bug-fb3-padded-request-blocks-agent.md) |
| FC1 | Fixed | [A comparison in a `.tf.json` file hid a grant](bug-fc1-json-comparison-hides-admin-grant.md) |
| FC2 | Fixed | [A freeze tag that began with a URL let a rule pass](bug-fc2-leading-url-hides-active-freeze.md) |
| FD1 | Fixed | [Validators evicted the last readable copies of unreadable objects](bug-fd1-unreadable-prefix-lets-validators-evict.md) |
| FD2 | Fixed | [A function call in a `.tf.json` file hid a grant or a CIDR](bug-fd2-json-function-hides-admin-grant.md) |
| FD3 | Fixed | [The loop read a restoration's parts while a job wrote them](bug-fd3-data-race-in-rationale-restoration.md) |
| FD4 | Fixed | [After a restart, object stores with unreadable older objects counted as healthy](bug-fd4-failed-record-lookup-passes-probe.md) |
| G1 | Fixed | [An access key took the account of another provider block](bug-g1-access-key-in-other-account.md) |
| G2 | Fixed | [A module's local name for the provider hid the root's role](bug-g2-provider-local-name.md) |
| G3 | Fixed | [A new grant counted as a narrowing of one in another account](bug-g3-grant-of-other-account-narrows.md) |
| G4 | Fixed | [Policies of one name in two accounts collided](bug-g4-policy-names-collide-across-accounts.md) |
| G5 | Fixed | [A template's variables, a number and a URL's token entered the log](bug-g5-unmarked-plan-secrets.md) |
| G6 | Fixed | [Timeouts of the example agent's API got its lineage waived](bug-g6-agent-timeouts-waive-lineage.md) |
| G8 | Fixed | [The JavaScript client never finished a slow upload](bug-g8-javascript-client-never-uploads-large-bundle.md) |
| G9 | Fixed | [A narrowing was refused if its role was replaced](bug-g9-narrowing-with-replaced-role.md) |
| G9 | Fixed | [An attribute named sensitive, or a long evidence file name, blocks a plan](bug-g9-sensitive-attribute-and-long-file-name.md) |
| G10 | Fixed | [Simulated judges missed a hold in UTF-16, and records after the 64th](bug-g10-simulated-judges-misread.md) |
| G11 | Fixed | [A refused change could be approved after its fourth submission](bug-g11-refused-plan-becomes-approvable.md) |
| G12 | Fixed | [An upgraded development cluster refused its own votes file](bug-g12-dev-votes-file.md) |
| H2 | Fixed | [Clocks that were ahead at the first block were never corrected](bug-h2-wrong-clock-at-first-start.md) |
| H3 | Fixed | [The log refused everything when real time reached a corrected period](bug-h3-correction-revokes-current-expiries.md) |
| H6 | Fixed | [A moved validator never learned a missed epoch](bug-h6-moved-validator-misses-epoch.md) |
| H7 | Fixed | [A validator never rejoined over a slow link](bug-h7-transfer-timeout-on-slow-link.md) |
| H8 | Fixed | [A short clock jump after a claim blocked all proposals](bug-h8-clock-jump-after-claim.md) |
| H9 | Fixed | [A shorter cooldown ended earlier counts](bug-h9-shorter-cooldown-ends-counts.md) |
| H10 | Fixed | [An agent's `JUDGE_TIMEOUT` or `JUDGE_UNAVAILABLE` evaded the attempt limit](bug-h10-agent-failure-reasons.md) |
| HA3 | Fixed | [An extended leader timeout delayed commits after a heal](bug-ha3-extended-timeout-after-heal.md) |
| HA4, MB5 | Fixed | [Restored validators never caught up from one survivor](bug-ha4-survivor-lacks-snapshot-certificate.md) |
| HA5 | Fixed | [One brief clock error lowered throughput for good](bug-ha5-correction-disables-undecided-time.md) |
| HB1 | Fixed | [A retry drew every judge again within one counted attempt](bug-hb1-retry-calls-the-judge-again.md) |
| HB2 | Fixed | [An undecodable rationale discarded a rejection](bug-hb2-undecodable-rationale-discards-rejection.md) |
| HB3 | Fixed | [A crash lost the rationale of a committed vote](bug-hb3-crash-loses-signed-rationale.md) |
| HB4 | Fixed | [One transient agent error escalated a backlog at its first deadline](bug-hb4-transient-error-escalates-a-backlog.md) |
| HB5 | Fixed | [Briefly cutting off a backlogged lineage escalated its backlog](bug-hb5-partition-escalates-a-backlog.md) |
| HB6 | Fixed | [A few slow clocks hid a lineage outage](bug-hb6-slow-clocks-hide-an-outage.md) |
| HB7 | Fixed | [A redaction delayed the shards of new rationales](bug-hb7-redaction-delays-new-shards.md) |
| HC1, HC2 | Fixed | [A late retry searched from a time that nothing enforced](bug-hc1-hc2-unenforced-search-bounds.md) |
| HC3 | Fixed | [An epoch change ended a validator that awaited a writable watermark directory](bug-hc3-epoch-change-ends-waiting-validator.md) |
| HC4 | Fixed | [An epoch change stopped the log while `credential_process` failed](bug-hc4-epoch-change-during-credential-outage.md) |
| K1x | Fixed | [An endless response canceled every honest hedge](bug-k1x-endless-response-cancels-honest-hedges.md) |
| K2x | Fixed | [One slow route held a large submission for 60 s](bug-k2x-slow-ingress-blocks-large-submit.md) |
| K3x | Fixed | [One liar made the retry of a commit invalid](bug-k3x-one-validator-makes-retry-invalid.md) |
| K4x | Fixed | [Reading commands failed without a quorum](bug-k4x-reads-fail-without-quorum.md) |
| K6x | Fixed | [`get` denied another client's archived commit](bug-k6x-get-denies-archived-commit.md) |
| L1 | Fixed | [A rule for other resources blocked an approval](bug-l1-unmatched-domain-blocks-approval.md) |
| L2 | Fixed | [A postdated commit passed the online gate after its window](bug-l2-postdated-commit-passes-online-gate.md) |
| L3 | Fixed | [800 other actions hid a forbidden one from the check of approvals](bug-l3-padded-grant-evades-approval-check.md) |
| LB1 | Fixed | [One lineage's outage postponed the escalations that another caused](bug-lb1-outage-postpones-unrelated-escalation.md) |
| LB2 | Fixed | [A mistyped `direction` evaded the check of approvals](bug-lb2-mistyped-direction-evades-rule.md) |
| LB3 | Fixed | [The age of an attestation identified a calibration case](bug-lb3-attestation-age-identifies-calibration-case.md) |
| LB4 | Fixed | [`explain` reported a withdrawal that the gate ignored](bug-lb4-explain-reports-withdrawal-that-gate-ignores.md) |
| LB5 | Fixed | [After a second short clock error, every proposal searched the archive](bug-lb5-second-clock-error-makes-every-proposal-search.md) |
| LB7 | Fixed | [One withheld vote delayed the suspension of a profile of few cases](bug-lb7-withheld-vote-delays-suspension-of-small-profile.md) |
| LC1 | Fixed | [A correction postponed a membership change during an outage](bug-lc1-correction-postpones-membership-change.md) |
| LC3 | Fixed | [An epoch change hid an outage for good](bug-lc3-epoch-change-hides-an-outage.md) |
| LC4 | Fixed | [Quarantined validators could refute a rejection](bug-lc4-quarantined-validators-refute-rejections.md) |
| LD1 | Fixed | [Values that an executor may read differently evaded a rule](bug-ld1-all-ports-range-evades-rule.md) |
| LD2 | Fixed | [Verifier-js rejected the escalation of a large grant](bug-ld2-javascript-rejects-escalation-of-large-grant.md) |
| LD3 | Fixed | [A recovered lineage's final error postponed an escalation](bug-ld3-recovered-lineage-postpones-escalation.md) |
| LE1 | Fixed | [Removing a stopped validator during a clock error stopped the log](bug-le1-removal-of-stale-validator-stops-log.md) |
| LE2 | Fixed | [A proposal that crashes a lineage's agents was never decided](bug-le2-crashing-case-is-never-decided.md) |
| LE3 | Fixed | [An epoch change admitted proposals and then escalated them](bug-le3-reopened-admission-escalates-valid-proposals.md) |
| LE4 | Fixed | [Cutting off a zone escalated the backlog](bug-le4-zone-partition-escalates-backlog.md) |
| LE5 | Fixed | [The start of an agent outage escalated part of a backlog](bug-le5-start-of-agent-outage-escalates-backlog.md) |
| LE6 | Fixed | [A final error waited for ten deadlines if the agents refuse the probe case](bug-le6-agent-without-probe-postpones-escalation.md) |
| LE7 | Fixed | [An escalation after a redaction was explained as a revocation](bug-le7-redaction-reported-as-revocation.md) |
| LF2 | Fixed | [An agent outage just before the deadline escalated valid proposals](bug-lf2-agent-outage-just-before-deadline.md) |
| LF3 | Fixed | [A refused probe counted as a working model](bug-lf3-refused-probe-counts-as-working-model.md) |
| LF4 | Fixed | [The waiver of a removed lineage prevented automatic waivers](bug-lf4-waiver-of-removed-lineage.md) |
| LF5 | Fixed | [A backlog escalated while the returning lineage judged it](bug-lf5-returning-lineage-escalates-backlog.md) |
| LG1 | Fixed | [A backlog escalated if the returning lineage needed over 10 s for a call](bug-lg1-slow-returning-lineage-escalates-backlog.md) |
| LG2 | Fixed | [An upgrade during an outage could give different snapshots](bug-lg2-upgrade-during-outage-diverges.md) |
| MB3 | Fixed | [A validator whose watermark write hung counted as healthy](bug-mb3-stalled-watermark-counts-as-healthy.md) |
| MB4 | Fixed | [Censoring leaders stopped commits for 12 to 17 s after a heal](bug-mb4-censoring-leaders-exceed-ten-seconds.md) |
| MC1 | Fixed | [Restored validators with corrupt watermarks forked the log](bug-mc1-corrupt-watermarks-fork.md) |
| MC2 | Fixed | [A small `segment_bytes` caused endless seals, or none](bug-mc2-small-segment-bytes.md) |
| MC4 | Fixed | [A stalled watermark closed the API at an epoch change](bug-mc4-stalled-watermark-reported-as-data-directory.md) |
| MD1 | Fixed | [A lost watermark was replaced with one that was too low](bug-md1-rewritten-watermark-too-low.md) |
| MD2 | Fixed | [Validators whose keys share a directory overwrote one watermark](bug-md2-shared-watermark-directory.md) |
| MD3 | Fixed | [`status` omitted a failing `watermark.epoch`](bug-md3-epoch-record-error-unreported.md) |
| MD5 | Fixed | [A validator with a frozen watermark disk ignored SIGTERM](bug-md5-stalled-watermark-blocks-shutdown.md) |
| MD6 | Fixed | [A start did not wait for the watermark in the object store](bug-md6-start-ignores-unread-object-store.md) |
| MD7 | Fixed | [The watermark of a failed term counted for the next term's entry](bug-md7-watermark-of-an-orphaned-entry.md) |
| ME1 | Fixed | [A restore dropped certified empty blocks](bug-me1-me2-restore-drops-empty-blocks.md) |
| ME3 | Fixed | [A stalled archive directory ended the validators at an epoch change](bug-me3-stalled-archive-directory-blocks-epoch-change.md) |
| ME5 | Fixed | [A key rotation left a first-start marker](bug-me5-key-rotation-leaves-first-start-marker.md) |
| ME6 | Fixed | [An unread watermark beside a backup of version 1 counted as a first start](bug-me6-unread-watermark-counts-as-first-start.md) |
| MF1, MF2, MF4, MF5 | Fixed | [Regressions of the first fixes of ME1, ME2 and ME4](bug-mf1-to-mf5-watermark-regressions.md) |
| MG1 | Fixed | [The record of a term delayed its first vote on entries](bug-mg1-term-record-delays-vote-on-entries.md) |
| MG4 | Fixed | [A relocated validator adopted another's watermark of d22e779](bug-me4-relocated-validator-adopts-obsolete-watermark.md) |
| MH1 | Fixed | [One restored watermark overrode intact ones](bug-mh1-restored-watermark-overrides-intact-ones.md) |
| MH2 | Fixed | [An absent leader certified a vote that its signers had dropped](bug-mh2-absent-leader-certifies-dropped-vote.md) |
| MH3 | Fixed | [Reinstalled validators forgot votes that a leader still held](bug-mh3-reinstalled-voters-forget-held-votes.md) |
| MJ1 | Fixed | [Relocated validators with data of version 3 adopted another's watermark of d22e779](bug-mj1-upgraded-data-adopts-ownerless-watermark.md) |
| MJ4 | Fixed | [A validator that had the entry vouched for a dropped chain](bug-mj4-witness-vouches-for-dropped-chain.md) |
| MK1 | Fixed | [A retried upgrade ignored the watermarks that d22e779 had written since the first attempt](bug-mk1-retried-upgrade-ignores-later-watermark.md) |
| N1, R8, H1 | Fixed | [The ledger wrote entries that no verifier accepted](bug-n1-waiver-of-quarantined-lineage.md) |
| N2 | Fixed | [A redaction made unrelated history unreadable](bug-n2-redaction-withholds-unrelated-history.md) |
| N4 | Fixed | [A hanging object store stopped the local watermark](bug-n4-hanging-object-store-stops-watermark.md) |
| N5 | Fixed | [A restart dropped committed blocks](bug-n5-restart-drops-committed-blocks.md) |
| N6 | Fixed | [A repaired block made the next start drop every later block](bug-n6-repaired-block-drops-later-blocks.md) |
| N7 | Fixed | [A restart at the end of an epoch stopped the log](bug-n7-restart-at-epoch-end-stops-log.md) |
| N8 | Fixed | [`history_complete` was reported before repaired shards were synced](bug-n8-complete-before-sync.md) |
| N9 | Fixed | [`history_complete` ignored stored proposals](bug-n9-complete-omits-pending-shards.md) |
| N10 | Fixed | [`least_redundancy` was too high after a shrink](bug-n10-redundancy-ignores-earlier-codes.md) |
| N11 | Fixed | [One liar completed `member handover` for others](bug-n11-liar-completes-handover.md) |
| N12 | Fixed | [A restart deleted the last copy of history](bug-n12-restart-evicts-unarchived-history.md) |
| N13 | Fixed | [Corruption that the scrub had found was forgotten](bug-n13-scrubbed-corruption-is-forgotten.md) |
| N15, N62, N100 | Fixed | [`recover` relied on an outdated anchor](bug-n15-n62-n100-stale-anchor.md) |
| N16, N88, N99 | Fixed | [`recover` failed on throttled, unresponsive and shared stores](bug-n16-n88-n99-recover-faulty-stores.md) |
| N18 | Fixed | [A corrupt snapshot part voided all later snapshots](bug-n18-snapshot-parts-not-scrubbed.md) |
| N19 | Fixed | [A corrupt tree node stopped sealing](bug-n19-corrupt-tree-node-stops-sealing.md) |
| N20 | Fixed | [Two restarts lost rationales](bug-n20-rationales-lost-after-restart.md) |
| N21 | Fixed | [A late upload lost rationales after a parameter change](bug-n21-late-build-uses-current-parameters.md) |
| N23 | Fixed | [One pushback got a working lineage waived](bug-n23-pushback-waives-lineage.md) |
| N24 | Fixed | [A burst that filled `max_concurrency` got a busy lineage waived](bug-n24-probe-beyond-max-concurrency.md) |
| N26 | Fixed | [A commit despite a lineage's recorded dissent](bug-n26-commit-despite-unconfirmed-dissent.md) |
| N27 | Fixed | [`judge collect` recorded an outage as abstentions](bug-n27-collect-records-outage.md) |
| N28 | Fixed | [`judge collect` recorded votes under other validators](bug-n28-collect-attributes-votes.md) |
| N29, N30, H4, H5, N54 | Fixed | [Late retries that missed their first decision](bug-n30-late-retry-decided-twice.md) |
| N31, N57, N50, P5 | Fixed | [Quorums that were not `f+1` validators](bug-n31-one-validator-counts-twice.md) |
| N32, N56 | Fixed | [Retired committees at the online gate](bug-n32-executor-accepts-retired-checkpoint.md) |
| N33 | Fixed | [A citation inside a record met an obligation](bug-n33-citation-inside-a-record.md) |
| N34 | Fixed | [A deletion passed for another account](bug-n34-deletion-in-other-account.md) |
| N35 | Fixed | [A grant was certified for one account and applied to another](bug-n35-grant-in-other-account.md) |
| N36 | Fixed | [A sensitive rule hid port 22 from `0.0.0.0/0`](bug-n36-sensitive-rule-hides-violation.md) |
| N37 | Fixed | [A grant on an incomplete ARN committed](bug-n37-incomplete-arn.md) |
| N38 | Fixed | [Grants of permission-changing actions committed](bug-n38-permission-changing-grant.md) |
| N39 | Fixed | [Three rules that overlap in part exceeded a /24](bug-n39-overlapping-port-ranges.md) |
| N40 | Fixed | [Removing a protection tag was exempt](bug-n40-protection-tag-removal-exempt.md) |
| N41 | Fixed | [`resolve --plan` approved a foreign change that passed the gate alone](bug-n41-foreign-change-in-plan.md) |
| N42 | Fixed | [A decision with a large receipt could not be labelled or resolved](bug-n42-large-receipt-cannot-be-labelled.md) |
| N43 | Fixed | [`governance show` and `sign` hid fields of a policy](bug-n43-draft-review-omits-fields.md) |
| N44 | Fixed | [An agent's abstention reason switched off the attempt limit](bug-n44-agent-reason-evades-attempt-limit.md) |
| N45 | Fixed | [No canary was decided while commits continued](bug-n45-canaries-undecided-while-commits-continue.md) |
| N46 | Fixed | [A validator that endorsed every canary was not excluded](bug-n46-canary-endorser-not-excluded.md) |
| N47 | Fixed | [Canaries reported the wrong hypothetical outcome](bug-n47-canary-outcome-without-confirmations.md) |
| N48, N102 | Fixed | [`recount` excluded the wrong validators, or aborted](bug-n48-n102-recount.md) |
| N49, N51, N52, N112, G7 | Fixed | [Searches that did not prove what they said](bug-n49-stale-search-proves-absence.md) |
| N53 | Fixed | [A repeated action that had left the hot window](bug-n53-repeated-action-after-window.md) |
| N55 | Fixed | [A shorter execution window expired earlier commits](bug-n55-shorter-execution-window.md) |
| N58 | Fixed | [A damaged cursor restarted the executor at index 0](bug-n58-executor-accepts-damaged-cursor.md) |
| N59 | Fixed | [The example agent endorsed after its model read 4,096 tokens of 117 KB](bug-n59-agent-endorses-truncated-prompt.md) |
| N60 | Fixed | [A revoked client read later evidence](bug-n60-revoked-client-reads-later-evidence.md) |
| N61 | Fixed | [A redacted item was uploaded after its redaction](bug-n61-redacted-item-uploaded.md) |
| N63 | Fixed | [Addresses, notes and reasons enter entries without a scan](bug-n63-notes-and-reasons-are-not-scanned.md) |
| N64 | Fixed | [Sensitive values entered the log](bug-n64-sensitive-values-enter-log.md) |
| N65 | Fixed | [The scan misses Kubernetes Secrets, ordinary passwords, dumps and undecodable streams](bug-n65-scan-misses-ordinary-secrets.md) |
| N66 | Fixed | [A certificate written through a link was readable by all](bug-n66-certificate-through-link.md) |
| N67 | Fixed | [One client's expiring requests stopped the log](bug-n67-expiring-requests-stop-the-log.md) |
| N68 | Fixed | [Canceled evidence reads stopped commits](bug-n68-canceled-reads-stall-commits.md) |
| N69 | Fixed | [A predicate in `JudgeCase` evaded the cost limit and stopped the log](bug-n69-predicate-evades-cost-limit.md) |
| N70 | Fixed | [An epoch change stopped the log while the object stores were down](bug-n70-epoch-change-waits-for-object-stores.md) |
| N71 | Fixed | [Adding a validator stopped all with a small hot window](bug-n71-growth-stops-small-hot-window.md) |
| N72 | Fixed | [Validators that missed an epoch delayed commits after a heal](bug-n72-epoch-poll-delays-commits.md) |
| N73 | Fixed | [Large scopes stopped commits at each configuration change](bug-n73-large-scopes-stall-commits.md) |
| N74b | Fixed | [An overfull window trimmed unsealed entries](bug-n74b-full-window-trims-unsealed-entries.md) |
| N75 | Fixed | [Claims entered a full hot window without limit](bug-n75-claims-exceed-the-hot-window.md) |
| N76 | Fixed | [Sealing stopped after a shrink with `t` object stores down](bug-n76-sealing-stops-after-shrink.md) |
| N77 | Fixed | [Some founders did not rejoin after a lost disk](bug-n77-founder-cannot-rejoin.md) |
| N78 | Fixed | [New votes with the same verdicts did not renew a profile](bug-n78-recollected-votes.md) |
| N79 | Fixed | [A returning lineage never judged the proposals that waited for it](bug-n79-returning-lineage.md) |
| N80 | Fixed | [A rate limit escalated valid proposals at their first deadline](bug-n80-rate-limit-escalates.md) |
| N81 | Fixed | [A backlogged proposal escalated when its last endorsements arrived](bug-n81-backlog-escalates-before-confirmations.md) |
| N83 | Fixed | [A stalled disk buffered writes without limit](bug-n83-stalled-disk.md) |
| N85 | Fixed | [One client filled `max_pending_per_ingress`](bug-n85-one-client-fills-the-pending-limit.md) |
| N86, N87 | Fixed | [Clients on a slow link or a slow validator](bug-n86-hedges-starve-slow-link.md) |
| N87 | Fixed | [Slow object stores made `search` time out](bug-n87-slow-object-stores-fail-search.md) |
| N89, N113 | Fixed | [The JavaScript client hung, or timed out](bug-n89-javascript-client-hangs-or-times-out.md) |
| N90 | Fixed | [The secret scan panics on a truncated escape](bug-n90-secret-scan-panics.md) |
| N91 | Fixed | [One saved plan had a different digest in each command](bug-n91-unstable-plan-digest.md) |
| N92 | Fixed | [Identifiers and password metadata are refused as credentials](bug-n92-identifiers-refused-as-credentials.md) |
| N95 | Fixed | [Targeted plans were rejected as edited](bug-n95-targeted-plan-rejected.md) |
| N96 | Fixed | [A policy's update collided with itself](bug-n96-policy-collides-with-itself.md) |
| N97 | Fixed | [`allowed_account_ids = [var.x]` bound no account](bug-n97-allowed-account-variable.md) |
| N98 | Fixed | [The gate's timeout ended `show -json`](bug-n98-timeout-ends-show.md) |
| N101 | Fixed | [`get ID` failed for archived entries under `--read-only`](bug-n101-read-only-get-by-id.md) |
| N103 | Fixed | [A removed operator's signature displaced a valid one](bug-n103-removed-operator-displaces-signature.md) |
| N104 | Fixed | [A change was accepted during an incomplete handover](bug-n104-change-during-handover.md) |
| N105 | Fixed | [After a replacement, the votes file in force was refused](bug-n105-votes-file-after-replacement.md) |
| N106 | Fixed | [`--byzantine` could not change `f` of a calibrated log](bug-n106-byzantine-count.md) |
| N108 | Fixed | [Parameter limits were skipped until the upgrade was signed](bug-n108-parameter-limits-before-upgrade.md) |
| N109 | Fixed | [A draft of 5,000 resolutions outgrew the file limit](bug-n109-resolution-draft-size.md) |
| N110 | Fixed | [An action of 85 KB was refused](bug-n110-action-field-limit.md) |
| N111 | Fixed | [Clients refused a bundle within a raised limit](bug-n111-bundle-within-raised-limit.md) |
| N114 | Fixed | [The JavaScript and Go verifiers disagreed](bug-n114-javascript-and-go-verifiers-disagree.md) |
| N115 | Fixed | [`resolution_of` ignored `wait_ms`](bug-n115-resolution-lookup-ignores-wait.md) |
| N116 | Fixed | [A usage error ignores --json](bug-n116-usage-error-ignores-json.md) |
| N117 | Fixed | [A lineage that erred as calibrated was reported as deviating](bug-n117-sound-lineage-reported-as-deviating.md) |
| N118 | Fixed | [An agent could recognize every calibration case](bug-n118-agent-recognizes-calibration.md) |
| OA1 | Fixed | [`status` counted excluded validators as usable](bug-oa1-status-ignores-exclusions.md) |
| OA2 | Fixed | [`judge collect --generate` failed on an upgraded log](bug-oa2-generated-cases-after-upgrade.md) |
| OA3 | Fixed | [A validator that could not write its watermark counted as healthy](bug-oa3-unwritable-watermark-counts-as-healthy.md) |
| OA4 | Fixed | [`log` failed at random after retention](bug-oa4-log-starts-at-deleted-entry.md) |
| OA5 | Fixed | [A read-only backup ignored later deletions and redactions](bug-oa5-oa8-backup-ignores-later-anchor.md) |
| OA6 | Fixed | [A change of weight or lineage refused every collected votes file](bug-oa6-weight-change-refuses-votes.md) |
| OA7 | Fixed | [`--retained-votes` installed profiles from failed judge calls](bug-oa7-retained-votes-accept-failed-calls.md) |
| OA9 | Fixed | [Uploads of rationales cleared the object store's error](bug-oa9-rationale-uploads-clear-the-store-error.md) |
| OA11 | Fixed | [Sporadic S3 errors repeated the check of all objects](bug-oa11-sporadic-errors-repeat-the-sweep.md) |
| OB1 | Fixed | [The handover omitted spooled rationales](bug-ob1-handover-omits-spool.md) |
| OB2 | Fixed | [The successor's own slow upload ended the wait for a handover](bug-ob2-slow-upload-ends-handover.md) |
| OB3 | Fixed | [A redaction removed equal rationales of other entries from the shards](bug-ob3-redaction-removes-equal-texts.md) |
| OB4 | Fixed | [A hanging object store counted as a holder](bug-ob4-hanging-store-counts-as-holder.md) |
| OB5 | Fixed | [A removal soon after a redaction lost rationales of other entries](bug-ob5-removal-after-redaction.md) |
| OB6 | Fixed | [One failed read left the archive alert firing](bug-ob6-failed-read-back-leaves-alert-firing.md) |
| OB7 | Fixed | [`preflight` passed another validator's data](bug-ob7-preflight-passes-foreign-data-directory.md) |
| OC1 | Fixed | [`judge cases --since` exported a harmful case as valid](bug-oc1-since-lets-approval-override-label.md) |
| OC2 | Fixed | [`canary --generate` named the policies of genesis](bug-oc2-generated-canaries-name-genesis-policies.md) |
| OD1 | Fixed | [`status --json` omitted `missing_supplements`](bug-od1-status-omits-missing-supplements.md) |
| OD3 | Fixed | [`status` reported a recovered lineage as blocking](bug-od3-recovered-lineage-stays-blocking.md) |
| OD4 | Fixed | [A running departed validator made a read-only backup unreadable](bug-od4-departed-validator-makes-backup-unreadable.md) |
| OD5 | Fixed | [The history was unreadable if a new epoch never certified a block](bug-od5-epoch-without-block-is-unreadable.md) |
| OD7 | Fixed | [Restored founders exited instead of waiting for a later member](bug-od7-restored-founders-exit-before-later-member.md) |
| OE1 | Fixed | [`audit --state` failed once retention had deleted its last entry](bug-oe1-audit-state-fails-after-retention.md) |
| OE3 | Fixed | [`preflight` passed moved data without a watermark](bug-oe3-preflight-passes-data-without-watermark.md) |
| P8 | Fixed | [Fingerprints gave false attempts to new changes](bug-p8-false-cooldown-counts.md) |
| P16 | Fixed | [Memory grew by 6 MiB a minute, and once exceeded the budget](bug-p16-memory-grows.md) |
| P18 | Fixed | [No term started if three rounds took more than 2.1 s](bug-p18-slow-rounds-start-no-term.md) |
| P19 | Fixed | [One lost bundle stopped the log](bug-p19-lost-bundle-stops-sealing.md) |
| P21 | Fixed | [A liar could end a term with the complaints of restarted validators](bug-p21-restarted-validators-complain.md) |
| P25 | Fixed | [The example agent voted on a prompt that may have been truncated](bug-p25-agent-without-usage.md) |
| R1 | Fixed | [`governance suspend` reported an earlier entry](bug-r1-suspend-reports-earlier-entry.md) |
| R2 | Fixed | [A key rotation stopped a moved cluster](bug-r2-key-rotation-stops-moved-cluster.md) |
| R4 | Fixed | [`status` passed after the revocation of an obligation's only attestor](bug-r4-status-after-attestor-revocation.md) |
| R5 | Fixed | [`--place-hold` released an earlier hold of the same name](bug-r5-place-hold-releases-hold.md) |
| R6 | Fixed | [A resumed audit passed a log that was rolled back](bug-r6-audit-resumes-on-rolled-back-log.md) |
| R7 | Fixed | [`preflight` passed another log's genesis against a running cluster](bug-r7-preflight-passes-foreign-genesis.md) |
| R9 | Fixed | [Restored founders never found the validator that had the log](bug-r9-restore-misses-joined-validator.md) |
| R11 | Fixed | [`recount` and `redact` read a stale log](bug-r11-redact-and-recount-read-stale-log.md) |
| R12 | Fixed | [A backup from before a key rotation could not be read](bug-r12-backup-unreadable-after-key-rotation.md) |
| RA1 | Fixed | [A postponed parameter change made judges assess proposals twice](bug-ra1-postponed-change-judges-proposals-twice.md) |
| RA2 | Fixed | [A partition of 7 s discarded the judge calls in progress](bug-ra2-short-partition-discards-judge-calls.md) |
| SB1 | Fixed | [Limits that do not fit a small `memory_bytes`](bug-sb1-sb3-sb4-small-memory-budgets.md) |
| SB2 | Fixed | [One client's compressible bundles closed admission for the others](bug-sb2-compressible-bundles-close-admission.md) |
| SB5 | Fixed | [A Go client with one endpoint stalls after an overload](bug-sb5-client-with-one-endpoint-stalls.md) |
| SB6 | Fixed | [Clients retried a bundle that no validator had the memory for](bug-sb6-client-retries-a-bundle-above-the-memory-budget.md) |
| SC1 | Fixed | [After an overload, one liar kept a Go client paced](bug-sc1-liars-control-a-clients-rate.md) |
| SC2 | Fixed | [The queue of TLS handshakes locked out new clients](bug-sc2-handshake-queue-locks-out-clients.md) |
| SC3 | Fixed | [With slow evidence and a light load, a quarter of the calls timed out](bug-sc3-shared-backoff-fails-calls-during-slow-evidence.md) |
| T1 | Fixed | [A member `terraform.plan` bypassed the list of known actions](bug-t1-plan-member-bypasses-action-list.md) |
| T2 | Fixed | [A valid predicate no longer compiled](bug-t2-computed-index-does-not-compile.md) |
| T3 | Fixed | [`judge collect` hid errors that are final for live proposals](bug-t3-collect-hides-case-errors.md) |
| T4 | Fixed | [New access counted as a narrowing](bug-t4-new-access-counts-as-narrowing.md) |
| T5 | Fixed | [A sensitive value entered the log through default tags](bug-t5-sensitive-default-tags-enter-log.md) |
| T7 | Fixed | [Calibration requests always expired in 60 s](bug-t7-calibration-expiry.md) |
| T8 | Fixed | [An agent's error evaded the attempt limit](bug-t8-agent-error-evades-attempt-limit.md) |
| T9 | Fixed | [A combined rule revealed a sensitive port](bug-t9-sensitive-port-leaks-through-split.md) |
| T10 | Fixed | [An unconverted index bound the wrong account](bug-t10-unconverted-index-binds-wrong-account.md) |
| U1 | Fixed | [A view of the page is outdated without a mark](bug-u1-view-is-silently-outdated.md) |
| U2 | Fixed | [Repeating a search or an index sends no request](bug-u2-repeated-search-sends-no-request.md) |
| U3 | Fixed | [A search seems to show that an approved, applied change never happened](bug-u3-search-misses-approved-and-applied-changes.md) |
| U4 | Fixed | [Lists omit a harmful label that is on another page](bug-u4-lists-omit-harmful-labels.md) |
| U5 | Fixed | [A group of escalations vanishes with its latest member](bug-u5-group-vanishes-with-its-latest-member.md) |
| U6 | Fixed | [The page and explain omit withdrawals, denied claims and labels](bug-u6-explain-omits-withdrawals.md) |
| U7 | Fixed | [An edited address, or a search on a stopped cluster, shows a false state](bug-u7-edited-address-shows-false-state.md) |
| W2 | Fixed | [Some simulator tests depend on their seed](bug-w2-simulator-tests-depend-on-their-seed.md) |
| W2 | Fixed | [The race run skipped the slow peer](bug-w2-race-run-skips-slow-peer.md) |
| W3 | Fixed | [The chaos checker excused too much](bug-w3-checker-excuses-too-much.md) |
| W4 | Fixed | [The leak test and the archive test were loose](bug-w4-leak-and-archive-tests-are-loose.md) |
| W5 | Fixed | [Fault runs omitted retention and most operators' actions](bug-w5-fault-runs-omit-governance.md) |
| X1 | Fixed | [After a removal, rationales kept only one copy](bug-x1-removal-leaves-rationales-with-one-copy.md) |
| X2 | Fixed | [A missing or mistyped member evaded the check of approvals](bug-x2-type-error-evades-approval-check.md) |
| X3 | Fixed | [The example of `declog dev` was refused after the upgrade of the policies](bug-x3-dev-example-refused-after-policy-upgrade.md) |
| X4 | Fixed | [Recover ignored all current stores, and wrote redacted evidence](bug-x4-recover-prefers-departed-stores.md) |
| Y2 | Fixed | [Restored founders with corrupt watermarks began a second history](bug-y2-corrupt-watermark-fork.md) |
| Y3 | Fixed | [A read-only first-start marker let reinstalled founders fork](bug-y3-read-only-marker-fork.md) |
| Y4 | Fixed | [After a removal, a change was accepted during an incomplete handover](bug-y4-removal-skips-handover-check.md) |
| Y6 | Fixed | [`--upgrade` skipped the limit on `leader_timeout_ms`](bug-y6-upgrade-skips-leader-timeout-limit.md) |
| Y7 | Fixed | [An account ID with a leading zero bound nothing](bug-y7-account-with-leading-zero-escalates.md) |
| Y8 | Fixed | [`preflight` failed a reinstalled founder of a moved cluster](bug-y8-preflight-of-reinstalled-moved-host.md) |
| Z1 | Fixed | [One client's queued scans delayed other clients' large bundles](bug-z1-queued-scans-delay-other-clients.md) |
| Z2 | Fixed | [Other spellings of a Kubernetes Secret entered the log](bug-z2-kubernetes-secret-variants-enter-log.md) |
| Z4 | Fixed | [The page refused searches on read-only validators](bug-z4-page-refuses-search-on-read-only-validators.md) |
| Z5 | Fixed | [A view whose request hung was not marked as outdated](bug-z5-hanging-request-leaves-view-unmarked.md) |
|  | Fixed | [A clock error logged a false `outage_ended`](bug-clock-error-ends-an-outage.md) |
|  | Fixed | [A credential in a policy, exemption or name entered the log](bug-governance-texts-are-not-scanned.md) |
|  | Fixed | [A cut-off read-only validator passed the read barrier](bug-read-only-validator-passes-read-barrier.md) |
|  | Fixed | [A date without hyphens made a grant last one hour](bug-date-without-hyphens-shortens-grant.md) |
|  | Fixed | [A diverged validator kept voting and serving](bug-diverged-validator-keeps-voting.md) |
|  | Fixed | [A read-only `audit` failed on backups of different times](bug-ab-backups-of-different-times.md) |
|  | Fixed | [A redaction could keep a proposal pending forever](bug-redaction-during-the-wait-for-confirmations.md) |
|  | Fixed | [A replaced leader kept overdue ballots](bug-replaced-leader-keeps-overdue-ballots.md) |
|  | Fixed | [A restarted ingress admitted a full burst](bug-restart-admits-a-full-burst.md) |
|  | Fixed | [A single resolution failed although the earlier answer was the same](bug-repeated-answer-fails-single-resolution.md) |
|  | Fixed | [An ephemeral resource with `count = 0` escalated its plan](bug-ephemeral-resource-without-instances.md) |
|  | Fixed | [An exempt alarm could overwrite an existing one](bug-exempt-alarm-overwrites-alarm.md) |
|  | Fixed | [An idle replica kept a second copy of the catalog](bug-idle-replica-keeps-buffers.md) |
|  | Fixed | [Each start left 4 MiB outside the hot window's count](bug-restarts-leave-preallocated-space.md) |
|  | Fixed | [Lost evidence made `redact` fail for every other entry](bug-ab-lost-evidence-blocks-redaction.md) |
|  | Fixed | [Oversized Bloom filters made a segment unsearchable](bug-oversized-filters-fail-search.md) |
|  | Fixed | [Seals kept an idle log busy](bug-seals-keep-an-idle-log-busy.md) |
|  | Fixed | [Simulated evidence was refused by a cluster with the earlier policies](bug-simulated-evidence-of-earlier-policies.md) |
|  | Fixed | [Some spellings in a `match` made JavaScript reject valid receipts](bug-cel-literals-fail-javascript.md) |
|  | Fixed | [The backlog of a returning lineage escalated at its deadline](bug-backlog-after-an-outage-escalates.md) |
|  | Fixed | [The fix of P1 kept a validator with an intact object store incomplete](bug-ab-intact-store-awaits-rationales.md) |
|  | Fixed | [The storage tests could deadlock](bug-flaky-crash-recorder-deadlock.md) |
|  | Fixed | [Timeouts of a lineage's judges evaded the attempt limit](bug-judge-timeouts-evade-the-attempt-limit.md) |
|  | Fixed | [`TestEvaluateOnClusters` failed at random](bug-flaky-live-evaluation-test.md) |
|  | Fixed | [`TestQuietClientUsesOneIngress` failed on busy CPUs](bug-flaky-quiet-client-test.md) |
|  | Fixed | [`dev` did not start after an edit of its genesis](bug-dev-with-edited-genesis.md) |
|  | Fixed | [`member prepare` marked a first start for a key that had signed](bug-member-prepare-repeats-first-start.md) |
|  | Fixed | [`preflight` failed on busy peers](bug-flaky-preflight-of-busy-peers.md) |
|  | Fixed | [`record` refused a deletion plan older than 24 hours](bug-record-refuses-old-deletion-plan.md) |
|  | Fixed | [`status` exited with 0 on a cluster that could not commit or serve its history](bug-status-exits-with-0.md) |
