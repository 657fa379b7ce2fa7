# A burst's path to its ingress

## Problem

On 64 VMs at 2,000/s, admission to receipt had a p99 of 256 ms, but one generator ran 271 ms late and saw 1,064 ms.
We suspected the client's queue for secret scans, a lock, or HTTP/2 flow control. The first profiles of generators, at commit bfee3b99, pointed to none of these.

- The busiest generator used 1.3 of its 8 cores.
- At only 200/s, one burst of 257 took 1.7 s, while other generators saw 80 ms. In those two seconds its VM had 650 to 750 ticks of system and steal time out of 800, and `memmove` and `memclr` led its profile.
- At 2,000/s, the slow bursts were in the first four seconds, while the generators' heaps grew to 400 MB.

So the probable cause is the first touch of memory on a contended host; we did not time single faults there. Half of the busiest client's live heap was encoded requests, which Connect keeps until the answer.
The scan made a third of the allocations. It also took 37% of a generator's CPU time, and half of that of an ingress's API.

## Roofline

These figures are computed for 200 bundles of 50 KB, 8 cores and a link of 400 MB/s.

| Resource | Before | Now |
|---|---|---|
| The client's CPUs: hash, scan, sign, encode and encrypt | About 30 ms | About 18 ms |
| The client's link | 26 ms | 13 ms |
| Allocations by the client's scan and encoding | 38 MB | 9 MB |

## Changes

| Change | Its own gain |
|---|---|
| The scan finds the runs of eight alphabets in one pass, filters magic numbers by two bytes and keywords by four, and keys its cache by a seeded hash | 717 to 379 µs, and with pooled readers 138 to 21 KB, in `BenchmarkScanProposal/typical` on a busy machine. Its results equalled the old ones on 117,225 random inputs |
| The transport sends the contents from the bundle's own memory | The encoded copies left the live heap, where they had been 40 of 83 MB. No change of latency on an idle host |
| Uploads of up to 256 KiB are compressed with Snappy | 49 to 23 KB in 60 µs. At 500 Mbit/s, the p99 of a burst's uploads fell from 203-225 to 143-212 ms. **The receipts came no earlier**, because the validators' CPUs were the limit there. The client keeps the 23 KB until the receipt |
| A claim goes to a connected ingress | It saves a quiet client a handshake. Not timed |
| A generator touches its heap before a run with `--start-at` | 33,000 to 3,000 page faults in 10 s. **This changes the benchmark and not the product**, so both sides of a comparison need it |

Compression stays because an [earlier prototype](client-latency.md#bursts) gained 3 to 12 ms on VMs, and because pipelines often have slower links. On loopback it may cost a few milliseconds.

`BenchmarkBurst` ran on an idle machine, with the client on 8 cores and 12 validators on 24. Each cell has the medians of seven bursts of 200 in three runs, with open connections. Only the client varied.

| Client | CPU-ms per burst | Upload p50, ms | Upload p99, ms | Receipt p50, ms |
|---|---|---|---|---|
| Before | 404, 431, 420 | 59, 59, 57 | 99, 99, 98 | 179, 196, 186 |
| New scan | 294, 281, 316 | 47, 43, 47 | 93, 76, 91 | 180, 168, 181 |
| And no encoded copy | 370, 263, 269 | 52, 41, 43 | 105, 71, 91 | 189, 173, 171 |
| And compression, as shipped | 309, 278, 288 | 48, 46, 47 | 123, 92, 89 | 202, 174, 183 |
| Shipped, without the queue for scans | 277, 305, 283 | 49, 49, 41 | 89, 97, 96 | 180, 185, 185 |
| Shipped, with 8 instead of 16 proposals per ingress | 280, 332, 306 | 48, 47, 44 | 84, 84, 85 | 172, 180, 169 |

The client's CPU time fell by 30%. No variant changed the receipts by more than the runs differ.

These changes add 606 lines and remove 177, without tests.

## On VMs

At commit 4c5ca915, on other VMs, the generators' lag had a p99 of 6 and 10 ms at 2,000/s, against 89 ms before, and the busiest generator was no longer the slowest.
Release 0.3 had 13 ms in that set, so the hosts and the benchmark's change may explain most of it.
Large bursts were acknowledged after 34 and 43 ms at the median, and 103 and 186 ms at the p99. **That is still 6 to 10 times the roofline.**
A burst of 50 takes about 25 ms at the median, so we suspect new connections and slow wake-ups rather than bytes. The last two rows of the table were not tried on VMs.

## Rejected

| Option | Result |
|---|---|
| Huge pages for the heaps | Three pairs of concurrent clusters: 11.3, 11.0 and 12.1 CPU-ms per decision, against 11.2, 11.1 and 11.7 without |
| zstd for uploads | 12 KB, but 174 µs, which the client's CPUs cannot spare |
| Upload during the scan | A secret must never leave the client. Only different proposals overlap |
| One request for a burst's share of an ingress | Not built. HTTP and decoding are about 1.5% of a validator's profile on the VMs |
| One verification per certificate | The verifier already checks each checkpoint once |

## Silent validators and slow readers

Three unanswered requests stopped a call for four hedge delays, which protects an overloaded cluster (V4-31). A request whose connection has delivered nothing since it began now counts only toward a limit of eight.
In virtual time, five silent validators cost 5 instead of 14 s.

The lag of `FollowLog` (V4-40) was not reproduced. During eight bursts of 1,500 from the reader's own process, it was at most 0.3 s on four CPUs and 1.4 s on one. No validator failed in these runs, so the cause remains unproved.
