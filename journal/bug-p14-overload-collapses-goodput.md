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

**Loops with many clients.** Traces and profiles of real processes with 1,000 clients showed four more.

- The windows shrank in time, but each ingress still encoded the 200 submissions that it had queued, for up to 4 s. It now checks one against the current limits after a wait of 500 ms.
- Nearly every client counted as quiet, and got four times the window. That now ends above a storage delay of 1.5 s.
- A new client whose first request was slow opened up to five connections. It now opens three. The runs below also spaced handshakes, which was undone (SC2).
- Clients with few calls never fill their windows. In the runs below their calls shared one backoff, which halved the refusals. That was undone too (SC1, SC3).

The validators shared 2 CPUs of a busy machine, and the generator had 3 others. Each run lasted 30 s, and each call at most 8 s.

| Validators, clients | Capacity | Offered | Decided in time (leader changes), before | After, with close variants |
|---|---|---|---|---|
| 8, 16 | About 245/s | 520/s | | 8,502 (0), 8,995 (0) |
| | | 1,000/s | | 7,926 (1), 8,562 (1) |
| 8, 1,000 | About 215/s | 440/s | 6,662 (1), 6,904 (3) | 6,672 (0) |
| | | 880/s | 2,549 (6), 3,146 (0), 5,950 (2) | 5,318 (0), 5,459 (0) |
| 16, 1,000 | About 125/s | 220/s | 3,917 (0) | 3,639 (0) |
| | | 440/s | 671 (4) | 2,623 (0), 2,885 (0) |
| | | 520/s | | 1,251 (2), 1,737 (0) |

**Still open.** These figures predate SC3, whose entry has later ones. After the first 5 s, 16 clients get about 90% of the capacity in a fourfold flood. 1,000 clients get about 70% with 8 validators, and 20% to 55% with 16, which have an eighth of a CPU each.
Connections and refusals take a quarter of the CPU time, and few proposals commit while all clients connect. A load just above the capacity, 250/s, decided 7% less than before in one pair of runs.
The failed run of `declog chaos` was repeated only with 16 validators, without a violation.

**Tests.** `TestWindowAdmitsNoFullBurstSoonAfterACongestion`, `TestStragglersCauseNeitherLatencyNorMuchWork`, `TestOnsetOfAFloodKeepsTheGoodputOfVerySlowCPUs` and
`TestBackoffIsLongOnlyIfManyValidatorsAreOverloaded`; `congestion_test.go` in `load`.
`TestRefusedCallAtMostDoublesTheRequests` is expected to fail.

**Cost.** For 15 s after a congestion, or after a wait of 500 ms for the CPU, part of a burst gets a retryable error. A refused call can resume 3 s after an overload instead of 1 s.
A new client whose first two validators are silent asks a third after 400 ms instead of 100 ms.
