# An idle replica kept a second copy of the catalog

Found by a model that ran `TestStateDoesNotGrowWithHistory` with further seeds.

**Symptom.** The state of an idle replica grew by 2,006 bytes; the limit is 1,000.

**Cause.** `anchorWriter` kept the encoded anchor, which grows with the catalog, to compare it with the bucket. The ledger also kept the decoding buffers of its largest ballots, which are bounded.

**Fix.** `anchorWriter` keeps a digest. A block without statements releases the buffers.

**Test.** That test now measures 783 bytes, and passes with seeds 0 to 8.

**Still open.** It fails with seed 9, at 8,854 bytes, of which 8,043 are buckets of the five served snapshots. These vary by about 10 KB between rounds,
because two or three of them predate the expiry of the round's keys and authorizations. That is bounded, but can fail the test or hide a small leak.

**Cost.** The first block with statements after one without allocates the buffers again.
