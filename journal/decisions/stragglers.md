# Slow judges, stragglers and the size of a panel

## Problem

With judge medians of 0.6 to 5 s by lineage, commit f8f4870 collapsed on 64 VMs at 2,000/s without any fault: 52% goodput, and judge calls rose from 29 to 49 per decision.
A stage was late after 2.5 times the latency of its faster half. That half is the fast lineages, so slow lineages made panels widen, and the added judges were just as slow.
Separately, checkers were fixed by the proposal's expiry, dead or not, and an ingress could not ask for a wider stage even when it knew that the panel would fail.

## Feedback loops and their bounds

| Lateness causes | Bound |
|---|---|
| A wider stage | Only if the stage needs members that take 4 times their lineage's measured latency. Per ingress: an eighth of its proposals, plus 4/s, with a burst of 128 |
| Pulls and extra checks | Per validator: 160/s plus a sixteenth of the new attempts, round-robin by ingress. Pulls also wait as long as that ingress's pushes are late |
| A wider first stage, to avoid lagging validators | Only while at most a fifth of the validators lag |
| A retried bundle, whose items every reader compressed for its cache | Removed: an item is compressed when a push first omits it |

A widening because the votes so far rule out a commit has no budget: the proposal needs it, and it at most doubles the work.
The budgets are per ingress because a lying ingress can make its own proposals late at will. With one budget it could have slowed everyone's admission.
An ingress slows its admission once a deferred proposal is overdue even by the slowest validator's latency, which liars can suppress but not trigger.
A lineage's latency is that of its slowest member but `f`, so liars cannot postpone a widening.

## Method

`go test ./internal/lab/sim -run '^$' -bench PanelSizes -benchtime 1x` runs the shipped committee of 64 in simulated time, with the default judge errors,
at 100 valid proposals per second for 7 s from the fault, without CPU limits. Each figure is one seed. p99 is over the last 400 proposals and leaves out judge time,
so it is 94 ms if at most three were widened, and otherwise about 150 ms. *Slow traffic* is the duration of load whose proposals took over 250 ms; a p99 over 20 s allows 200 ms.

## Before and after

| Case | Slow traffic, ms | p99, ms | Judge calls | Pull requests per proposal |
|---|---|---|---|---|
| Uneven judges | 140, 10 | 1,089, 115 | 37.2, 32.2 | 8.8, 0.06 |
| Four liars, then eight lose power | 1,060, 50 | 196, 153 | 37.6, 41.9 | 1.9, 0.2 |
| Evidence 1.5 s late at half | All | 1,890, 1,584 | 32.2, 32.2 | 499, 5.4 |
| Eight with 50 ms of evidence and disk delay | 0, 10 | 156, 174 | 32.2, 35.6 | 0.04, 0.04 |
| Three paused; after only | 10 | 144 | 30.8 | 0.2 |
| Eight lose power; after only | 20 | 94 | 34.4 | 0.03 |

The first row is the gain of lateness by lineage, and the third that of waiting for late pushes. The second has several causes. The first version, with lag detection and
a first stage chosen by the ingress, still had 375 ms of slow traffic, at 40 proposals per second. It found the dead validators in 120 ms, but had never suspected the liars,
because four rarely break a panel. Counting dissents from any commit, with a grace of 50 instead of 100 ms, gave 75 ms in that test.

Avoiding validators that are only 50 ms late gained nothing here and cost 3.4 judge calls. We kept it, because the same signal finds dead and paused validators four times sooner than the other signals.

## Panel size

| Stages | Harmful commits per million | Healthy: calls, p99 | Five liars | Four liars, eight down | Uneven judges: widened or late, of 700 |
|---|---|---|---|---|---|
| 25 of 28, 30 of 36, 35 of 44 | 37 | 28.3, 154 ms | 30.9, 154 ms | 37.5, 154 ms | 5 |
| **28 of 32, 33 of 40, 37 of 48** | 39 | 32.3, 94 ms | 36.1, 143 ms | 41.9, 153 ms | 1 |
| 35 of 40, 39 of 48 | 35 | 40.2, 94 ms | 43.5, 94 ms | 44.1, 143 ms | 0 |
| 28 of 32, then all | 35 | 32.4, 94 ms | 32.7, 144 ms | 55.6, 94 ms | 2 |

Every variant ends with 46 of 64. The risk is from `go test ./internal/lab/evaluation -run '^$' -bench PanelRisk -benchtime 1x`: the same million cases, noisy judges under the
default judges' profiles, five liars, and an ingress that tries every panel. Plain two thirds commits 136.

One run of each on real processes: the scenario `power-loss`, which has four liars, at 700/s for 12 s. The 32-core machine was nearly saturated, so the latencies are not those of separate machines.

| Sizes | p99 in the fault; before it | Judge calls | KB sent |
|---|---|---|---|
| 28 | 993; 725 ms | 37.9 | 575 |
| **32** | 909; 456 ms | 38.8 | 577 |
| 40 | 1,066; 499 ms | 44.4 | 635 |
| 32, then all | 1,387; 415 ms | 50.0 | 722 |

