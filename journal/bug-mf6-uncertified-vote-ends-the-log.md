# MF6: an uncertified vote on entries ended the log after two lost disks

Found by a model that tested the watermarks. Two of four validators outlived the others, voted once more, and lost their data disks. They then refused to begin a second history, although no receipt was missing.

- **Cause.** Since [P2](bug-p2-restore-younger-than-watermark.md), the watermark precedes the vote, so it can be one block ahead of all other disks. The others were no quorum, and could not certify that block again.
- **Fix.** A validator that is exactly one block ahead recovers once `N - quorum + f + 1` others are witnesses. Had its vote been certified, they would include an honest signer.
- **Open.** With fewer witnesses it still exits, as with 4 validators and `f` = 1. One of the two others may then have signed a receipt and deny it, and the replies are the same in both runs.
- **Test.** `TestUncertifiedVoteOnEntriesDoesNotEndTheLog`, with an expected failure for `f` = 1.
- **Cost.** That recovery takes 3.5 s. For this one block, the validator trusts its witnesses as if it had lost its watermark.
