# V5-462: a test of a redaction passed with any key

**Found** by the mutant "the key of a rationale depends on its evidence", which survived `TestRedactionAfterTheLossOfTheAuthorSparesTheOtherTextsOfItsBundle`.

**Cause.** The test searches for the redacted text by its SHA-256, with the key of another entry, and expects no result. Since the fix of [P1](p1-vote-precedes-its-rationale.md), it submitted both proposals at the same time.
After the shorter setup of [V5-370](v5-370-unbounded-wait-for-rationale.md), the author released both votes together, so they shared a digest. No key finds such a text by its SHA-256.

**Fix.** The proposals are 200 ms apart, and the same search must succeed with the right key. Without that delay, this control fails on seed 0.

**Test.** The test passes on seeds 0 to 7, and detects the mutant on each.
