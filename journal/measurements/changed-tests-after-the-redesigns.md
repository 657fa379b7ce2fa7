# Changed tests after the redesigns

A model that wrote none of the code read every changed or deleted test between `b4995195` and `14386a94`. [The earlier review](changed-tests-of-version-6.md) ends before that.
The verdicts are model-labelled. Rows that name no run rest on reading alone.

## Restored

| Test | What was lost | Now |
|---|---|---|
| `ThreeGatewaysExecuteEachCallAtMostOnceUnderFaults` | `02fed813` restarted all instances before the last call, and raised its wait to 30 s. If the upstream server truncates that call (about 1 request in 8), each of 20 retries takes the whole wait, 10 minutes in all. A run showed two such retries | The surviving instances send each last call once. Three runs took 16 to 37 s |
| `ConstantDelayIsNotOverload`, `RefusedBurstDoesNot…` | Both ignore the 10 s after the change. In that time the first has 31 refusals, at four times the original rate and a delay of 1.8 s | `transition_test.go` has the original rate, delay of 1.6 s and limits, from the first second. Nothing is refused, not even of the burst of 1,000, which waits for up to 4.9 s |
| `OverloadKeepsTheThroughput…`, `OverloadOfDistantValidators…` | Threefold instead of fivefold load, and no case with a rising delay | `FivefoldOverloadKeepsTheThroughput` has the three original cases and minimum rates. It gets 1,000, 923 and 2,000 per second |
| `LiarsCannotLowerTheLimitAndReportsExpire` | No test of an expiry | `OldCreditShows…`. A limit no longer expires; unresponsive validators are excluded instead |
| `OutageBeginsWhenNoMoreThanTheMinimumIsUsable`, `SilentLiarsCannotWaive…`, `OperatorsWaiverExcludes…`, `WaiverOfARemovedLineage…` | They ran only frozen code, or were cut or deleted, but the live ledger still has the threshold of an outage, the end of a waiver and the rule for a removed lineage | `outagebounds_test.go`. A mutant of each rule fails it |
| The rows `unsupported…` of `OmissionOfACitedItemEscalates` | Unchanged, but they now run only frozen code. The live ledger applies that rule to proposals that are pending at the upgrade | `UnsupportedObligationThatIsPendingAtTheUpgrade…`. A mutant fails it |
| `ScarceMemoryChangesNoOutcome` | A new setup, without a check that memory was scarce | It requires a call without its bundle |
| `EvidenceOfSlowJudgesLeavesMemory` | A majority of the calls instead of all | Less than 15% and 2% of the others. The exceptions are 107 beside 1,062 with slow judges, and 9 beside 1,146 with fast ones. "All" fails, because a share of memory now decides for each bundle |

## Accepted

| Test | Change | Verdict |
|---|---|---|
| The bound on the queue in an overload | At most 500 started at 1,000 per second became a p99 of 2 s until the decision | **Looser by design**: the window tolerates 800 ms above the base delay. At a delay of 200 ms, the median is 785 ms and the p99 1.4 s |
| `connectAs` in `server/api` | Retries four errors of a stalled validator until the test's timeout | **Looser.** These tests no longer notice a short stall of a healthy cluster, which only the simulator can tell from a starved process. The changed tests of a cut-off validator use no retries |
| `MemoryBudgetBoundsThePendingProposals` | 10 KiB per proposal instead of 48 | Both are the product's own estimate at the time, so the test does not check that estimate. With 48 KiB it fails with 31 pending proposals, against a limit of 30 |
| `waitForFailure` in the upgrade tests | Repeats a command for 2 minutes until it names the expected obstacle | Looser in time only. One success still fails the test |
| `ForgedAttemptsAreRemovedBeforeCountsAreHalved`, `PreparedStatementsSkipAnAttempt…` | Deleted | The live throttle counts only decisions, and its decay removes no attempt |
| `CorrectionRevokesTheExpiriesOfForgottenKeys`, `AutomaticWaiversLastOneHourPerDay`, other rows of versions 2 to 4 | Deleted | Rules of frozen code. `RevokedExpiryIsRefusedOnlyIf…` tests the live rule, and has the mutant |
| `ProbesPaceABurst…` | Deleted | The probes no longer exist. `BurstOfManyClients…` tests the promise. The other tests of fairness keep their limits |
| `listSegmentObjects` | Omits the signed digests | As strict: they are not segments, and `signeddigests_test.go` covers them |
| `handover_test.go` | A cluster instead of a table | As strict, for the new rule that compares the leader with its successors |
| `SlowRoundsCauseNoFurtherCopies…`, `OneRefusingHolder…`, `checkContent`, the tests of the salt | Counts by root again, 1.5 s instead of 3 s, no truncation without cause, V4-21 fixed | Stricter. The first three answer the earlier review |

## The frozen ledger

`internal/legacy/{ledger,ballot,rules}` differ from `a1a6e503` in imports, in deleted functions that only the server called, in decoding with the frozen schema, and in the handover to the live ledger.
`version5.binpb` equals a new build from that commit, byte for byte. Only the recorded histories and the tests of old versions detected an edit, so `TestFrozenSourcesAreUnchanged` now holds a digest of the sources.
The frozen code still calls `genesis`, `governance`, `policy` and `bundle`, which that digest does not cover.

The coverage of the ledger's tests with `-short` has six blocks that run in the frozen copy and not in the live one. Three are the rule for omissions above. Two return nil for an unknown configuration, and other packages call the last.
This comparison finds no condition that is only partly tested, and misses code that the freeze has reworded.

## CI

`.ci/run` ran with stubs in place of all tools. Each package was tested in exactly one stage, and one pattern divides `./integration` between two stages. The race detector has the same packages and tests as before.
A failure of each of 26 commands, at least one in every stage, gave exit code 1.
