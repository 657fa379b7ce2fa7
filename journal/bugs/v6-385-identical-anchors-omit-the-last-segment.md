# V6-385: `recover` omitted the last segment of an archive from before release 0.5

Found by `TestFlippedBitOfAnAnchorOmitsNoEntry`, after other changes had shifted the times of its seals. The fix of [V5-3](v5-3-flipped-bit-in-anchor.md) caused it.

**Symptom.** From intact stores whose anchors have no checksum, the recovered range ended one segment early: at index 38 instead of 40. The stores still had the segment. It needs all anchors of the last segment to be identical, so no readable sealed anchor may list that segment. Version 2 wrote no sealed anchors, and later versions write them shortly after the seal.

**Cause.** A catalog without a checksum needs two objects, which are counted by key and content. Validators that upload a segment under the same certificate write the same bytes under the same key, so all their anchors counted as one object. Such a catalog can be confirmed by the segments' trailers, but that was tried only after every intact catalog, including that of the previous segment.

**Fix.** All catalogs that more than `f` stores have are tried latest first. One that is not intact still needs the trailers, and follows an intact one of the same length. Trailers lack the times of the seals; the recovery uses only that of the last segment, which it sets to 0.

**Wrong guesses.** The snapshot of a backlog and the version of an epoch were suspected. Neither touches the selection of an anchor.

**Tests.** `TestRecoveryOfVersion2IncludesTheLastSegmentOfIdenticalAnchors` ended at index 15 instead of 17 before the fix. `TestFlippedBitOfAnAnchorOmitsNoEntry` is unchanged.

`TestRecoveryOfVersion2ReportsOnlyTheDeletedSegmentsBelowALegalHold` failed at the same time, by a race in its setup. It needs a deletion that no anchor records, but the upload of the next segment had already written one, and the recovery was exact. The test now checks the stores as they are, and again without the anchors that record the deletion.

**Cost.** For such an archive, one read of a trailer per catalog record and store. Archives with checksums are read as before.
