# MH1: one restored watermark overrode intact ones

Found by a model that tested the fix of [MF6](bug-mf6-uncertified-vote-ends-the-log.md), which causes it. Every signer of an entry lost its data, one was restored with its watermark, and the other disks ended exactly one block earlier. The entry's index was reused.

- **Cause.** The non-signers and `f+1` restored watermarks are enough witnesses to take the vote for an uncertified one.
- **Open.** The replies equal those of MF6, so a rule on them either continues in both cases or ends the log in both. The fix stays: MF6 needs only crashes and lost disks, and this also needs a restore that the manual forbids.
- **Test.** `TestOneRestoredWatermarkDoesNotOverrideAnIntactOne`, as an expected failure.
- **Cost.** None.
