# Review of the promises

A model that wrote none of the code reviewed it against the requirements and the manual, assuming at most `f` liars and default settings. There were two reviews:
one before commit e7b79b9, and one of all that followed. Each break has a directed test, which failed before its fix.

## Verdicts

"By test" means that the reviewer ran a test that would fail otherwise. "By reading" means only that no attack was found.

| Promise | Verdict | Basis |
|---|---|---|
| 1. A commit has a certificate and is never lost | Held | By test: the seeds, the upgrade, recovery from object stores, and both verifiers |
| 2. No two honest validators differ at an index | Held for entries. Checkpoints differed after a restore; fixed | By test: the seeds, which now restore every snapshot of the first epoch |
| 3. Gap-free, verified reads | Held | By test for validators; the client's parallel reads by reading |
| 4. No commit without calibration or beyond a lineage budget | Held | By test: the seeds, and the rule's property tests |
| 5. Commits resume within 10 s | Broken in five ways; fixed | By test |
| A retry returns the first decision | Held | By test, also with a hot window below the idempotency window |
| No second draw | Held. The throttle could be bypassed; fixed | By test |
| Only validators that endorse most canaries are excluded | Broken; fixed | By test |
| Liars cannot frame a leader or throttle admission | Both broken; fixed | By test |
| One claimant, and none after a withdrawal | Held | By the ledger's tests; whole plans by reading |
| Governance, suspensions, epochs, roles and search | Held | By the seeds for the first three; roles and search are unchanged, and were not attacked again |
| Redacted evidence is withheld | Held for listed entries | By test for peers; by reading for clients |

## Breaks since e7b79b9

| Promise | Attack | Fix | Test |
|---|---|---|---|
| Equal checkpoints | None needed. After seal requests, a snapshot's own checkpoint had `ends_segment`, which no snapshot could restore. A validator that restarted or rolled back there computed another checkpoint | The snapshot contains it | `TestSealRequestsAreGrantedOncePerIntervalAtAnySnapshotInterval` |
| 5 | A liar in a lineage with minimum 0 stays responsive and never votes. Its panels waited 90 s for its dissent, although a later stage would not. A seed found it; 64 default judges have no such lineage | Such a stage widens like any late one | `TestSilentMemberOfALineageWithoutMinimumDoesNotStallItsPanels` |
| 5, exclusion | None needed. Only rejections lowered a score, so judges that abstain on three quarters of the canaries and endorse the rest were excluded. Seven of one lineage would stop the domain | Final abstentions lower it too, also in the deviation test | `TestLineageThatAbstainsOnMostCanariesIsNeitherExcludedNorDeviating` |
| 5, outages | None needed. After one group of late decisions, proposals that wait for a lineage kept the vote window at 20, which refuses their clients in every domain | The limit ends once decisions are timely | `TestVoteWindowEndsWhenDecisionsAreTimelyBesideWaitingProposals` |
| 5, slow evidence | A source answers just before each hedge, which raised the next hedge delay by a quarter, up to the limit of 30 s. Unsolicited responses discarded every measurement | The measured request is hedged without extension, and only awaited responses count | Both tests of package `hedge` |
| No framing | Five liars give the leader large overdue ballots, which take turns, and the followers small ones, which no full block excuses. With 70 ms of latency, 6 of 12 seeds lost an honest leader; now none | An offer states its size class, and the pool has a slot for each | `TestOverdueBallotsOfTwoSizesDoNotIncriminateAnHonestLeader` |
| The throttle | A lying ingress reports a throttled client's proposal as orphaned, and then orders it as a retry | A report passes the throttle too | `TestOrphanReportDoesNotAdmitAThrottledClient` |
| No throttling | One liar reports 1 ms to an idle ingress, which kept that as the distance between validators. Under overload, distant ones stored 1,596 of 2,000 per second | That value needs more than `2f` reports | `TestFalseDelayOfAnIdleClusterDoesNotThrottleDistantValidators` |

**Wrong guesses.** An estimate said that the framing needs an overload, and the test passed at 20 to 55 ms; only a sweep of the latency found it.
One slot in which a small ballot replaces a large one would have let liars starve the large one instead.
The checkpoint fault passed 550 seeds, because replicas restore few snapshots. With the new check, an existing scenario fails without the fix.

