# N2: a redaction made unrelated history unreadable

Found by models that tested the archive and recorded histories. After the redaction of an item in nine or more archived stripes, every validator withheld a whole segment or catalog subtree for good.

**Cause.** A pass stopped narrowing the withheld ranges once eight units were missing. A skipped bundle kept its wide range, which contained those eight units, so every peer refused them.

**Fix.** Each round narrows every bundle, and only the fetches are limited. A failed fetch no longer discards the others, and the choice of units rotates after a round without success, so one unavailable segment starves no other. Stored ranges are narrowed at the next start, which repairs an affected cluster.

**Test.** `TestRedactionInManyStripesWithholdsOnlyItsBundles`, in virtual time with empty caches.

**Cost.** None.
