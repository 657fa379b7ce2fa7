# MF6: an uncertified vote on entries ended the log after two lost disks

Found by a model that tested the watermarks. Two of four validators outlived the others, voted once more, and lost their data disks. They then refused to begin a second history, although no receipt was missing.

- **Cause.** Since [P2](bug-p2-restore-younger-than-watermark.md), the watermark precedes the vote, so it can be one block ahead of all other disks. The others were no quorum, and could not certify that block again.
- **Fix.** With `f` = 0, a validator that is exactly one block ahead recovers once all have answered, and `N - quorum + 1` are witnesses. Had its vote been certified, they would include an honest signer.
- **Open.** With fewer witnesses or a greater `f` it still exits. A liar could hide a certificate, or complete one later ([MH2](bug-mh2-absent-leader-certifies-dropped-vote.md)).
- **Test.** `TestUncertifiedVoteOnEntriesDoesNotEndTheLog`, with an expected failure for `f` = 1.
- **Cost.** That recovery takes 3.5 s. For this one block, the validator trusts its witnesses as if it had lost its watermark.
