# MG3, MG5: an uncertified vote still blocked recovery

Found by a model that tested the fix of [MF6](bug-mf6-uncertified-vote-ends-the-log.md). The log still stopped if a validator was absent (MG3), or if the vote ended an epoch (MG5).

- **Cause.** The fix required an answer of all, although its argument needs only the witnesses. It also compared only heights, and an epoch's end is signed one block later.
- **Fix.** The witnesses suffice, also for a vote whose certificate is one round ahead at the watermark's height.
- **Test.** `TestWitnessesOutweighOnlyAVoteThatIsOneBlockAhead`.
- **Cost.** That of MF6.
