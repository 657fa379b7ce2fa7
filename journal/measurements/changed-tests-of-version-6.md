# Changed tests of protocol version 6

A model that wrote none of the code compared the tests of release 0.5 (`a1a6e503`) with those of `0d463bd2`: the simulator, consensus, the API's rationales and the upgrades.
The verdicts are model-labelled. *Restored* means a run at `0d463bd2` with the original limit or setup, and with seed 0 unless another is named. Rows without such a run rest on reading alone.

## Verdicts

| Test | Change | Verdict |
|---|---|---|
| `SlowRoundsCauseNoFurtherCopiesOfRationales` | `1f589e9c` expects pushes per announcement instead of per shard root | **Loosened to hide a failure.** 240 roots take 964 copies, and the original rule allows 960. Validator 10 sends one vote with the same batch again after 2.0 s, and heights 29 and 32 order both. The new count accepts any number of such repetitions. Seeds 2 and 4 have none. No data is lost |
| `findRationale`, in all fault tests | `checkContent` accepts any prefix with the truncation marker, and any text that begins with `screeningPrefix`. It compared all bytes | **Looser than the design needs.** A text that is truncated without cause passes. No hidden failure is known. Only tests that reach a limit should accept a truncation |
| `SlowEvidenceDoesNotChangeTheLeader` | 32 more requests at one ingress | Workload changed to pass, but the setup was unreliable. Restored, it passes with seeds 0, 1, 2, 4 and 5, and with seed 3 no ingress fills. The assertions are unchanged, under more load |
| `OneRefusingHolderWithoutASpareStopsNoCommit` | 3 s instead of 1 s for the first commit | Looser, justified. It takes 2.35 s. Holders no longer send refusals, so the author waits for its timeout, as a silent holder could make it do in 0.5. The next commit has 1 s, and both need all texts |
| `LiarStoresNoMoreThanItsBudgetOfRationales` | 24 MiB instead of 16, or 8 without announcements | Looser, justified. A push precedes its ballot, so the holder's quota adds to the ledger's budget. Both bounds are tight |
| `EverySignedRationaleIsDurable`, `VoteWaitsWhileItsRationaleCannotBeDispersed` | A vote may be sent before its text is durable. Only a rejection must be synced | Looser, justified by deferred votes. `VoteCountsOnlyWithADurableRationale`, the check of acknowledgements and the final read of all texts test the new promise |
| `RationaleOfAVoteThatIsOrderedAfterItsAuthorsCrashIsHandedOver` | `bbf8d266` cuts the author off after its acknowledgement, and no longer after its vote | Looser, justified. Restored, the entry lacks that endorsement, because with `f` = 0 the author is the only checker. `CrashAtEachStepOfABatch…` covers the earlier steps, without a removal |
| `DissentBecomesDurableWithoutAQuorum` | No longer requires that the text is sent | Looser, justified. A push needs a ballot, and a ballot needs a quorum. The final assertion is unchanged |
| `DecisionsInThreeRegionsTakeFewRoundTrips` | 8 round trips with texts | As strict: the original case without texts keeps 7. With batches, the median is 627 ms against the original 560 ms. With inline texts (seed 1) it is 546 ms |
| `runUntilPruned` | Also waits for the other segments of that deletion | As strict. Restored, two of its three tests recover during the deletion, and restore an entry that they expect to be gone |
| `HistoryIsCompleteAlthoughOneAuthorWithholds…` (V5-431) | The expected failure moves to evidence, with more load | As strict. The case of rationales also passes restored, but because `history_complete` now ignores the last 5 s of bundles. The bug stays open |
| `rationalelatency_test.go` | Deleted | Stricter. The three original tests now have texts and keep their limits. V5-372 records a miss with seed 2, which no test marks |
| `InvalidProposalGetsNoVote` | A block with a wrong checkpoint is stored | Looser, justified. The write overlaps the execution. It still gets no vote, and the stored view is now checked |
| `UpgradeFromVersion2` to `4`, `Upgrade` | A pending valid proposal ends as `uncalibrated`, and the test replaces the profile | Looser, justified by V5-12 and stated in the changelog. Only version 5 still commits a pending proposal |
| `UndatedProposal…`, `UndatedEscalation…` | Every undated proposal is refused after a deletion | Stricter: V5-490 is fixed |
| `BundleWithoutChecksNeverBecomesDurable` | Deleted | As strict: `MiscodedBatchNeverBecomesDurable` |
| `RationalesOf64Validators…` | Measures until the decision, after one more commit | As strict for the votes that decide. It also passes without that commit |
| `RedactionAfterTheLossOfTheAuthor…` | New timing, and an inline case | As strict |
| Tests of omitted rationales, of stalled dispersals and of V5-463 | Require inline or truncated texts, within the same timeouts | Stricter |
| The rest of `ecae8bb6` and `bbf8d266` | Setups of new tests | No test of 0.5. `FaultyAuthorsAndHoldersDelayNoDecision` skips the first 3 s, and several checks for inline texts skip entry 0 |

Directed scenarios use seed 0, and even seeds clear `InlinesSmallCuts`, which a real node always sets. That tests batches, but by default no such scenario has the shipped setting.
`OneRefusingHolder…` fails with seed 1, because it expects batches.

## Promises

| Subject | Release 0.5 | Version 6 | In `promises.md` |
|---|---|---|---|
| A vote's text | Durable before the vote is sent | Durable before the vote is in an entry. A deferred rejection blocks a commit without it, and its text can be lost with its author (`UNRECORDED_DISSENT`) | Overstated: "No fault and no load removes the text of an honest judge" holds only for votes on an entry |
| A liar's storage | 16 MiB and 16 KiB/s | Hot windows take another 8 MiB and 32 KiB/s. Each member takes 4 MiB and 8 KiB/s from a departed validator | Only the 32 KiB/s was added |
| A holder that refuses, with no spare validator | First commit within 1 s | Within 3 s | Not stated, nor was it for 0.5 |
| A proposal that is pending at the upgrade | Commits | Escalates if its profile is outdated | Not stated. The changelog has the upgrade step |
