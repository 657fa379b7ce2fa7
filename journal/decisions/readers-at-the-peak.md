# Readers, gates and a busy client at the peak

## Problem

In `peak-uneven-judges` on 64 VMs, reads had a p99 of 43 s, followers lagged by 137 s, and the p99 beyond the judges' time was 17 s. We had taken that for one overload of the validators. The generators' own records show three causes.

| Symptom | Who | Evidence |
|---|---|---|
| The reads and the lag | One of the two reading generators | It took 38 CPU-µs per entry, with all its other work, and followed 40 of 57 million entries. The other took 27 µs on 4.7 cores, and had a p99 of 1.9 s and a lag of 5.3 s. In a second run, of 130 s, the reads had a p99 of 1.2 s |
| The 17 s, and the undecided proposals | The busiest client, which the validators refused | Its generator got 135,026 of 135,377 refusals, while about 12,500 proposals were pending. That fits its fair share of the credits. The refusals' texts were not recorded |
| The other clients' 4.5 s | The validators' memory and slow hosts | The same on all five generators, whose lag was below 12 ms |

The whole API took 5% of the validators' CPU time and 6% of their heap, and the handlers of reads under 1% of the CPU time.

**Two generators are too few.** 100 followers each verify 3,900 entries per second at about 25 µs, which is 10 cores, and 1,000 readers add about 2. So a fair run needs four reading generators of 8 virtual CPUs. One real follower needs a tenth of a core.

## Changes

All runs were on a shared machine. None of the changes was measured by itself on VMs.

### A reader keeps its validator

A lookup that took over 250 ms sent the next one to another validator. On a busy log a read [waits for three or four blocks](reads-without-polls.md), so with rounds of 55 ms every validator was too slow.
One reading generator had the buffers of about 15,000 connections for its 550 clients, and a validator had 500 to 760 connections.

The limit now doubles whenever a validator is left, up to the hedge delay, and a fast answer lowers it again. A limit that follows the mean latency would let a slow validator keep its readers.

### A follower reads a batch with one request

Its first page had at most 256 entries, so at the peak each batch took a second request, a second wait for blocks and a second certificate. The page now covers what the follower has just read in a second, up to 4,096 entries. It stays small on a slow link.

An old and a new generator, each with 60 readers and 10 followers, ran at the same time against 16 validators on three CPUs. The new one also had the next change. The log was too slow there for the larger pages to matter, so only a scripted test shows those.

| Writers' p50 | Open files, old and new | CPU-seconds, old and new |
|---|---|---|
| 0.5 s | 377; 233 | 3.5; 3.0 |
| 3.5 s | 1,010; 400 | 5.3; 4.4 |
| 4.3 s | 1,003; 381 | 5.9; 4.7 |

### Less repeated work for an entry

A verifier evaluated a commit's `match` twice, and hashed an ID of each claim that it did not use. In concurrent runs of `BenchmarkReadLog`, an entry went from 28.4, 27.3 and 26.4 to 26.0, 24.1 and 23.9 CPU-µs.
The rest is the decoding of protobuf with its garbage, about 40%, and the one `match`, the hashes and the vote table.

### A heavy reader is paced

One client that discards its answers could take most of a validator's CPU time. A request costs a validator about 150 µs, and an entry in a page 1.9 µs. Each client now has a token bucket of about an eighth of the cores, and waits when that is empty.

Four validators on six CPUs had 150 proposals per second. One client on three other CPUs kept 32 calls of `ReadLog`, or 512 of `GetDecision`, open at each. The builds alternated. The cells have the writers' p50 in ms, and the validators' CPU-ms per decision.

| Reader | p50 before | p50 after | CPU-ms before | CPU-ms after |
|---|---|---|---|---|
| None | 132, 128, 124 | 141, 129, 156 | 14.6, 11.9, 8.3 | 13.4, 11.7, 18.0 |
| `ReadLog` | 181, 163, 133 | 127, 130, **325** | 38.1, 30.0, 31.0 | 15.0, 20.4, 30.0 |
| `GetDecision` | 150, 165, 145 | 129, 127, **381** | 36.1, 29.2, 26.6 | 20.5, 19.2, 31.5 |

The last set after the change was the worst of all. Its run without a reader also took half as much CPU time again, so we suspect the machine's other load, but did not prove it.
The reader got 4.4 to 4.5 million entries in 10 s in all three, against 9.2 to 14.6 million before.