## Attacks that failed

| Area | By test | By reading only |
|---|---|---|
| One signature for ballot and vote | Forged ballots beside an unverified parent certificate; missing, added and rotated digests; agreement of both verifiers | A ballot replayed as a vote in another view or epoch |
| Blocks in parts | Lost parts | False offsets, parts from followers, many frames |
| Tallies and snapshots outside the loop | A prepared block that is orphaned; a cached group digest at other positions; every snapshot restored | An exclusion between the tally and its execution |
| Orphaned draws | Orphaned blocks under new keys, forged reports, retries | Reports that choose the panel |
| Early escalation | The condition is monotone; no tally escalates while endorsements could commit it | Unconfirmed rejections |
| Exclusion | Liars exclude only themselves | A leader that omits rejections; an exclusion that ends a quarantine |
| Admission and the leader monitor | False capacity in both directions; false round trips | False judge times, inflated counts of ordered attempts |
| Redaction and `recover` | Pulls and archive reads of listed bundles; version 1 segments | Forged manifest prefixes, cached items in a new bundle, `f` false anchors |
| Eviction | An undecided proposal whose partition is evicted | A crash before the copied shards are synced |
| Lazily validated keys | A weak client key | An expression that does not compile |

## Seeds

`go test ./internal/lab/sim -run Seeds -sim.first FIRST -sim.count COUNT`, with a random `FIRST`. The eight kinds of run together make about 2.5 runs per count.

| Commit | First | Count | Result |
|---|---|---|---|
| 7b2d8ef | 18597459; 24839047 | 150; 400 | Passed |
| b19e395 | 10064405 | 600 | Passed |
| 403693c | 12421690 | 1,500 | Panel seed 12421952 failed; see above |
| 7068f06 | 5806229 | 1,500 | Passed |
| 24d86a5 | 14820812 | 1,200 | Archive seed 14820880 failed; fixed, see below |
| e945501 | 3118232226 | 2 | Parameter seed 3118232226 failed; fixed, see below |
| With both fixes | 980443396 | 200 | Passed |

Each of the two seeds passes at its own commit with only its fix applied.

**Archive seed 14820880.** A liar's flood of ballots fills the hot window of 2 MiB, and the validators request a seal. That needed 32 blocks since the last snapshot,
which never happens with a snapshot interval of 12, and takes 32 s on an idle log with the default of 512. The ledger now grants the requests of more than `f` validators
at most once per 2 s of the steady clock, and snapshots contain that state. The seed commits 2.2 s after the heal.
Only new ballots count, because a lying leader could otherwise force snapshots by replaying honest requests. The ledger's `seal_test.go` tests all three rules.
A minimum of 4 blocks also passed the seed, but cannot fire at snapshot intervals up to 4, and allows a snapshot every few blocks under load.

**Parameter seed 3118232226.** Two liars, with `f` = 1, falsely check a forged attempt of a client's proposal, which makes it available. Each ingress attached the client's retry to it,
and waited forever after the ledger had removed it without an entry. An ingress now relies on an available attempt only if its signature is confirmed, or equals the one that the ingress verified.
Otherwise it orders its own, which removes the forged one (`TestRetryReplacesAnAvailableForgedAttempt`). So a retry with a new signature costs a push if at most `t` validators have checked or judged the first attempt.
The first suspects were wrong: the extended deadline only delayed the removal, and orphaned draws had no part.

## Changed fault tests

