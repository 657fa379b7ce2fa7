# V5-137: a replacement's handover was late in `declog chaos` with 64 validators

Found by a model that ran `declog chaos --validators 64 --rate 500 --duration 60s --seed 1384992202`. The new validator still lacked 1,150 shards after a minute.

**State.** Open, and not reproduced, because that run needs 32 idle cores.

**A lead, by reading only.** `ShardRepair.startRepairs` lowers its bound of outstanding repairs by a quarter for each repair that took over 2 s. One stall of 2 s with 128 outstanding thus takes it to 2.
Below 32, each finished repair is followed by a pause of 4 s while the judge awaits any evidence, which under load is nearly always. The bound then needs about eight such pauses to recover.

**Change.** The bound now falls once per group of concurrent repairs, by half or more. `TestOnePauseDoesNotThrottleRepairsButAFullLinkDoes` shows that. Whether it was the cause is unknown until `scale/replacement-hands-over-late` has run.
