# CPU time on the evidence path

## Problem

64 validator processes on 32 cores spent 35 CPU-ms per decision, and 2,000 decisions a second allow 14. With panels, a profile of 16 of
the processes had evidence verification at 18%, the archive's builder at 14%, the judge and the API at 5% each, and page faults, mostly within those, at 15%.

## Method

The 32-core AMD EPYC VM had a load average of 20 to 200 from other work, and the same microbenchmark varied by a factor of two. Variants were
therefore compared inside one cluster: its 64 validators ran different binaries, and each figure is the median CPU time of the 16 that
shared one, over 17 s of `declog bench --rate 400` on `typical` bundles with `block_interval_ms = 80`. At that rate the fixed cost of rounds dilutes every gain.

## Gains

| Change, each on top of the last | CPU-s per validator, three runs | Own gain |
|---|---|---|
| Before | 3.51, 4.27, 4.36 | |
| Cheaper CEL and signatures | 3.47, 4.26, 4.27 | 0.1% to 2.0% |
| Archive builder | 3.46, 4.21, 4.28 | -0.2% to 1.3% |
| `f+3` checkers | 3.33, 4.11, 4.16 | 2.4% to 3.6% |

Together that is 4% to 5%, far from the factor that the target needs. Only the last row exceeds the noise of this method. Microbenchmarks, run alternately:

| Change | Before | After |
|---|---|---|
| Count CEL cost only for inputs that could reach the limit; parse and match, best / median of 9 | 7.2 / 12.1 us, 28 allocations | 4.2 / 9.6 us, 16 |
| Reuse a shared item's citation if the predicate does not read the change; judge a `small` case, best / median of 40 | 17.1 / 26.5 us | 15.0 / 23.9 us |
| Sign with curve25519-voi instead of crypto/ed25519 | 25 us | 14 us |
| Verify two signatures singly instead of as a batch | 66 us, 6.7 KB | 2 x 32 us, no batch buffers |
| Archive: join rows once, code one shard, decode only own ballots; per decision | 45, 62, 54 us | 36, 46, 37 us |

### Checkers

An attempt needs `f+1` checks. With `2f+1` checkers, `f` faults never delay it; with `f+3`, a third silent checker costs the 300 ms after
which every reader checks. Under `byzantine-lineage-down` at 100/s, commit p99 was 15.7 and 7.9 s with `f+3`, and 12.1 and 9.5 s with `2f+1`.
The machine was saturated, so this shows only that both commit every valid proposal.

## Clients

| Change | Before | After |
|---|---|---|
| GC target of 400% in client commands; `declog verify`, median of 25 | 65 ms | 34 ms |
| The same; `declog log` on 28,020 entries | 603, 600, 631 ms | 590, 572, 559 ms |
| Read a backlog in 8 concurrent chunks | 590, 572, 559 ms | 401, 412, 409 ms |

## Failures

- **Huge pages.** Page faults looked like the largest item. `MADV_HUGEPAGE` on the heap cut their number 28 times and changed nothing:
  6.24 CPU-s against 6.18, in one run with 32 validators each. Faults took 1.5% of a later profile; the first had caught heaps that were still growing.
- **Keeping parsed JSON members** instead of their text, so that CEL parses a value once: best of 15 was 14.5 us against 14.9 to judge, and 5.3 against 5.0 to match. Removed.
- **Estimating cost at several input sizes** made the estimates a fifth of loading genesis. They now run at the first evaluation.

## Not built in the first pass

The shares come from a profile with panels and the changes above, in an overloaded run at 800/s.

- zstd without Huffman-coded literals would save 2.3% of the CPU time. It adds 5.7 KB to each of 28 pushes, or 0.3 GB/s at the peak, which the
  traffic target does not have, and more bytes to encrypt, code and hash.