| Change since e7b79b9 | Verdict |
|---|---|
| The straggler test halved the latency of hard cases and discounted their pulls (7208d95) | **Weaker; restored**, and it passes. Without its one exemption, 3 of 9 other seeds have a proposal that only a validator that is down could commit |
| Two overload tests got 12 s of warm-up instead of 10 s, and 30 s of latency instead of 10 s (51db9d4) | **Weaker; restored** in 85402c4, which also shrinks the allowance for bursts that had failed the first |
| Five overload tests required 80% of the capacity instead of 90% (4d1260d) | **Weaker; restored**, and they pass |
| Deadline tests add `judge_timeout` abstentions; silent validators get 300 s; the ledger's drain waits as long | A replaced rule. As strict: the exact times are asserted, and a new test shows that `f` silent validators extend nothing |
| Seeds with more than `f` liars wait for the extended deadline (597165d) | Weaker only where nothing is promised. Those seeds now also forge attempts |
| Fault runs accept a throttled submission, and their clients allow for the judges' time (04e9e29) | As strict as the manual: the checker requires the cause of each throttling. With slow judges there are fewer retries |
| Fault runs postponed arrivals while the recorder was short of CPU time (7149ff6) | A lighter load; undone in e945501 |
| The drain, quarantine and cooldown tests use other votes | As strict: the old votes now escalate at once, and the assertions are unchanged |
| `TestLeadersThatOrphanTheirBlocksObtainOneDrawInAll` is removed | Replaced by three scenarios and four mutants for a stricter rule. The limit per term became one per client |
| The checker sees votes in messages instead of at the signer | As strict: it sees votes, the leader's own in certificates, and now those in ballots |
| History checks skip evicted entries, redacted bundles and anchors | As strict: evicted entries are read from the archive and their keys are checked; redaction has its own scenario |
| The receipt's size limits rose by 1,379 bytes | Weaker by exactly the new field, which is the price of the shared signature |
| A push no longer delivers its shard last; batches have other limits; claims of version 1 are refused | Replaced rules, each with exact expectations |
| The bound on verifications counts three ledgers instead of two | As strict per ledger: a restore now executes one block |
| Two client tests run on simulated time; the wait for stragglers is tested on 24 validators | As strict |
| The test of `DisablesCPUGroups` is removed | Stricter: fault runs have their CPU groups again |
| The commit after a heal, archive seeds after wasted block space, the refusal within 4 s, faulty leaders' latencies, the monitor's delays | Stricter: three earlier exemptions are gone, and the limits fell |

## The first review

| Break | Fix | Test |
|---|---|---|
| The import of a version 1 state overwrote a mutex | The mutex is outside the replaced state | `TestReplayGivesTheCheckpointsOfTheRelease` |
| A lying ingress had a late retry decided twice | Checkers search too, and clients sign `undecided_at_ms` | `TestLyingIngressCannotHaveALateRetryDecidedAgain` |
| One false storage delay postponed all hedges | Above 300 ms, the median needs `f+1` reports | `TestFalseLoadReportNeitherDelaysHedgesNorStopsAdmission` |
| Five false delays excluded the honest ingresses | Only preferred ingresses set the median | `TestFalseStorageDelaysCannotExcludeTheHonestIngresses` |
| Liars and one validator without memory throttled the cluster | The limit follows the validators that commits need | `TestLiarAndOneValidatorWithoutMemoryDoNotThrottleTheCluster` |
| A liar's copies of attempts kept their panels from widening | Any ingress of the attempt can pay | `TestValidatorWithoutWideningBudgetCannotDelayAnAttemptByOrderingItAgain` |
| Any permitted client recorded a claim's result | The ledger keeps a fingerprint of each unapplied claim | `TestOnlyTheHolderRecordsAResult` |
| Three silent liars had a raised minimum waived | No automatic waiver in that case | `TestSilentLiarsCannotWaiveARaisedMinimum` |

The statement of a late retry has its own signature, because adding it to the proposal's would have changed entries and both verifiers.
A claim's fingerprint has 10 bytes, so an hour of unrecorded claims at 2,000/s takes 72 MB (computed). Only the newest 32,768 outlive their pages.

## Limits that remain under defaults

None of these gives a wrong decision. The first is a loss, and the next two can be leaks.

- Rationales have one copy, and are lost with their author's object store.
- A redaction does not list an entry that is decided between its draft and its execution. Validators serve each other its shards until operators extend it.
- The Go client scans for secrets only if its caller asks; the commands always do.
- `f` silent liars cannot extend a deadline, but with one honest validator that is two minutes behind they can, while it stays behind.
- A validator that restarts forgets an orphaned draw that the ledger could not count.
- A whole cluster that is restored from copies less than 250 ms old passes the watermark.
- Evidence that crashes a lineage's agents causes an outage, and so a waiver in the domains that continue.
- A liar can tell a canary by its client, and so avoid its own exclusion. It still counts toward `f`.
