# AC4: a rationale part over 8 MiB had no shards and stopped the handover

Found by a model that read the archive's code, and reproduced in unit tests.

**Cause.** A part ended only between blocks, so over 4 MiB of one validator's rationales in a block could exceed `maxPackedPartBytes`.
Peers held no shard of that part. A successor refused it and requested it again, so it copied no later part.

**Fix.** The archiver splits such a part, and a custodian splits one of an earlier release before it encodes it. A successor's requests have an offset within a part or block. A first fix truncated those, and lost the rest.

**Test.** `TestRationalesBeyondThePartLimitSurviveTheLossOfTheirAuthor`, `TestOversizedPartOfAnEarlierReleaseSurvivesTheLossOfItsAuthor` and `TestOversizedPartIsHandedOver`.

**Cost.** Two fields in peer messages.
