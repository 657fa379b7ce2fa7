# N84: large bundles took twice `memory_bytes`

Found by a model that tested overload.

**Symptom.** A burst of 32 bundles of 16 MB took four validators to about 1,000 MiB of 512. One bundle of 256 MiB took 3,130 MiB of 2,048.

**Cause.** Admission counted proposals, and its byte limits ignored the budget. Packing copied a bundle three times, and each check built the whole codeword.
The collector then left half of the live heap for garbage, although evidence costs it no work.

**Fix.** The budget bounds the request bodies, the large bundles that await storage and those that await votes. Packing copies an incompressible bundle once,
a check encodes in stripes, and the room for garbage follows the scanned heap. The burst now peaks at 467 MiB; with the limits and the packing alone, it took 650.

The data shards of a large bundle share its memory, and the collector's limit leaves room for one largest message. The bundle of 256 MiB now peaks at 1,687 MiB of 2,048;
without that room it took 2,073. An ingress refuses a bundle above an eighth of its budget. All held evidence may take three quarters of the budget, and one peer's half.

That share used to grow to `3(2f+1)` largest bundles, beyond the budget, so that faulty peers could not fill it and block those bundles. Pulls now have a reserve of their own instead.

**Still open.** Each peer can hold one unfinished frame of twice `max_bundle_bytes`. With a limit that the peers share, slow liars would delay every honest push.
The memory of long secret scans is bounded by their number, and not subtracted from the limits on bundles.

**Tests.** `bundlememory_test.go` in `api`, `largebundle_test.go` in `evidence`, `stripes_test.go` in `erasure` and `memory_test.go` in `node`.
`TestUnfinishedFramesOfFaultyPeersLeaveHalfOfTheMemoryBudget` is expected to fail.

**Cost.** With 512 MiB, an ingress scans and stores one bundle of 16 MiB at a time, and other bundles of 512 KiB or more wait for it.
All clients together may have 1.5 times one client's bytes in transfer, instead of three times.
A bundle above an eighth of `memory_bytes` needs a larger budget.
