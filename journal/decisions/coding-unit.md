# The batch or the proposal as the unit of coding

## Problem

The evidence path is about half of a decision's CPU time. Each proposal has its own coding, 64 shards with a proof each, and a stored record on each validator.
Microbenchmarks had put the gain of one coding per batch at 1 to 2.7 CPU-ms, so we built it.

## Variants

- **Proposal.** A batch shares its messages, its job, its panel and its checkers. Each bundle has its own root.
- **Batch**, commit cb605f5, removed by 2ad97ba. One coding, shard, proof, stored record and check of the root cover the batch. Each bundle has its own range of columns, which its attempt names.
  Ballots still acknowledge each attempt, so the ledger's work did not change. The variant commits under load, but was not adapted to reading sealed bundles or to redaction.
- **Packed digest**, commit 732a545, removed by f8971ca. The attempt has the digest of the compressed items. Readers hash that and the attested items, and only checkers hash every item.

## Measurements

`go test ./internal/server/evidence -run '^$' -bench Dissemination/typical -benchtime 1x -cpu 1` runs the evidence services of 64 validators, with real signatures and
encoded messages, but without the kernel, TLS, storage and judges. The host was busy, so the variants of each row ran at the same time on one core. CPU-ms per bundle, three runs, sorted:

| Bundles per batch | Proposal | Batch | Packed digest | Stored KB: proposal, batch |
|---|---|---|---|---|
| 1 | 10.6, 11.2, 11.5 | 10.7, 11.2, 11.6 | 9.9, 10.6, 10.8 | 61, 61 |
| 2 | 9.9, 10.7, 11.0 | 9.6, 10.4, 10.7 | 9.2, 10.0, 10.3 | 61, 53 |
| 8, or about 6 after the limit on bytes | 10.4, 11.0, 11.4 | 9.9, 10.3, 10.8 | 9.7, 10.2, 10.7 | 61, 48 |

Rows ran on different cores and do not compare. On 64 VMs of 4 cores, `declog bench --rate 6000 --duration 9s --timeout 2s`, one run each:

| Variant | Decided/s | CPU-ms | KB stored | Share of the profile: coding; verifying and storing shards | Blocks until available |
|---|---|---|---|---|---|
| Proposal | 4,167 | 23.9 | 150 | 4.3%; 2.5% | 1.03 |
| Batch | 4,104 | 23.9 | 138 | 3.9%; 2.6% | 1.12 |

## Decision

**The proposal stays the unit.** The batch saves 3 to 5% of the path in the benchmark, nothing measurable on machines, and 8% of the bytes written to the hot store.
In return, a range of columns can be verified only with its neighbours' bytes, so a redaction would make them unverifiable. A checker that lacks one bundle must rebuild the whole batch from shards.
A digest per bundle inside each leaf would fix both, and would bring back most of the hashing.

**Every reader keeps hashing every item.** The packed digest saves 6% of the path. But votes count for the proposal, so a lying ingress could collect them for false contents
with one attempt, and make the true contents available with another. Discarding the first attempt's votes would instead let it discard rejections.

## Wrong guesses

- Batches would have 16 bundles. At 2,000/s there are 25 ingresses and 50 to 60 rounds per second, so a ballot has fewer than 2 attempts. Larger batches need longer rounds or fewer ingresses, and both cost latency.
- Coding costs per bundle. It costs mostly per byte: SHA-256 over 2.9 times the packed size, at the ingress and at eight checkers.
