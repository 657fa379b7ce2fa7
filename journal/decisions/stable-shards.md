# A shard is the stable unit

## Problem

Release 0.3 promised that any `t+1` object stores restore all history. After a change of the committee's size that was false until every validator had built its
[supplements](../bugs/archive.md#r3-repeated-shards-after-growth). Each had to read all earlier history for that. A model that reviewed the archive measured 31 s for 62 MB per store,
and computed 91 years for three years of peak load. So at scale the promise never held, and an operator who relied on it could lose data.

## Options

| Option | Cost of a change of size | Result |
|---|---|---|
| Build supplements at the full repair rate | Each validator reads 22 times its store: 3 PB, 28 days at 10 Gbit/s | The promise is still false for a month |
| Delay the change until they are built | The same, and every repair of the committee waits for it | Rejected |
| Give added validators new parity rows | A rebuild for each added validator | Does not help after a shrink, and the sealed roots do not cover such rows |
| Fix 64 logical shards and store an assignment in each epoch | A new format and a new rule | With fewer validators, each has several objects per segment. Old segments still need the present rule |
| Keep each segment's code, and assign shard `I mod N` | None | Chosen |

## Decision

The promise is now: any `t` validators may be lost, and any stores with enough distinct shards suffice. With an unchanged size, that is the old promise.

I expected to need a new rule in the ledger. `checkRedundancy` has refused an assignment that does not survive `t` losses since version 1, for every earlier size, and a test compares its count with an exhaustive search.
It had no mutant, and no test lost each set of `t` stores after a change. Both exist now. `least_redundancy` never counted supplements, so it is now the only figure, and exact.

The builder is deleted, with its status field, its progress and its share of the scrub. The readers stay. They verify against the sealed roots, so an outdated supplement can fail a read but not falsify one.
A supplement that predates a redaction is no longer rebuilt, so its stripes that cover the redacted bundle stay withheld.

## Cost

Losses between the new count and the old one are no longer covered for earlier data: 26 instead of 32 after a change from 64 to 48 validators, and 31 instead of 42 from 48 to 64. `t` is 15 and 21 there.
A change of size reads no history on the continuing validators, and saves up to 50% of their space for earlier data. Nothing changes on the path of a commit. About 270 lines of the product are removed, and none are added.
