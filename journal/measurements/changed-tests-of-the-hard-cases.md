# The changed tests of the hard cases, and four changes of the data plane

A model that wrote none of the code read every change to an existing test, script or mutant between 4b694c0c and 5a102343, and four changes of behavior against the [promises](../../docs/reference/promises.md).
It ran the tests that it changed, and five of the six changed mutants; the run of `statements follow the attempt to another block` did not finish in time. Everything else here rests on reading.

## Tests that had become weaker

| Test | What was lost | Now |
|---|---|---|
| The simulator's `findStatusError` | It also required `missing_shards` to be 0. That looks stricter, but tests use it as the *trigger* after which they check the shards or destroy a disk, so they no longer tested `history_complete` by itself. Among them are both `TestCompleteHistoryHasDurableShards…` and `TestReplacingEveryDiskInTurn` | **Restored.** Only the final check waits for `missing_shards`. The 28 tests that use the function pass |
| `TestPriorityGroupIsNotLimitedByTheWindowThatAFloodHasShrunk` | It had required exactly 9 of 20 starts. With 20 of 20, no bound on a priority group was checked | **Restored** with the new bound, 85 of 120 |
| The simulator's final check | It failed at once if a node reported a complete history and lacked anything. While `missing_shards` is above 0, it now waits instead | Lost for that interval. The end state must be as complete as before, and the directed tests above cover the report |
| `TestShortChangesOfTheLossCauseNoHandover` | The old test fails on the new code in both halves. A leader's spike lasts 1 s instead of 2 s, which follows the meter: it averages stolen time over 0.5 s instead of 2 s. But the successors were slow for half of the time, and are now slow for three quarters | Lost. A leader that always loses 30% now resigns for a successor that loses as much half of the time. That is a handover to a better host, at most once a minute, and no promise covers it |
| `TestProposalsAroundAChangeAreDecidedWithoutTheirClients`, now `…ByTheirFirstJudges` | The test itself submits the dropped proposals again. Its checks of the outcome, the epoch, the panel and the reused calls are unchanged | Lost with the mechanism. The frontend's replay of `Submit` is tested with scripted handlers, and on a real cluster only with `GetDecision`. **No test follows a dropped `Submit` through both** |
| The two scripts of V5-116 | They were the only check of the 10 s on real processes in those two scenarios. They were marked as racy expected failures | Lost. Two simulator tests bound each cause, at one leader timeout and at 2 s, with 7 and 16 validators instead of 34 and 64. The issue was closed on three runs |
| `TestRepairedAgentThatCannotAnswerTheProbeGetsCases` (L21) | The expected failure became a passing test, but only with a reference case | A log without a commit is not covered. The promises state that limit |

## Tests that are as strict

| Test | Why |
|---|---|
| `TestRepeatedEpochChangesLeaveAProposalItsLastAttempt`, now `TestEpochChangeLeavesAProposalItsLastAttempt` | Two drops of one proposal now count once, so it drops two proposals of the change. Its assertions are unchanged, and `TestProposalThatAnEpochDropsKeepsItsAttempts` covers the repeated drop |
| `TestProposalThatAnEpochDropsKeepsItsAttempts` (L30) | The expected failure asked for a count of 0 after the drop. The test has 1 until the retry is decided, and 0 after its commit. A count of 0 in between would have given a further draw |
| `TestHistoryIsCompleteAlthoughOneIngressWithholdsItsShards` | The same scenario, and an expected failure became a requirement. It passes because the field's meaning changed. `TestHistoryIsIncompleteIfAMissedShardIsNotRepaired` bounds that |
| `TestModelThatIsDegenerateAtTheStartFailsAsAProvider` (V5-30) | It requires the error that the expected failure lacked, and also the outage and the repair |
| `TestSizeOfAnAbsentBundleIsNotPolledAfterTheTimeout`, deleted | Nothing polls. `TestBundleThatUnpacksToALargeSizeIsReportedOnce` and `TestBundleUnpackedAfterItsStorageIsCountedAndRefundedUncompressed` cover the replacement |
| `TestPermitThatCannotFinishInTimeStartsOnlyInANearlyEmptyWindow` | The smallest window is 4 instead of 2, so the refusal is checked at its boundary |
| The admission's harness and cluster model | They set the same sizes in the new window, and report the ordered attempts. No limit of a test changed |
| `TestVersionMonitorNamesOnlyAnAuthenticatedPeerOfAnotherVersion` | The case of a later version is gone, because later releases keep the handshake of `BaseVersion` and connect. `TestRollingUpgrade` covers that. The case of a later epoch remains |
| `TestLostShareCombinesStolenTimeAndLateSleeps` | It still checks the last count of samples that is too small |
| `TestFloodOfAttemptsIsBoundedAndKeepsPendingPositions`, `TestPrepareEncodesThePendingProposals` | Only the setup or a field's name changed |
| The ledger's harness and random load | Stricter: they also rewind the snapshot's draft, and skip members |
| The simulator's judge | An unreadable case is the call's error instead of a panic, as in production |
| Four mutants with new text or paths | They remove the same rules |
| The mutant of a chain's end | Another test detects it, with the same message |
| The mutant of a dropped proposal's attempt | It removes the new count, and the same test detects it with the same message. Two further mutants guard the new rule |
| The checker of `chaos` | It also follows changes of parameters and of the version |
| All others | Imports, names, arguments, cleanup functions and benchmarks |

