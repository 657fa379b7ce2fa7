# Evidence dissemination

## Problem

Each of 64 validators receives every bundle. At 2,000 bundles of 50 KB a second, plain broadcast moves 6.3 GB/s,
and each microsecond at a receiver costs 64 in the cluster. The ingress's work is paid once, so it may be traded for the receivers'.

Unless stated otherwise, figures are microbenchmarks on one core of a shared AMD EPYC VM whose load average was 18 to 40, with 1,000 generated
bundles. Times are the median of three runs, with the range in brackets.

## Compress each item, not the bundle

A zstd frame per item lets the ingress leave out an item without compressing the rest again, and lets a checker
rebuild the exact coded bytes from its cache. A single frame per bundle would allow neither, so it was not built.

The unshared items of a `typical` bundle have 34.2 KB. Times here are process CPU time, the best of 7 passes in each run.

| Codec | Bytes | Encode, us | Decode, us | Encoder state |
|---|---|---|---|---|
| **zstd fastest** | 8,623 | 107 | 27.0 (26.6 to 27.2) | 0.4 MB |
| zstd default | 8,774 | 156 | 27.0 (26.7 to 28.4) | 1.4 MB |
| zstd better | 8,548 | 208 | 25.0 (25.0 to 26.3) | 5.5 MB |
| zstd fastest, literals not entropy-coded | 14,344 | 90 | 13.0 (12.6 to 13.1) | 0.4 MB |
| S2 | 15,598 | 31 | 9.8 (9.5 to 10.3) | |
| S2 better | 15,052 | 100 | 14.0 (13.1 to 14.3) | |

The guess was that a higher level would pay, because it runs once and is decoded 63 times. It does not: `default`
is larger than `fastest` on this data, and `better` saves 1% of the bytes and 2 us for 13 times the state and twice the encode time.

Skipping Huffman coding is the real trade-off: 14 us less per receiver for 5.7 KB more per push, which is 0.7 GB/s at the peak.
Traffic is already over its target, so the smaller form stays. Decoders accept both, so this can change without a new format.

Giving the decoder 32 spare bytes after its output lets it use wide copies: 27.0 us against 29.2 (28.2 to 29.4).

## Skip shared items

The ingress omits an item that it has seen often, and assumes that its peers have it, because all see the same bundles.
Asking the receivers would add a round trip or a small message per peer; a wrong guess costs one pull.

| `typical` | No cache | Cache |
|---|---|---|
| Push | 16,345 B | 11,431 B |
| Receiver | 129 us (123 to 138) | 92 us (90 to 124) |
| Receiver's allocation | 58.9 KB | 44.2 KB |
| Ingress | 346 us (312 to 445) | 306 us (276 to 320) |

End to end, with `declog bench --validators 16 --rate 300 --duration 8s --seed S` and the cache capacity set to 0 for the comparison,
all traffic per decision fell from 281, 288 and 286 KB to 212, 219 and 217 KB for seeds 11 to 13. Commit p99 was 133 to 140 ms either way.

On `incompressible` bundles the cache changes nothing measurable at a receiver: 80 us (77 to 86) against 82 us (79 to 85).

Three mistakes were corrected on the way:

- The first version omitted any cached item. On `incompressible` bundles that saved 560 bytes of 53,765, but the ingress and each checker
  then built a second copy of the bundle: 57 KB more allocation per encode. Omissions must now save a sixteenth.
- Caching the compressed bytes as received would let a faulty ingress insert another valid compression of a popular item. Every correct
  bundle that omits it would then fail its check and be pulled. Each validator compresses an item itself when it admits it.
- A cache hit by digest must not excuse the bytes that were sent. Otherwise a checker confirms a root whose shards do not decompress.
  The shortcut applies only if the item is omitted or its bytes equal the cached ones.

## Where a receiver's time goes

A CPU profile of 100,000 `typical` pushes, 85 us each:

| Part | us |
|---|---|
| Decompression | 27 |
| SHA-256 of the items | 20 |
| Re-encoding, on 11 of 64 attempts | 10 |
| Attestation signatures, on 11 of 64 attempts | 9.5 |
| Allocating buffers | 5 |
| Manifest: hash, decode, validate | 4 |
| On the loop: attempt ID, budgets, queue | 2.6 |
| Shard proof | 1.7 |

So a receiver that is not a checker spends about 18 us above the floor of 47, which is more than the few that were the aim. The content buffer cannot be pooled,
because judges keep it. Only checkers verify that the manifest is canonical.

Re-encoding is mostly SHA-256 over 2.9 times the packed size; in an earlier profile Reed-Solomon itself was 28% of it. Rows are padded in memory to the
library's 64-byte vectors: 62 us (56 to 76) against 94 us (78 to 106) for 14,000 bytes. For 50,000 bytes there is no measurable difference.

## What remains

At 2,000 `typical` bundles a second, 63 pushes of 11.4 KB are 1.44 GB/s, above the target of 1.0 GB/s for all traffic. Compression has
nothing left to give. The next step is to send the items only to a panel and the 0.9 KB shard to the others; a push without items is already valid.

## Bounds against faulty peers

These choices come from reasoning and tests, not from measurements.

- A fixed share of memory per peer is either too small for one ingress that carries the whole load under 5 s judges, or too large when
  multiplied by 64. Dynamic thresholds give a lone peer two thirds and always leave some capacity free.
- A push is never dropped because another one for the same attempt is queued. A faulty peer could otherwise race a corrupt copy ahead of the real one.
- Fetches first shared one queue, which attempts without any evidence could fill. Those with too few holders now have their own.
- Pulled bundles were first charged to the peer that answered. An ingress could then use up correct peers' budgets by withholding its pushes. They now have their own account.
- A peer over its disk allowance has its shards deferred until the attempt is ordered, not dropped, so a wrong suspicion costs only latency.

## Fallbacks in detail

A validator that a widening adds pulls the bundle at once. The other fallbacks wait, from the attempt's admission:

| Fallback | Delay |
|---|---|
| Pull a missing bundle or shard | 400 ms, plus the lateness of that ingress's last push, up to 3 s |
| Check an attempt that lacks only checks | 300 ms for readers, and 2 s for the others |

A validator starts at most 160 of these per second, plus one per 16 new attempts. The ingresses share that budget equally, so a faulty one delays only its own attempts.

A pull asks up to four peers for the packed bundle, a further one every 100 ms. After 1 s it rebuilds the bundle from `t+1` shards.
Failed pulls repeat with a backoff of up to 2 s. Reading a decided bundle, repairing a shard and restarting the whole cluster also use the shards.

## Limits of memory and queues

| Resource | Limit | Over the limit |
|---|---|---|
| Evidence in memory | 2 GiB, of which 384 MiB are not yet ordered. One peer may use two thirds | The push is dropped, and pulled once it is ordered |
| Shards of unordered attempts | 64 MiB per peer, plus 16 KiB/s | The shard is stored when the attempt is ordered |
| Requests served | 1,024 queued and 256 MiB/s per peer | An empty response |
| Reads and repairs | 64 active, and 8,192 waiting for at most 8 s | A retryable error |

[Admission](../../docs/internals/architecture.md#overload) normally keeps the use far below these limits.
