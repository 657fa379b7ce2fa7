# MF6: an uncertified vote on entries ended the log after two lost disks

Found by a model that tested the watermarks. Two of four validators outlived the others, voted once more, and lost their data disks. They then refused to begin a second history, although no receipt was missing.

- **Cause.** Since [P2](bug-p2-restore-younger-than-watermark.md), the watermark precedes the vote, so it can be one block ahead of all other disks. The others were no quorum, and could not certify that block again.
- **Failed.** Recovering one block below the watermark once all had answered and `N - quorum + f + 1` were witnesses. One restored watermark could then cause a fork ([MH1](bug-mh1-restored-watermark-overrides-intact-ones.md)), so that was undone.
- **Open.** The replies are equal in both cases. Operators can [end the refusal](../docs/operations/backup.md#restore).
- **Test.** `TestUncertifiedVoteOnEntriesDoesNotEndTheLog`, as an expected failure.
- **Cost.** None.
