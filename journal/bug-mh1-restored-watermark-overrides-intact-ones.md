# MH1: one restored watermark overrode intact ones

Found by a model that tested the fix of [MF6](bug-mf6-uncertified-vote-ends-the-log.md), which caused it. Every signer of an entry lost its data, one was restored with its watermark, and the other disks ended exactly one block earlier. The entry's index was reused.

- **Cause.** The non-signers and `f+1` restored watermarks are enough witnesses to take the vote for an uncertified one.
- **Fix.** The fix of MF6 is undone.
- **Test.** `TestOneRestoredWatermarkDoesNotOverrideAnIntactOne`.
- **Cost.** MF6 and MG5 are open again.
