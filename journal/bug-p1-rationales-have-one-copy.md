# P1: rationales had one copy (fixed for sealed ones)

Known from the limits in the manual. Rationales were lost when a validator evicted data that it could not upload, with its object store, and when it left the committee.

**Cause.** Only the author stored a rationale, and a full hot window evicted regardless of it.

**Fix.** Rationales pass through a spool in the data directory, and eviction waits for that. After a seal, each validator pulls its shard of every peer's parts, in the committee's code, and stores those of all peers in one object. An author that has lost its store, or a successor, decodes the parts again.

- **Liars.** Each peer has its own cursor and limit, and sealing waits for none. A part is restored only if more than `f` holders have shards with proofs under its root, and clients verify each text against the signed digest.
- **Redaction.** A shard names the latest redaction that it reflects, and holders withhold older ones. The author then sends shards without the votes on the blocks in which the redacted proposal was pending. [AB7](bug-ab7-late-votes-escape-redaction.md) covers later votes.
- **Handover.** A successor also copies a departed validator's hot window and object store, and waits for the [shards of those](bug-fa3-late-handover-has-one-copy.md).
- **Scrub.** For each segment, a validator verifies its pages, and compares them and its parts with the pages of one random peer. Repairing every segment took a request to each peer, so a first version sampled one in `N`.

**What failed.** A whole copy at the next validator was lost with two adjacent stores, and copies at `t` peers would take 22 times the space. In a first version, an author served no shards while a restoration waited for a silent holder, although it still had the part. `TestInterruptedCollectionOfRationalesResumesWithASilentHolder` covers that.

**Open.** Unsealed rationales have one copy, because dispersing each vote's text would cost 4,032 more messages per proposal, and a quorum's syncs before each ballot. That was not tried. Those that exceed the limit or that a redaction omits also have one copy. `TestUnsealedRationaleSurvivesTheLossOfItsAuthor` is expected to fail.
Any shards that restore a part also reveal a redacted text in it, so a part whose author is gone cannot survive a redaction.

**Test.** `TestRationalesAreRestoredFromAnyTPlusOneObjectStores` and the others in `rationaleshards_test.go`, `rationale_test.go` and `rationalehandover_test.go`. `TestHistorySurvivesTheLossOfDisksAndObjectStores` uses real processes.

**Cost.** Rationales take about four times the space; [capacity.md](../docs/operations/capacity.md) has the requests. The scrub also reads all rationales and their shards. A liar can make the committee store the shards of up to 80 MiB per segment, in up to 64 objects per holder. `history_complete` also waits for the restoration, and for the shards of all but `t` peers.
