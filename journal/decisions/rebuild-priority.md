# A rebuild yields to proposals

## Problem

A rebuild may raise the p99 of commits by at most 20%, and a first measurement at 500 proposals/s gave 22%. That figure compared periods with different bursts, and bursts determine the p99.
With equal arrivals in both periods, the unchanged code met the target at that rate. It missed it widely at higher rates, because a rebuild took a quarter of the cores however busy they were.

## Options

| Option | Result |
|---|---|
| A lower default of `repair_bytes_per_second` | Not built. It slows the rebuilds of idle clusters, and the right value depends on the machine |
| Decode in the workers of evidence | Not built. Their queue is first in, first out, so a rebuild would keep its share |
| Take the signal of the admission controller | Not built. Its target is a queue of 40 ms, which is already a part of the p99 |
| **Time an empty job among the evidence jobs, and pause in proportion** | Chosen. It needs one duration as state, and no new dependency between packages |

After each 5 ms of decoding, a rebuild pauses that long once for every 250 µs that the empty job has waited, and at most 15 times. Fetches and uploads follow the pace of decoding. No other constants were tried.
The measurements below precede [V5-137](../bugs/v5-137-late-handover.md), since which a job's wait counts as at most 5 ms of decoding.

## Measurements

    go test -tags integration ./integration -run '^$' -bench 'History$' -benchtime 1x -history.rate 1400 -history.pairs 5 -history.period 5s

Four validators and the client had four cores each of an otherwise idle AMD EPYC with 32. SeaweedFS was behind a delay of 20 ms, on the validators' disk. One validator's shards were deleted twice a second, so that it rebuilt during the whole period.

| Proposals/s | Version | Change of the p99 | Mean p99 without and with a rebuild | Rebuild, MB/s |
|---|---|---|---|---|
| 500, three runs of two pairs | Before | -4, +11, +14% | 175, 187 ms | 110 to 122 |
| | After, on another machine | +3, -4, +8% | 180, 184 ms | 87 to 106 |
| 1,400, one run of five pairs | Before | +31, +63, +49, +181, +23% | 308, 499 ms (+62%) | 106 |
| | After | +56, +22, +87, -25, -24% | 322, 383 ms (+19%) | 62 |
| 2,000, three alternating runs of one pair | Before | +574, +9, +32% | 932, 2,372 ms | 98 to 113 |
| | After | +166, -38, +157% | 1,055, 1,665 ms | 54 to 57 |
| 2,000, three earlier runs of two pairs | Before | +402, +99, +86% | 1,102, 3,215 ms | 95 to 101 |

At 1,400/s the rebuild added 9.2 ms to the median before, and 1.8 ms after. The p99 varies so much between pairs that its 19% does not show the target to be met.
At 2,000/s these machines are near their capacity, and **the target is missed**. The rebuild still ran at half its speed there, so the queue of evidence was often empty. The shared disk or the load generator may have been the bottleneck, which was not examined.

On the idle cluster, the rebuild did 131, 84, 75 and 125 MB/s before, and 80 to 90 in seven runs after. Most of those are below the rates at 500/s, probably because the archive is then so small that the search for deleted objects takes much of the time.
Timing three quarters of a single rebuild instead gave 43 to 125 MB/s before the change.

## Cost

Redundancy returns later on a busy cluster: in a lasting overload, up to 16 times later.
At 500/s a rebuild is about 18% slower than before. The [elevenfold gain](../measurements/history-on-s3.md) over release 0.3 was not measured again, and a like loss on an idle cluster would make it ninefold.
