# A7: a stale validator replaced the anchor of a later upload

Found by a model that read the archive's code. In a shared bucket, a validator that is two segments behind overwrote `anchor-0` or `anchor-1`.
`recover` then lacked the last segment until a validator wrote its sealed anchor.

**Cause.** Those two keys name no owner.

**Fix.** An upload keeps the anchor of a later segment. Keys with an owner were rejected, because `recover` could not find them without a listing.
The read and the write are not atomic, so two concurrent uploads can still race. The sealed anchors, which have owners, cover that after the seal.

**Test.** `TestStaleValidatorKeepsTheAnchorOfALaterUpload`.

**Cost.** One more read per segment.
