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

**Still open.** An idle cluster does not know its capacity, so the first burst is still admitted. Goodput stays below 90% of the capacity, and leaders still change.
The failed run of `declog chaos` was not repeated.

**Tests.** `TestWindowAdmitsNoFullBurstSoonAfterACongestion` and `TestStragglersCauseNeitherLatencyNorMuchWork`. `TestOnsetOfAFloodKeepsTheGoodputOfVerySlowCPUs` is expected to fail.

**Cost.** For 15 s after a congestion, part of a burst gets a retryable error.
