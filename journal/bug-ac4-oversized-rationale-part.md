# AC4: a rationale part over 8 MiB had no shards and stopped the handover

Found by a model that read the archive's code, and reproduced in unit tests.

**Cause.** A part ended only between blocks, so over 4 MiB of one validator's rationales in a block could exceed `maxPackedPartBytes`.
Peers held no shard of that part. A successor refused it and requested it again, so it copied no later part.

**Fix.** The archiver splits such a part. A departed validator ends a part before a block that does not fit, and truncates one that is still too large.

**Open.** The truncated texts are not handed over: those of a single unsealed block, or of a part that an earlier release has stored. Requests have no offset within either.

**Test.** `TestRationalesBeyondThePartLimitSurviveTheLossOfTheirAuthor`, and `TestOversizedPartIsHandedOver` with an expected failure for the truncation.