- Fewer hops between the loop and the workers: all goroutine scheduling is 3%, and futex calls are 1%.
- Pooled content buffers: clearing memory is 1.8% in the whole process. A judge may keep its case, so a buffer's lifetime is not provable.
- Dropping a bundle's contents after the vote saves no CPU time, and a later confirmation would decompress again. It would save memory under slow judges.

What remains in evidence verification is mostly the work itself: decompression 4.9%, item digests 2.7%, attestations 2.4%, re-encoding 2.2%.
The archive's builder has 7%, the judge 5% and the API 5%. The load generator takes about 1.2 CPU-ms per decision, a quarter of it to generate the case.

## Second pass

A profile of all 64 processes with kernel stacks (`perf record -e cpu-clock -g -- declog bench ...`) gave this path 17.5 of 31.8 CPU-ms per decision.
A later one, with the changes below, had it at about 9 of 13.6. Both were overloaded runs on a contended VM, where the unchanged SHA-256 of the items
took 0.74 and 0.57 ms, so the gain at equal speed is about a third, not the half that was the goal. [batching.md](batching.md) has the batches.

| CPU-ms per decision | Before | After |
|---|---|---|
| Transport, both lanes, with the kernel | 4.3 | 1.6 |
| Decompression | 1.8 | 0.5 |
| Item digests | 0.74 | 0.57 |
| Manifest, and a push's way through the loop | 1.7 | 0.7 |
| Checkers: re-encoding | 0.64 | 0.46 |
| Checkers: signatures; afterwards also the client's signature and the domain match | 0.95 | 0.80 |
| Judge | 1.6 | 0.92 |
| API handler | 1.6 | 0.75 |
| Load generator | 1.9 | 1.0 |

Own gains, from `BenchmarkReceive/typical` before and after each commit: best and median of five alternating runs. Unchanged code differed by up to 20% between them.

| Change | Before, us | After, us | Also |
|---|---|---|---|
| Recycle the buffer of decompressed items after the vote | 91, 97 | 74, 92 | 40 KB to 5 KB allocated. One run at 1,700/s shows no CPU gain; it is for memory with slow judges |
| Hexadecimal runs and S2 | 110, 117 | 78, 111 | `BenchmarkEncode`: 419, 459 to 332, 404 |
| Decode attempts and manifests in place | 99, 101 | 80, 95 | 85 to 35 allocations |
| Recognize plain canonical content (`BenchmarkParseChangeAndMatch`, one run) | 7.7 | 5.3 | |

The earlier objection to pooling, that a judge may keep its case, became a contract: it must not after it has answered.

### Compression

The 32 KB of fresh text in a typical bundle, best of nine passes over 500 bundles. The last two rows are from a quieter minute.

| Codec | Bytes | Encode, us | Decode, us |
|---|---|---|---|
| zstd, fastest | 9,041 | 171 | 37 |
| zstd, better | 8,964 | 456 | 32 |
| zstd, fastest, both items in one frame | 8,998 | 154 | 35 |
| zstd without entropy coding | 15,059 | 116 | 18 |
| S2 | 16,367 | 41 | 13 |
| zstd, fastest | 9,041 | 124, 136 | 30, 31 |
| Hexadecimal runs as bytes, then S2 (commit 3c9c63e, since removed) | 9,987 | 54, 64 | 15, 17 |

Half of zstd's time is entropy coding, and what that saves is almost entirely the second half of each hexadecimal digit. S2 alone would break the traffic target.
That format costs a tenth more bytes for fresh text, on the network and in storage. It gains nothing on evidence without digests or such
identifiers, which stays with zstd. A first threshold, runs of half the result, sent a tenth of the bytes through both encoders and lost half of the gain.
The one cluster run with zstd only, at 1,700/s, overloaded at 19.6 CPU-ms against 15.6. That is more than the codec explains, so the host probably disturbed it.

We removed the format again and kept zstd. It saves about 0.5 CPU-ms of 14 per decision (computed from the table), and only on text with as many digests as
our own generator writes. For that, three years of evidence would be a tenth larger, and every later release would have to read a hand-written codec.

