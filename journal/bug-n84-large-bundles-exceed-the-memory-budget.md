# N84: large bundles took twice `memory_bytes`

Found by a model that tested overload.

**Symptom.** A burst of 32 bundles of 16 MB took four validators to about 1,000 MiB of 512. One bundle of 256 MiB took 3,130 MiB of 2,048.

**Cause.** Admission counted proposals, and its byte limits ignored the budget. Packing copied a bundle three times, and each check built the whole codeword.
The collector then left half of the live heap for garbage, although evidence costs it no work.

**Fix.** The budget bounds the request bodies, the large bundles that await storage and those that await votes. Packing copies an incompressible bundle once,
a check encodes in stripes, and the room for garbage follows the scanned heap. The burst now peaks at 467 MiB; with the limits and the packing alone, it took 650.

**Still open.** One bundle passes whatever its size. That of 256 MiB peaks at 2,365 MiB of 2,048, with one read. The budgets for a faulty peer's pushes still ignore `memory_bytes`.

**Tests.** `bundlememory_test.go` in `api`, `largebundle_test.go` in `evidence`, `stripes_test.go` in `erasure` and `memory_test.go` in `node`.
`TestLargestBundleIsEncodedWithinTheSmallestBudget` is expected to fail.

**Cost.** With 512 MiB, an ingress scans and stores one bundle of 16 MiB at a time, and other bundles of 512 KiB or more wait for it.
All clients together may have 1.5 times one client's bytes in transfer, instead of three times.
