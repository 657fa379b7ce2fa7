# Unpacking a bundle once for a slow judge

## The problem

When memory is scarce, a task frees its unpacked evidence before it calls the judge. Release 0.5 then unpacked and hashed the bundle twice more: for the judge's request, and for the check of its vote.
Both copies also lost the results of the screening. Profiles of 64 machines put that at about 9 of 76 CPU-ms per decision with slow judges.

## The change

- A call that starts at once gets the first copy, and the task drops its own reference. A queued call unpacks again, as before.
- The task keeps the key of the rationale, the citations that the screening found, and those that have passed the check since.
- An endorsement whose citations have all passed is accepted without the evidence. Any other vote unpacks it.

An agent that delegates its citations always takes the short path. One that chooses other locations than the screening unpacks once more.
The simulated judge checks its own choices on the copy that it gets, so it takes the short path too, and the figures below are the best case.

## Results

`declog bench --validators 4 --rate 350 --duration 18s --scenario uneven-judges` with a memory budget of 512 MiB, on four shared cores, alternating:

| | CPU-ms per decision | Overload errors | Commit p50, s |
|---|---|---|---|
| Before | 8.8, 9.9, 9.6 | 29, 735, 266 | 3.3, 4.0, 4.2 |
| After | 8.6, 8.7, 8.6 | 7, 94, 0 | 3.8, 4.1, 3.2 |

The median gain is 1.0 CPU-ms for four judge calls. The latency shows no difference beyond the noise.

## What failed

**Freeing the evidence whenever calls take over 250 ms**, even with enough memory. With 8 validators at 350/s and 2 GiB each, the largest validator fell from 498, 492 and 527 MiB to 402, 389 and 406 MiB.
But a copy that the judge holds cannot return to the pool of buffers. The collector's share rose from 10% to 14%, and a decision took 13.0, 12.3 and 12.7 CPU-ms instead of 12.9, 12.2 and 11.3. So only scarce memory frees it.

**Tasks in arrays by position** were planned with a gain of 3 CPU-ms, and not built. In the profile of version 6 on 64 machines at 2,000/s, the loop spends about 4% of all CPU time in package `voting`, of which finding or creating a task is 0.5%.
Parking already keeps the reconciliation from visiting a backlog.