### Failures

The first two ran in half of one cluster's validators, chosen by process ID, and give the median CPU-s per validator. The cluster was overloaded, which
biases this method: a validator that lags skips work. Neither was kept.

- **Huge pages, again.** First touches of 64 growing heaps are 1.4 CPU-ms per decision in a run of 15 s, so short runs overstate the cost. `MADV_HUGEPAGE` cut
  the faults 9 to 14 times and cost more: 5.48 against 4.83, and 2.71 against 2.36.
- **Profile-guided optimization**: 4.33 against 4.00, and 2.71 against 2.64. Its build takes 6 CPU-minutes.
- **GFNI for Reed-Solomon.** The library uses it for more than 10 shards only when it may start goroutines. Not tried further: coding is 0.2 ms.

### Not built

- One RPC for a burst of submissions. The HTTP/2 work that it could save is an estimated 0.6 ms, for a second path through admission and failover.
- Omitting cached items from second-stage pulls. About 1% of the proposals are widened, so those bytes are under 1% of the traffic.
- Keeping the rate under slow evidence. The ingress throttles on its storage delay, and cannot tell a constant delay from a queue. Raising the limit would
  lengthen the queue under real overload by as much.

## One parser for canonical content

The recognizer of plain canonical content was a second JSON parser whose result decides admission, so it was removed. With the library alone, `BenchmarkParseChange`
took 6.9 us and 20 allocations on a loaded machine. Skipping the pass over numbers unless the text has 16 consecutive digits or an exponent brought that to 3.7 us and 3.
The recognizer had saved 2.4 us per call, or about 0.25 CPU-ms per decision (computed).

## Third pass

The goal was to halve the path. **It was missed: the changes save 3 to 11% of it, apart from the kernel's work on fewer messages.**

A push held one to four signatures. Readers now gather those of all ingresses until there are 24 or their block arrives, and verify a small shard without a job. The proposal is hashed once,
and a direct-mapped table has replaced the LRU cache of signatures. `BenchmarkDissemination`, with the method of [coding-unit.md](coding-unit.md), in CPU-ms per bundle:

| Bundles per batch | e7b79b9 | 6a99b7e | Gain |
|---|---|---|---|
| 1 | 12.1, 12.4, 13.0 | 10.6, 11.2, 11.5 | 11% |
| 2 | 11.1, 11.9, 12.1 | 9.9, 10.7, 11.0 | 10% |
| 8 | 10.8, 11.3, 11.7 | 10.4, 11.0, 11.4 | 3% |

These changes were not separated. In profiles of 64 VMs at about 4,000 decisions/s, signatures fell from 0.72 to 0.44 times the unchanged unpacking of bundles, and the transport from 0.89 to 0.75 times.
Those were different VMs. Two alternating pairs on one overloaded 32-core machine showed nothing beyond its noise: 53 and 46 CPU-ms per decision before, 43 and 45 after.

| What remains on the VMs | Share of all CPU time | Why it stays |
|---|---|---|
| Decompressing, hashing and the manifest | 14.7% | Each of 32 readers must read and verify the bundle |
| Transport, both lanes | 11.1% | 470 KB per decision |
| Signatures of clients and attestors | 6.5% | A reader must not call its judge on a forged attempt |
| Parsing the change and matching its domain | 4.3% | The same |
| Coding, at the ingress and the checkers | 4.3% | Mostly SHA-256 |

Reed-Solomon with two goroutines, which lets the library use GFNI, took 107 to 117 us for 14 KB instead of 89 to 113, in three alternating runs. Not kept.
Merging the terms of equal keys in a batch of signatures would save an estimated 1% of all CPU time, for our own copy of the batch equation. Not built.

The earlier `BenchmarkReceive` generated its evidence at time 0, so its deletions matched no domain, and a third of its attempts skipped their signatures. The new benchmark counts its checks.