## Later changes

These were read, and not run.

| Test | Result |
|---|---|
| `TestStateDoesNotGrowWithHistory` | As strict for all earlier state. It leaves out the new `trace.Timelines`, whose own test overfills both rings and requires their exact lengths. The exemption is by type, so neither test would see a further field of that type grow |
| `TestLargeLabelIsOrderedInPartsAcrossALeaderChange` | As strict. The same padding is in a known field, and no assertion changed |
| `TestLossOfPayloadPartsCostsNoDecision` | Stricter in the loss: two parts instead of one, with the same term. They may be spread over four bursts |
| The tests of `checkUnrecordedDeletion` | As strict. The earlier assertion now follows the removal of the anchors that record the deletion, which was the tests' premise. A second recovery checks the stores with those anchors |

## Four changes of the data plane

None breaks a promise by design. Three had a small defect, each fixed with a test that failed before.

### A dropped proposal whose client has left

The promise covers a proposal once `Submit` with `detach` has returned, or `GetDecision` has reported `STORED`. Neither happens to a proposal that the end of the epoch may drop: a detached call waits for the decision, and the state stays `ORDERED`.
The server enforces both, so they hold for a client of release 0.5, whose manual also says to submit again after a timeout. That release did resubmit without the client, and the changelog and the manual state the change.

### Five seconds for a missed shard

A shard is tolerated only if the validator is not among those that the ledger counts as its holders, so a quorum of the current committee has it without that validator.
The rules of a membership change already assume no more than a quorum for the last entries, and an earlier epoch's shards are never tolerated. `least_redundancy` does not use the tolerance. So any `t` validators may still be lost after a handover.

**V6-372.** At the decision, the tolerance went by the shard root. If a validator had acknowledged one attempt, lost its disk and then missed a retry with the same root, the lost shard counted as missed.
`history_complete` could then be true for up to 5 s while the quorum lacked one holder. Each attempt with that root must now have been missed.

### A restart trusts its earlier verification

Rule C of the design keeps a forged *certificate* from becoming a trusted checkpoint. A replay already took certificates and blocks from the data directory on their checksums, and the stored range of heights is in the same log.
It covers only finalized blocks whose ballots were all valid. A rolled-back directory has a range that is true of its own blocks. Whoever can forge the range can forge the rest, and that validator counts as a liar.
A wrong result halts the validator at the next certified checkpoint. An orphan at a height in the range is trusted too, but is rolled back.

**V6-371.** The prefetcher matched a block by its payload, at the same or a *lower* height. A block just above the range that repeated the payload of an orphan in it thus had its forged ballots accepted, and that validator would have diverged and halted.
It takes lying leaders and a restart at that height. A unit test shows it, and no simulated run has. The heights must now be equal.

### Skipped members

The commit condition depends only on the endorsers, the pinned panel and the waiver, and `delta` already assumes the worst panel with the liars in it. Skipping adds no endorsement and changes no threshold.
A skipped validator's vote still counts. A commit that could await its dissent widens at once, any widening ends the skipping, and a canary asks all. Another bitmap in a retry is no new draw, because only the first available attempt takes votes.

A lying ingress can keep as many members from judging as the stage can spare, which is 4 of 32. Their rejections might have been ordered before the commit and have widened it, and now never are.
It could cause much the same by withholding their bundles, and a lying leader by delaying their ballots. The promises cover no such race.

**V6-370.** `skipped_members` had no limit of its size, unlike the attempt's other byte fields. A lying ingress could fill it up to the 256 KiB of a ballot, and every ledger and snapshot kept that while the attempt was pending. Above 32 bytes, the attempt is now invalid.
