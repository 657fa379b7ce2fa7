# OB3: a redaction removed equal rationales of other entries from the shards

Found by a model that tested the operator's tools. An agent gave one text on several entries, of which one was redacted. After the author's replacement, the others had no rationale.

**Cause.** Shards omitted each text with the digest of a redacted vote, and a departed validator withheld all archived parts up to the last redacted entry.

**Fix.** Both filter by the height of the attempt. Only a part of an earlier release, which has no heights, is still filtered by digest.

**Test.** `TestRedactionSparesAnEqualTextOnAnotherEntry`.

**Cost.** None.
