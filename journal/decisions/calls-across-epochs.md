# Calls outlast an epoch, and a dropped proposal keeps its attempts

**Problem.** [The end of an epoch drops](epoch-changes.md) the proposals that were admitted after its change was ordered. On 64 machines with slow judges, release 0.5 left 3.1% undecided after 40 s, and each drop used an attempt ([L30](../bugs/l30-dropped-proposal-uses-attempt.md)).
Seven validators on three shared cores reproduce it with `planned-change` at 80/s: 368 of 2,880 proposals were undecided after 40 s.

**Cause.** The API's server ended with the epoch, so every waiting call failed at once. Each client then opened the circuits of its validators, and repeated its proposals from a retry budget that serves the newest first and is refilled by storage.
The ingress submitted its dropped proposals again by itself, but only 16 at a time and without their callers, which still needed that budget to learn the result.

## Calls

**Decision.** `api.Frontend` owns the listener and the connections for as long as the validator keeps its key. It copies each request's body. If a handler fails as unavailable at the end of an epoch, the frontend discards that response, waits until the next replica admits proposals, and runs the next epoch's handler on the copy.
Submissions start oldest first, with 32 awaiting storage at a time. That closed loop takes only the capacity that new proposals leave, and fills no queue of permits. The ingress's own resubmission is deleted.

| Option | Why not |
|---|---|
| Carry pending proposals in the ledger (reasoned) | The only design without a second dispersal. An entry's shards and votes would belong to different epochs, in the archive, the audit and both verifiers |
| Repeat the call inside its handler (reasoned) | The interceptors, the limits and the header `Declog-Epoch` around it are those of the old epoch. At the level of HTTP, one rule covers every procedure |
| Copy a body only once a change is ordered (reasoned) | The calls that wait for a permit at that moment are dropped too. A copy of about 20 KB costs one ingress a few microseconds, and ends with the storage of a proposal that cannot be dropped |
| Change the client's budget (reasoned) | Other clients would still fail, and all would upload at once |

**Measurements.** The shared cores vary more than the builds differ, so only the counts of retries are reliable there.

| Run | Before | After |
|---|---|---|
| 7 validators, 80/s, instant judges, two changes; three alternating runs. Retries | 241, 678, 421 | 3, 1, 4 |
| The longest gap in those | 1.6, 1.6, 0.7 s | 0.3, 1.7, 0.6 s |
| 10 validators, 200/s, one run, before the next section's change | 1,182 retries, gap 1.1 s | 10 retries, gap 1.6 s |
| 16 validators, 250/s on saturated cores, likewise | 2,615 retries, gap 2.1 s, p99 13.3 s | 158 retries, gap **3.4 s**, p99 6.1 s |
| 7 validators, 80/s, slow judges, saturated, one run | 368 undecided, gap 1.6 s | 0 undecided, gap **2.6 s**, with 1.6 s of lag in the generator |
| 4 validators, 300/s of small bundles, slow judges, one run | Not run | 1,023 calls waited for 0.35 s. 0 undecided, gap 0.75 s |
| **64 machines, 2,000/s**, instant judges, two changes, one run, before the next section's change | Not run | 0 undecided, gap 1.19 s, p99 1.6 s, 84 retries, no refusal for overload |

Clients still hedge a call that waits: 2,235 times in the last run. Their budgets bound that.

**Wrong guess.** The cold admission window was expected to refuse the backlog. No run had one such refusal, because the replays are paced by storage.

**Cost.** A dropped proposal whose client has left is no longer submitted again, which no promise covered. The copies take up to a sixteenth of the memory budget. A call can wait 3 s for a validator that is late.

## The first term

With 10 validators, a gap of 1.1 s had 0.3 s for the last checkpoint and the shutdown, 0.16 s for opening the store, 0.1 s for recovery and two changes of the term, and 0.5 s for the first decisions on saturated cores.
In another run, the second change took 0.4 s. The first `t+1` validators that recovered had abandoned term 0. All later ones then had to skip round 1 of term 1, which thus had no quorum.

A replica that has seen no progress since its start now waits, for up to one leader timeout, for the complaints of a quorum. Delaying a complaint certificate is always safe.

| Other option | Why not |
|---|---|
| Those that skip round 1 complain at once | It still wastes a term, and one restarted validator would count toward `t+1` beside the liars |
| No recovery at the start of an epoch, if the process has itself seen the previous one end | It would save about 0.1 s more, for a new rule of safety |

## Attempts

A drop counted because a leader may have read the votes. The ledger now holds it as an *interrupted draw*, which counts until the retry is decided. It leaves no record if the retry commits, or fails under the same profile and panel.

That is sound only if the same judges cannot draw again. Their results are kept in memory, but a restart or an eviction loses them. So validators keep their dissents on disk while the draw may resume, even the ordered ones.

| Option | Why not |
|---|---|
| Return the attempt only after a commit | It is sound without any dissents, but a refused change would still count twice |
| Keep the ordered dissenters in the ledger, and count a reversal | It misses a dissent that the leader has withheld |
| Resume the call, and use the stored vote only if the verdict differs | It was built first, and [lost that vote's rationale](../bugs/v6-300-repeated-dissent-without-rationale.md). The validator repeats the stored dissent and its text without a call |
| Count nothing after a replacement either | Other judges are another draw |

## Planned stops

SIGTERM needed no change. Each validator was stopped in turn and started again when it had exited, with 3 s between them. These are single runs of 7 validators on three shared cores, with gates, followers and readers.

| Judges | Failed requests | Longest gap | Time to exit |
|---|---|---|---|
| Instant, 70/s | 0 | 0.29 s | 0.3 to 0.6 s |
| Slow, 50/s | 0 | 0.48 s | 2.5 to 3.4 s, because it waits for its submissions |

A run with 16 validators at 30/s, with 2 s between them, had no failed request, 15 changes of the leader and a longest gap of 0.57 s. In it 1.2% of the valid proposals did not commit, against 0.6% and 1.0% in two runs of that size without stops.
