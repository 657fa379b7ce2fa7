# V5-137: a replacement's handover was late in `declog chaos` with 64 validators

Found by a model that ran `declog chaos --validators 64 --rate 500 --duration 60s --seed 1384992202`. The new validator still lacked 1,150 shards after a minute.

**State.** Open. One cause is reproduced with 16 validators and fixed, and [another](v5-431-withheld-shards-keep-history-incomplete.md) is open. No failing run with 64 validators has left its logs.

**A lead, by reading only.** `ShardRepair.startRepairs` lowers its bound of outstanding repairs by a quarter for each repair that took over 2 s. One stall of 2 s with 128 outstanding thus takes it to 2.
Below 32, each finished repair is followed by a pause of 4 s while the judge awaits any evidence, which under load is nearly always. The bound then needs about eight such pauses to recover.

**Change.** The bound now falls once per group of concurrent repairs, by half or more. `TestOnePauseDoesNotThrottleRepairsButAFullLinkDoes` shows that. It did not cure the bug.

## Runs with 64 validators after that change

All are at commit decb6b29.

| Seed | Result |
|---|---|
| 1452072053, on idle CPUs | Failed once: the replacement "lacks 1 shards". Passed twice, with handovers of 21.6 s and 14.8 s |
| 317648057 | Passed |
| 527097344 | Passed, but has no replacement |

## Reproduction with 16 validators

    declog chaos --validators 16 --rate 100 --duration 40s --seed 1 --fault replace-validator@20s

It ran on 12 cores that other tests saturated, with a build that logged each condition of `history_complete`. Both runs failed, with "lacks 2 shards" and "lacks 0 shards".

That count was misleading: it was of new entries, whose repairs came and went. No shard was lost or irreparable. The replacement lacked its object of the one sealed segment, whose rebuild took over a second for each of its 53 steps, and in the first run had not ended after 2 minutes.

**Cause.** A rebuild [pauses](../decisions/rebuild-priority.md) for up to 15 times its work. It took the time from a job's submission to its completion on the loop for work, which on saturated cores is mostly waiting. It also began the pause only after an empty job had passed the queue of evidence, which took seconds.

**Fix.** Waiting counts as at most 5 ms per step, and the longest pause runs concurrently with the empty job. `chaos` now also reports the missing segments.

**Result.** In two runs on equally saturated cores, the rebuild took 43 s and 32 s, and `chaos` reported no late handover. Both were stopped before their final check. In the first, `history_complete` followed the rebuild only about 30 s later, because of V5-431.
A third run, on less loaded cores, passed all checks with a handover of 47 s.

**Test.** `TestRebuildDoesNotPauseForTheTimeThatItsJobsWait` measures 17 times the duration without the fix.

**Cost.** In an overload, a rebuild takes the 16th of its cores that the design allots to it, where it took less. The effect on the latency of commits was not measured.

## Retest with version 6

V5-431 is fixed. The command above, at 60/s on three saturated cores, then passed every check in one run. The script with 64 validators needs 32 idle cores and was not run, so the issue stays open.