| Option | Result |
|---|---|
| A limit on concurrent handlers | Not built. HTTP and TLS take most of a read's time, outside any slot |
| Reservations in the bucket | Not built. A flood of canceled calls would leave a debt of hours. Calls wait in turn instead, and pay when they start |
| A refusal instead of a wait | Not built. A client takes a refusal for an overload, and would also change how it submits |
| A limit for all readers together | [Built later](../measurements/further-hard-cases.md#reads), because eight heavy clients could fill a validator |

Concurrent reads also share one callback on the loop, so its queue has at most one for all readers. Its gain was not measured.

### One write of the pin serves all waiting answers

The load generators keep their pins in memory, so no benchmark had shown this. A client from a configuration file, such as a gateway, wrote its pin with two syncs for each block, and each new request waited for the write in progress.
Once a write takes longer than a round, the answers queue without a bound. A write now moves the pin to the largest waiting answer whose chain has the writer's own checkpoint, and a request reads the pin without the lock.

With 20 ms added to each of the client's syncs, at 250 proposals per second for 4 s, alternating:

| | Before | After |
|---|---|---|
| p50 of the receipts, ms | 1,197, 2,053, 1,834 | 224, 555, 437 |
| p50 of the uploads, ms | 191, 170, 222 | 5, 81, 47 |

With the machine's own fast syncs, the earlier code was only 2 ms slower than with a pin in memory. The case is `BenchmarkBurst/pin-file` with `-burst-interval`.

### A waiting call has half the stack

The preparation of a bundle grew the handler's stack to 32 KiB, and the runtime never shrank it. It now runs on a goroutine of its own. With judges of a minute, a waiting call had 32.8 KB of stack before and 17.7 KB after, in one run each.

We had expected much more from this, because such calls were the largest part of the heap with few validators. Among 64, six sampled validators had 0 to 474 of them, which is at most 16 MB of 2 GB.
So we did not build a call that ends at the storage and a second one that waits for many proposals.

## On 64 VMs

One run of 100 s at commit f425ffe4 had four reading generators, all of these changes but the stack's, and other changes of the validators' memory and admission. Those shortened the rounds, so no gain is that of one change.
The earlier run took 5 minutes. The new figures for proposals leave out the first 30 s.

| | Before | After |
|---|---|---|
| Valid proposals that committed; of the busiest client | 99.1%; 95.9% | 99.96%; 99.96% |
| p99 beyond the judges' time; of the busiest client | 17 s; the timeout | 1.8 s; 1.7 s |
| p99 of the reads, and of the followers' lag | 43 s; 137 s | 0.25 s; 1.9 s |
| A reading generator's CPU-µs per followed entry, with all its other work | 27 and 38 | 21 to 24 |
| Its connections for each client, from the heap profile of a run of 130 s and of this one | About 27 | About 3 |

All readers together then took 8.2 cores.

## What did not pay

| Option | Result |
|---|---|
| Pages that are encoded once for all followers | Not built. A validator already copies the stored bytes, and a follower at the peak costs it a computed 0.7% of a core |
| A stream of blocks to followers | Not built. Each push needs a certificate of 0.74 ms at the client, so 75 blocks per second cost more than a few pages |
| Loading the keys of a block's claims in one loop, so that their cache misses overlap | Built and removed. Lookups are a third of a claim's execution on VMs. With 600,000 claims in the tables and evicted caches, alternating blocks took 16.5, 15.3 and 16.7 µs per claim without it, and 17.5, 15.7 and 17.4 with it |
| Remembering the offset of the last footprint | Built and removed. The runs differed by more than its gain |
| Adding the scalars of equal keys in a batch of claims | Not built. It needs our own batch verification, for an estimated tenth of the signatures' time |

**A claim costs about what it did.** Only one of its three encodings is gone, a computed 0.7 µs. Five sixths of its inspection are the signature, and all claims together take 4.4% of the validators' CPU time.

## The busy client's ingresses

A client already moves to the next ingress after [six unstored submissions](cheap-client.md#six-instead-of-16-submissions-per-ingress). At the peak the busiest ingress admitted 95 proposals per second, while that client alone sent 400.
`--split-busy-clients` divides the client's own CPU time among machines. Without it, a run at 4,000/s left no proposal undecided, and the busiest client's generator had a p99 of 791 ms, like the others. At 3 ms for each proposal, one machine of 8 virtual CPUs cannot send the 2,150 per second of an overload.

## The client's CPU time

**It is unchanged**, at 3.3 to 4.6 ms per proposal on the eight generators of one run. Their merged profile has the scan for secrets at 28%, certificates at 13%, the Go scheduler at 7% and the generation of the evidence at 5%. No function has over 6%.

A burst leaves at about 2.6 proposals per ms. This is what a faster client could gain in three runs of the main job:

| p99, ms | | | |
|---|---|---|---|
| As measured | 340 | 311 | 265 |
| Less a quarter of each upload | 330 | 278 | 251 |
| Less half | 321 | 253 | 238 |
| Less all of it | 309 | 230 | 216 |

The scan is about half of the work before an upload, so one that is twice as fast gives the second row. [Two passes](cheap-client.md) have left it flat, and we found no third.
