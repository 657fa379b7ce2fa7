# V5-3: one flipped bit in an anchor shortened `recover` and `audit`

Found by a model that tested retention.

**Symptom.** With `f` = 0, one flipped bit in one of four stores made `recover` start at a later index or list entries as expired, with exit code 0, or panic. A read-only validator with such an anchor told `audit` that retention had deleted entries.

**Cause.** An anchor had no checksum, and `f+1` stores confirmed a catalog. A damaged disk is not one of the `f` liars, so with `f` = 0 it confirmed itself. A damaged tag drops the catalog's first record, which looks exactly like a deletion.

**Fix.** An anchor begins with the SHA-256 of the rest, as a protobuf field. Every anchor of an earlier release begins with the version field, and the two tags differ in four bits, so a flip cannot make the checksum look absent; any other beginning is an error.
Anchors without a checksum must stay usable, because backups have them. Their catalog and first retained segment need a second object with the same statement, besides the `f+1` stores. A read-only validator treats its own anchor without a checksum as one vote among those of its peers. Redactions still need only `f+1` stores.

The review asked for two *stores*. That is both too weak and too strong: validators that share a store give `recover` the same damaged object several times, and a shared store that is given once could never confirm a deletion. So objects are counted, by key and content.

**Tests.** `TestFlippedBitOfAnAnchorOmitsNoEntry` flips each bit of the first 120 bytes, in both formats, and expects the same range. `TestDamagedAnchorDeletesNothingFromABackup` does the like for read-only validators.

**Cost.** 34 bytes per anchor, a change of format. A read-only validator whose anchor has no checksum waits up to 2.5 s for its peers, and applies a later deletion only if one of them or its own objects confirm it ([V5-192](v5-192-backup-ignores-old-anchor.md)).
