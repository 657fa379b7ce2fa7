# The author and the holder of ordered batches

[rationales.md](../../docs/internals/rationales.md) describes the result. This page has the validator's side: when texts leave, what is synced, and when they go inline.

## The problem

In release 0.5 a vote waited until a finalized block had made its text durable. An author had one bundle in flight, at most every 250 ms.
A decision took about 24 rounds, of which about 15 were this wait. Seven causes could end the wait and drop the text.

Now the ballot with the votes names their batch, and the ledger counts them one block later.
On 64 machines at 2,000/s, that took the commit p50 and p99 from 601 and 1,147 ms to 241 and 602 ms, in single runs with the same leader. With that leader on a quiet host they were 167 and 413 ms.

## Method

*Sim* is `BenchmarkRounds/regions=1/rate=2000` with a text on every vote: 64 validators, rounds of 10.5 ms, uneven disks and no CPU limit. It is deterministic, so each variant ran once, with one seed.
The blocks are counted from the attempt to the entry. Without texts the least is 3, and with a batch 4.

| Variant, Sim | p50, ms | p99, ms | 4 blocks or fewer | 5 | 6 | More |
|---|---|---|---|---|---|---|
| No texts | 68 | 89 | 97% | 1% | 1% | 0% |
| Every text waits for its sync, interval 1 | 92 | 114 | 1% | 70% | 26% | 3% |
| The same, interval 2 | 100 | 129 | 1% | 26% | 62% | 12% |
| Only dissents wait, interval 1 | 90 | 112 | 6% | 85% | 7% | 2% |
| The same, and all 64 check | 89 | 112 | 13% | 83% | 2% | 2% |
| **Only dissents wait, interval 2** | **93** | **118** | 2% | 43% | 49% | 5% |
| The same, interval 3 | 98 | 126 | 2% | 30% | 39% | 30% |

## What is synced before the ballot

The first version synced every text, so that a restarted author could always repeat the same digest. The guess was that this is free, because finality precedes the sync of the block vote.
It is not free for a slow disk. Such a validator learns of finality while it still syncs the previous block, and used to send its endorsements with that earlier vote. A decision needs 28 of 32 votes, so it waits for those validators.

Endorsements are now appended with their texts, and leave without waiting. That gained 7 ms of 100. A dissent still waits, because a second call of the judge could turn it into an endorsement.
A power loss can now take an endorsement whose ballot has left. If its batch fails too, the judge is called again, and the certificate has the repeated ballot with the new text. A lost disk needs that path anyway.

## The interval

Each batch costs 63 messages. In Sim, a decision had 100 such messages with an interval of 2, and 71 with 3.

| Interval, on 64 machines, single runs | p50, ms | p99, ms | Round, ms | Messages for texts per decision |
|---|---|---|---|---|
| 1 | 236 | 534 | 22.7 | 83 |
| **2** | 241 | 602 | 21.7 | 45 |
| 4 | 305 | 564 | 26.0 | 22 |

The leader's host changed the round more than the interval did, so these runs cannot separate 1 from 2. The interval stays `N/32`, which has half the messages.

An author may always cut its first batch of an interval. That one rule lets a light load skip the wait, and lets a late verdict leave one block earlier. It needs no estimate of the load.

## Cutting attempts at the interval

The prototype cuts attempts three blocks before the texts, so that they are finalized just at a cut. That was built, and is the commit "Cut attempts three blocks before the batches of rationales", which the next commit removes.

| Sim, interval 2 | p50, ms | p99, ms | Evidence messages per decision |
|---|---|---|---|
| **Attempts leave with every ballot** | 93 | 119 | 63 |
| Cut three blocks earlier | 98 | 125 | 49 |
| Cut four blocks earlier | 97 | 121 | 49 |

An attempt that is not held back also waits for only one interval, that of the texts. So the cut can save messages, but no round. It even costs half a block, because slow validators spread the ballots of one cut over two blocks.
It was not measured on machines, where clients already share ingresses and a decision has about 37 evidence messages.

## Inline texts

| Case | Choice | Reason |
|---|---|---|
| A late batch | Inline after 2 s, and only if two blocks have followed it | Time alone would send all authors inline after each loss of the quorum, when the leader has the largest backlog |
| The end of that state | A copy of a late text is ordered without votes, until one batch is durable | It uses the queue that converted texts need anyway, and needs no poll |
| A late batch after which another became durable | Only its own votes go inline | One lost push should not load the leader |
| Failed terms | Inline after two terms and 2 s without a durable batch | Release 0.5 kept a clock of ordering time for this. A count of terms alone also matched the short terms of a start |
| Near the deadline | Nothing. The ledger extends the deadline for deferred votes | The first version went inline there. It could not see two needed validators (V5-463), and would have sent a whole backlog through the leader |

### A light load

At 60/s with 16 validators, a batch had one or two texts, and a decision cost 79 pushes for them. So a cut of at most 1.5 KiB goes inline at once, within 16 MiB/s of the leader's link for all authors.
That covers about 25 decisions/s with 64 validators, and a few hundred with 16.

`declog bench --validators 16 --rate 30 --duration 10s` on four shared cores, alternating:

| | p50, ms | CPU-ms per decision | Decisions after 3 blocks |
|---|---|---|---|
| Always a batch | 240, 357, 199 | 90, 82, 89 | 2%, 1%, 1% |
| **Small cuts inline** | 158, 309, 204 | 79, 80, 78 | 78%, 70%, 77% |

The cores were saturated, so the times are noisy, and the third pair shows no gain. The count of blocks is the firm result.

## The holder

A push is stored before a block shows whether the ledger admits it. The first idea was to release its charge when it expires, which lets a liar write 8 MiB per evidence timeout for ever.
Now only a durable batch refunds a push, beside 32 KiB/s. The refund does not depend on having the shard, so a holder whose pushes always arrive late keeps its quota.

Shards are indexed by root alone, and an equal push is stored again. Two authors can have equal batches, and skipping the second would tie its shard to the lifetime of the first.

Checkers are chosen from the validators in the latest block that had a quorum of ballots. That follows a lost zone within one block, where the ledger's responsive set takes seconds.
Letting all 64 check would gain only 1 ms, so there are no spare checkers.

The first version verified every small push on the loop. On 64 machines that took 2.7% of all CPU time, half of it for the checks, and lookups of shards for each ballot took 0.6%. The loop had 27% in all.
Checks now run in a job, and each announcement keeps its shard's state. That change was not measured by itself.

## Not built

- **Pushing at finality, before the author's sync.** Holders would have their shards a few milliseconds earlier. But a dissent must wait for that sync, so a batch with one could not leave early, and verdicts that arrive during the sync would miss a whole interval. The steps `rationales/1_block` and `rationales/late_shard` show what it could gain.
- **Repeating a push.** Inline texts already cover a lost one, at the price of 2 s when no validator is spare.
