# V5-445: a gateway with a slow clock throttled valid calls

**Found** by a model that tested the fix of [V5-141](v5-141-slow-recorder.md), which caused it.

**How it showed.** With the gateway's clock 2 s behind, 66 of 310 calls of 16 sequential workers got 429.

**Cause.** A call held its slot of `concurrent_calls` until its result was recorded, and that now includes the wait for the validators' clocks.

**Fix.** A pending result holds no slot. The shutdown still waits for it.

**Test.** `TestDelayedResultsDoNotCountAgainstConcurrentCalls` fails without it.

**Cost.** `concurrent_calls` no longer bounds the pending results. Each needs a grant, so `calls_per_second` bounds their rate, and an outage of the log adds only those of the running calls.

**A further cost,** found by a model that tested the fix. A kill loses every pending result, and `concurrent_calls` no longer bounds their number: 300 with a limit of 32 and a clock 15 s behind. Their retries are `unknown`, and none ran twice.
