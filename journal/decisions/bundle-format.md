# Bundles of many items, and the unit of coding

## Problem

The reference load has 5 to 40 items per bundle. Version 1 compressed each item alone and left those below 1 KiB uncompressed, so a typical push had grown from 11.5 to 17.0 KB.
Each byte is sent to 32 readers, coded and hashed nine times, and stored 2.9 times. In a profile of one of 64 VMs, verifying pushes took 23% of the CPU time.

The microbenchmarks below ran on a busy shared machine, at about half its idle speed. Compare only figures of one row or table.

## Kept

| Change | Before | After |
|---|---|---|
| One zstd frame for all items that are not shared: bytes of a push; of a shard | 17,015; 1,120 | 11,959; 900 |
| The same: `BenchmarkReceive`, three alternating runs, us | 271, 240, 287 | 227, 242, 226 |
| The same: `BenchmarkEncode`, us | 736, 743, 821 | 804, 746, 722 |

Readers also verify the client's signature in the job that verifies the bundle, and parse the change once. Commits fa66f56 and ccfa6f6 differ by these two changes and by some of
[stragglers.md](stragglers.md). `declog bench --validators 64 --rate 1200 --duration 10s` saturates an otherwise idle 32-core machine; three alternating runs:

| Per decision | fa66f56 | ccfa6f6 |
|---|---|---|
| CPU-ms | 49.8, 28.7, 26.1 | 25.7, 25.5, 25.3 |
| KB sent | 813, 706, 681 | 496, 508, 497 |
| KB stored | 183, 166, 166 | 149, 149, 148 |
| p99, s | 19.2, 6.0, 8.4 | 3.6, 3.5, 2.9 |

A batch of pushes now has one panel and one set of checkers, so that its signatures are verified together. That gain, and that of the merged job, were not measured by themselves.

## The batch as the unit of coding

`BenchmarkCodingUnit` codes several bundles as one attempt. It counts the ingress's coding, eight checkers' coding, and 63 validators' decoding of the message and check of their shard.

| Bundles per coding | CPU-us per bundle | Shard and proof, bytes per bundle |
|---|---|---|
| 1 | 1,813 | 904 |
| 4 | 937 | 757 |
| 20 | 716 | 719 |

That is about 1 CPU-ms of 25, and an upper bound for these steps, because the first row has one message and job per bundle, which batches of pushes already share.
It leaves out storage and the ledger. We kept the proposal as the unit: otherwise reading, repairing or pulling one bundle moves its whole batch, one invalid bundle voids the checks of the others,
and entries, archives and certificates need a second kind of encoding for good. [coding-unit.md](coding-unit.md) later built and measured this variant and the packed digest.

## Not kept

- **Decoding frames in place.** Four pushes took 27 and 28 us instead of 37 and 43, or 0.1 CPU-ms per decision. One pending bundle would keep its whole frame in memory, outside the budgets.
- **Hashing the packed bytes instead of the items.** Item digests are 18% of `BenchmarkReceive`. But votes count for a proposal, not for an attempt: a lying ingress could collect endorsements
  of false contents with one attempt, and make the true ones available with another. Not built.
- **GFNI kernels for Reed-Solomon.** Coding is 6% of `BenchmarkReceive`; the rest of a check is hashes and signatures. Not built.

What remains in that benchmark is decompression at 29%, SHA-256 at 26% and signatures at 11%. Each reader must do these, so a large gain needs fewer readers.
