# OB5: a removal soon after a redaction lost rationales of other entries

Found by a model that tested the operator's tools. A validator was removed seconds after a redaction, without a fault. Its rationales of other entries in the same segments were lost.

**Cause.** The holders withheld their old shards and had not yet replaced them. The departed validator withheld all its archived parts up to the last redacted entry.

**Fix.** It hands over each part without the redacted texts, which it finds by their attempt heights. For a part of an earlier release, which has none, it asks all but `t` members for the redacted digests of the segment, and omits those that more than `f` name.

**Test.** `TestSuccessorThatUnderstatesTheRedactionsGetsNoRedactedRationale` and `TestPartOfAnEarlierReleaseIsHandedOverWithoutItsRedactedText`.

**Cost.** For a part of an earlier release after a redacted entry, each member reads the segment's blocks. A faulty peer can cause such reads too, one at a time, so they have their own queue (`TestRequestForRedactedDigestsDelaysNoShards`).
