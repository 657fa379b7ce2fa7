# One reconciliation loop, with parallel rebuilds

## Problem

The reconciler ran one operation at a time, from five collections, seven deadlines and a scheduler of nine cases. A rebuild fetched four stripes at once, in two round trips, at 64 MiB/s at most.
A model that reviewed the archive measured 5.6 small objects per second at 20 ms of latency, and computed 519 days for three years of peak load.

## Decision

A segment is damaged, unchecked, unverified or held. Each state is a set of ranges with one operation, and one loop starts operations while their task has a free slot. A failure leaves the state as it is.
A cursor passes over each set from the newest segment down, which replaces the deferred set, the descending sweep and the list of corrupt objects.

A rollback of the store loses the last upload before it. So each upload is read once more after the next one, and the probe reads the last. That replaces the sample of 16 new objects and the second pass after each sweep.

A rebuild fetches *spans* of up to 1 MiB from `t+1` peers, and decodes all stripes in them against the sealed roots. What a span does not restore goes to the earlier path, which exposes liars, omits redacted bundles and uses the hot windows.
All rebuilds share 112 MiB of objects, a quarter of the cores, and a window of up to 64 MiB of spans, which shrinks when they queue for 250 ms.

| Option | Result |
|---|---|
| A table of object states in Pebble, as the review proposed | A lost store would write 8 million rows. As a set, it is one range |
| A sequence object per owner, to detect a rollback | A write per upload, and a rollback between the two writes stays hidden |
| Compute only the own row, and check it by its fingerprint | Saves the recoding and hashing of 64 shards, but is sound only up to `f` liars. Not built |
| A whole object per request | 352 MiB per rebuild with 22 data shards |

## Measurements

Four real processes and an S3 server with 20 ms of latency shared two cores. One validator's objects were deleted, and the time runs from its detection of that. The versions alternated, and all rebuilt objects equalled the originals.

| Objects | Before, s | After, s | Gain | Reads of all stores |
|---|---|---|---|---|
| 207 of 32 KiB | 34.5, 34.9, 35.6 | 2.14, 2.11, 2.10 | 16 times | 4,050 to 1,250 |
| 21 of 4 MiB | 8.9, 8.3, 8.4 | 1.57, 1.61, 1.74 | 5 times | 1,480 to 280 |

The large objects miss the target of ten times. All processes together used 2.0 to 2.4 CPU-seconds, so two cores allow 1.0 s at best, or 8 times.
Spans by themselves account for the fewer reads, and parallelism for most of the time of the small objects. I did not time either alone.

With 50 proposals/s for 12 s, the commit p99 was 295, 343 and 273 ms without a rebuild, and 322, 313 and 332 ms with one of the large objects. The median rises by 9% and the worst pair by 22%, which is within the spread of the runs.
The rebuild filled only a few seconds of each run, so this does not show a sustained one.

[With separate cores](../measurements/history-on-s3.md), the large objects are rebuilt 11 times as fast.

Nothing was measured with 64 validators or a limited link. There the roofline is the link: 22 bytes per rebuilt byte, or 28 days at 10 Gbit/s. The default rate rose from 64 to 640 MiB/s, which gives 52 days, computed.

## What failed

- My first measurement of large objects started its clock at the first rebuilt object for one version only, and showed the old version above its own rate limit.
- With the faster probe, redundancy returned after a read outage before the sealer's next attempt, so the status kept that outage's error for up to 4 s. The probe now clears it.

I expected less code. The package lost 523 lines and gained 1,121, of which about 260 are [adoption](shard-adoption.md) and about 200 are spans and their limits.
