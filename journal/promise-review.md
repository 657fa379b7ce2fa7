# Review of the promises

A reviewer who wrote none of the code read it against the brief and the manual, assuming at most `f` liars. Each suspected break got a directed test,
which failed before its fix. "Held" below means that reading found no attack, not that a new test was written. No random seeds were run beyond the default 40.

## Breaks

| Promise | Attack | Fix | Test |
|---|---|---|---|
| A log of version 1 continues | None needed. The import of its state overwrote the mutex that staged execution had just added, so the first block crashed the validator | The mutex is outside the replaced state | `TestReplayGivesTheCheckpointsOfTheRelease` |
| A retry returns the first decision | After the idempotency window, a lying ingress skips the search. The proposal was decided at indexes 1 and 153 | Checkers search too, and clients sign `undecided_at_ms` | `TestLyingIngressCannotHaveALateRetryDecidedAgain` |
| A faulty ingress costs about 1 s | One liar reports a storage delay of 49 days. It is the median of an idle cluster, honest validators hint it, and clients wait that long before a hedge | Above 300 ms, the median needs `f+1` reports | `TestFalseLoadReportNeitherDelaysHedgesNorStopsAdmission` |
| Hints name honest ingresses | Five liars report 1 ms, so each active honest ingress is excluded as slow | Only preferred ingresses set that median, and at most half of the validators are excluded | `TestFalseStorageDelaysCannotExcludeTheHonestIngresses` |
| Liars cannot throttle admission | `f` liars report no capacity. One honest validator that is short of memory then limits the cluster to 8 pending proposals | The limit needs more than `f` of one lineage, or more than `2f` | `TestLiarAndOneValidatorWithoutMemoryDoNotThrottleTheCluster` |
| A faulty ingress delays only its own attempts | A liar with a low index and a used-up widening budget orders copies of honest attempts. The lowest ingress paid, so their late panels did not widen | Any ingress of the attempt can pay, also for pulls | `TestValidatorWithoutWideningBudgetCannotDelayAnAttemptByOrderingItAgain` |
| Results come from a claim's holder | Any permitted client logged `applied`. After the execution window, any proposer or executor could, for any index | The ledger keeps a fingerprint of each unapplied claim | `TestOnlyTheHolderRecordsAResult` |
| Liars that weigh less than a minimum cannot remove the veto | With a minimum raised to 6 of 8, three liars fall silent and the lineage is waived. Derived minimums were safe | No automatic waiver in that case; the domain waits | `TestSilentLiarsCannotWaiveARaisedMinimum` |

Two smaller faults were fixed with the late retries. One client could occupy all searches of the archive; it now gets at most half, which has no test. With an idempotency window of seconds,
the Go client searched without end, because the ledger time of an idle log trails by more than a quarter of it. It now searches once before it sends.

## Choices

**Late retries.** The statement has a signature of its own, in the attempt. Adding it to the proposal's signature would have changed entries and both verifiers.
With a recent attestation, the Go client omits it and checkers do no further work. Without either, eight checkers search, and must finish within the evidence timeout.

**Holders.** A fingerprint has 10 bytes and is deleted when the claim is applied. If 2,000 single claims per second are never recorded, an hour of them takes 72 MB (computed).
Keeping them for the day in which `explain` looks for results would take 24 times that, so only the newest 32,768 outlive their pages. A later result is denied.

## What held

| Area | Attacks considered |
|---|---|
| Minimums and panels | Choice of the panel and the first stage, a new panel by a retry, replayed abstentions, endorsements that skip an evaluation on a restored ledger |
| Outages | Withheld and replayed reports, silent liars under derived minimums, a leader that starves a lineage, a replayed waiver, using up the hour |
| The gate | Replayed grants, a withdrawal in the same block, pruned and recreated pages, a search that omits `applied`, a hidden member of a group resolution, a receipt for other exemptions |
| The watermark | An unreadable copy, an inflated height from a peer, a start that lowers it |
| The leader monitor | False overdue ballots, and liars that raise the reference delay in their own terms |
| Staged execution and evidence batches | A prepared block that is orphaned or follows an action, a corrupt copy that precedes a push, a forged signature in a shared batch |

## Changed fault tests

| Change | Verdict |
|---|---|
| The settling wait became 3 times the decision deadline | Too lax. It is now the judge timeout plus the deadline plus 10 s, because a widening restarts the deadline, and at least the original 100 s |
| The watermark is left out of object comparisons | Necessary, but a start that lowered it would have passed. The rollback test now starts twice |
| The memory test has windows of 30 s, the execution window included, and waits 45 s | As strict: both of its mutants are detected |
| The chaos client waits 5 minutes instead of 20 s | As strict: no check used the timeout, and the 10 s after a heal count only commits decided after it. Fewer calls are abandoned, so that path gets less exercise |
| Longer waits for one idle block per second | The read barrier's mutant is detected. `TestRetriesOutliveTheDuplicateWindow` missed its mutant, because the key had not expired on the steady clock. It now waits for that, and asserts the gap |
| The overload refusal under slow evidence may take 5.8 s instead of 4 s | Weaker by that time, since a constant delay no longer counts as overload. The assertion on the term is unchanged |
| The straggler test with liars and eight down lost its p99 limit | Weaker: eight proposals could take any time. The 250 ms are back, except for a proposal that escalates after all working judges have answered. That exception was later removed |
| The dissent test requires the whole lineage's votes, not those of all validators | As strict: it now covers all eight lineages, and still needs one widening to all |
| The probe of the catch-up test is a firewall change | As strict: a deletion is meant to wait for the lineage |
| The bypass test checks the chosen panels instead of comparing latencies | Stricter |
| With `max_pending_per_ingress` 1, any new commit counts after a heal if the probe is refused for that limit | Changed by this review, and weaker for that value only. In parameter seed 19, commits resumed after 4 s, but the probe was last of seven at one decision per second. Later restored: the trace showed that retries of two proposals held all seven slots, which they no longer can |

## Limits that remain under defaults

- Liars and one slow honest member of their own lineage can still throttle admission. Three liars in a slow lineage can hide its overload.
- A whole cluster that is restored from copies less than 250 ms old passes the watermark.
- Rationales have one copy, and are lost with their author's object store.
- An offline gate knows of no claim or withdrawal, nor of a membership change that its epoch store lacks.
- Evidence that crashes a lineage's agents causes an outage, and so a waiver in the domains that continue.
