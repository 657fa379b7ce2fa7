# P14: overload collapses goodput when CPU time is short

Known from runs on single-core machines. Partly fixed.

**Symptom.** 16 validators on two CPUs decided about 73 proposals per second. At 400 per second they changed leaders 8 times in 25 s, with a gap of 16 s.

**Cause.** A trace of the storage window in the simulator showed a cycle. An unlimited window admits at least 64 submissions per ingress, which is more than such
a cluster stores within the 5 s that a submission may wait. The window then shrinks, the queue drains, the overload seems over, and the window returns to its burst size.

**Fix.** After a congestion, the windows together stay within 1.5 times the queue's target, until 15 s after the overload. An ingress that is not ready prepares no submission.
At 300 per second for 60 s, one run each on a busy machine gave 53 entries per second and 3 leader changes, against 46 and 5 before.

A long queue also shrank the window to its minimum, as a stall does, so the cluster was idle once the queue had drained. A queue that drains in order now keeps the window near its target.
Doing so for every long queue starved the pulls in `TestFloodOnFullLinksCausesNoPullStorm`, which fails with seeds 6 and 7 with or without this change.
With seeds 0 to 7, `TestFloodKeepsTheGoodputAndEndsWithoutBacklog` measures 102 to 116 decisions per second, against 94 to 111 before; its limit is 99. This was not measured on real processes.

A widening also asked holders whose own evidence was late, which took five requests per added validator. It now asks those that stored the attempt first.

**Two further loops.** At the onset of a flood, submissions waited for seconds to be encoded, in a queue that no sample of the window showed. And storage needs only a quorum,
so a validator that fell behind kept its share of the load. A median wait of 500 ms in an ingress's own queue now ends a burst, and a limited window holds it near 250 ms.
In the simulator, very slow CPUs decide 26 to 29 of 36 per second in the first 15 s of a fourfold flood, against 10, and 34 afterwards (seeds 0 to 4).
Ending only the burst left two of five seeds of `TestFloodKeepsTheGoodputAndEndsWithoutBacklog` below its limit, and a longer target queue all five.

Each waiting call also retried every 0.75 s. Under overload a client now backs off for up to 3 s, which saved about a third of the retries of 1,000 clients.

**Still open.** 16 validators on 3 CPUs of a busy machine, with the generator on 3 others, decide about 230 per second. These runs show no clear gain in goodput:

| Load | Decided in time per second, before | After |
|---|---|---|
| 16 clients, 2 and 4 times the capacity | 245 and 232 | 203 and 240, without the longer backoff |
| 1,000 clients, 2 times | | 191, without the longer backoff |
| 1,000 clients, 4 times | 135, with a generator that lagged by 4 s | 107 to 150 in close variants, with 1 to 6 leader changes |

Four simultaneous pairs of runs on 2 CPUs each, with 1,000 clients at 600/s for 36 s, committed 1,288 to 2,188 proposals before and 1,445 to 2,670 after, with 0 to 5 and 2 leader changes.
With 1,000 clients, handshakes and refused requests took about a quarter of the validators' CPU time, and a third of the decisions came after their call's timeout of 8 s.
The failed run of `declog chaos` was repeated only with 16 validators at 120/s for 40 s, without a violation.

**Tests.** `TestWindowAdmitsNoFullBurstSoonAfterACongestion`, `TestStragglersCauseNeitherLatencyNorMuchWork`, `TestOnsetOfAFloodKeepsTheGoodputOfVerySlowCPUs` and
`TestBackoffIsLongOnlyIfManyValidatorsAreOverloaded`. `TestRefusedCallAtMostDoublesTheRequests` is expected to fail.

**Cost.** For 15 s after a congestion, or after a wait of 500 ms for the CPU, part of a burst gets a retryable error. A refused call can resume 3 s after an overload instead of 1 s.
