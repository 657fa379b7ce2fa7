# V5-192: a read-only validator ignored the deletions in its anchor of release 0.4

Found by a model that tested the fixes of this round. The fix of V5-3 caused it.

**Symptom.** One validator, restored from a backup of 0.4, served 31 entries that retention had deleted since.

**Cause.** An anchor without a checksum needed a peer with the same catalog.

**Fix.** The validator's own objects can confirm it too: the store lacks the segment before the first, and each record equals its object's trailer. Only the confirmed prefix is adopted. The anchors of the last two uploads would not do, because they precede the seal that deletes.

**Test.** `TestObjectsConfirmTheDeletionInAnAnchorWithoutAChecksum`, which also flips each bit of the anchor.

**Cost.** One listing and one read per record at the start.