The default stays 32 with steps. Risk does not separate the variants. 28 saves four calls, but judge errors widen about 1% of its proposals, which puts a second judge latency into p99.
40 and the single step exceed 42 calls under faults.

## What is still missed

With uneven judges on 64 VMs at 2,000/s for 60 s, the first version had 99% goodput, no leader change and 32.4 calls, but p99 beside the judges' time was 1,337 ms, against a target of 300.
The final one had 1,456 ms at 700/s on one saturated machine. A simulated run with a log of widenings had none for lateness, and 5 in 700 for judge errors.
Each of those costs a second judge latency, and the real runs also have rate limits, so together they probably exceed 1%. We did not confirm that. Panels of 40 would remove most of the first cause.

## Wrong guesses

- A budget alone would tame late evidence. It bounded the pulls, but each hedges to up to 67 peers when answers are slow too, which left 358 requests per proposal.
- The ingress should take only the healthiest panels. They overlap, so a few validators would then judge every proposal. It now also takes those that need one more step.
- A restarted validator's probe answer shows that it is usable. Its lineage's waiver then ended while it was still fetching blocks, and commits waited. The answer now says whether it is catching up.

## Pulls after a widening, and stopped validators

The late-evidence test failed with 24 to 41 pull requests per proposal whenever one of its last 40 proposals was widened. There were three causes:

| Cause | Change |
|---|---|
| Sources rotated over all indexes, but a panel is a range. Every added validator therefore asked the same first member, and then the same three | The rotation is within the holders |
| If those four were slow, each asked all 63 peers for shards | Eight holders are asked first |
| A validator whose own link was slow hedged every 100 ms | The hedge and the timeout grow by the lateness that all recent pushes share |

The third was our first guess, and changed nothing by itself: 40.9 requests instead of 41.5. The new order also exposed that a rebuild waited 100 ms for each silent holder of its last shard, so it now asks up to four spare ones.

A trace of the scenario `power-loss` on 64 VMs at 2,000/s showed about 260 widened proposals at the onset, or 130 ms of traffic, because lag is derived from finalized blocks.
An ingress now also avoids a validator that has no ballot in two proposed blocks. This was not measured on machines. In an edited copy of the simulator's test, eight validators lost power at 200 proposals per second
with judges that make no errors. On four seeds, the next 400 ms had 1.54, 0.73, 1.55 and 0.73 pulls per proposal without the change, and 0.88, 0.63, 0.84 and 0.45 with it. `BenchmarkPanelSizes` shows no difference beyond its noise.

With uneven judges on 64 VMs for 16 s, as the first run on fresh VMs, the overhead had a median of 160 ms and a p99 of 413 ms. The earlier guess about its cause was wrong: only 0.36% of the proposals were widened,
and they were a tenth of the slowest 2%. Bursts of 100 or more had a median of 236 ms and a p99 of 511 ms, and single proposals 150 and 359 ms. Rounds took 26 ms, against 17 ms with instant judges on the same VMs later. The target of 300 ms is still missed.

## Version 6: validators that are often late

Once votes no longer waited for their rationales, 27% of the decisions on 64 VMs took seven blocks or more, where four suffice. Judge calls were 31.6, so the ingresses almost never started wider.
The lag score needs three late blocks in a row, and a validator that is late in 60% of the blocks loses score on average. Hosts that lost 20% to 60% of their CPU time were such validators.

The ingress now also keeps a moving average of each validator's lag, and compares it with the median. A panel must commit without those stragglers and despite three dissents, or one in a lineage that has a straggler.
One run each at 2,000/s, on one set of hosts. The first three had the same leader, which lost 9% to 10% of its CPU time:

| Variant | p50; p99, ms | Decisions after seven blocks or more | Judge calls | KB sent | Round, ms |
|---|---|---|---|---|---|
| Only the lag score | 241; 602 | 27% | 31.6 | 587 | 21.7 |
| **Stragglers widen the first stage by one step** | 230; 474 | 8% | 37.4 | 667 | 21.2 |
| The same, with only shards for stragglers and for the leader | 232; 440 | 13% | 37.0 | 661 | 21.7 |
| Always the stage of 40, on the lag score alone; another leader | 191; 377 | 27% | 37.9 | 692 | 17.4 |

- A fixed stage of 40 costs as much and leaves the share of late decisions unchanged, because it does not choose panels by their stragglers. Its latency is that of its faster leader.
- We expected that stragglers without bundles would recover, and that a leader without them would shorten the round. The leader's CPU time fell from 45% to 40% of its host, but its round did not change, and more decisions were late:
  the ledger still counts on a member that has no bundle. At 4,000/s those members began to pull, with 23 requests per decision. That variant needs a ledger that knows who was sent the bundle, so it was dropped.
- The 5.8 further judge calls cost money with real models. So stragglers count only while the judges take under 250 ms.
