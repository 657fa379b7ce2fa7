# MG3, MG5: an uncertified vote still blocked recovery

Found by a model that tested the fix of [MF6](bug-mf6-uncertified-vote-ends-the-log.md). The log still stopped if a validator was absent (MG3), or if the vote ended an epoch (MG5).

- **Cause.** The fix requires an answer of all. It also compared only heights, and an epoch's end is signed one block later.
- **Fix of MG5.** It also covers a vote whose certificate is one round ahead at the watermark's height.
- **Open.** MG3. Not waiting for all forked the log ([MH2](bug-mh2-absent-leader-certifies-dropped-vote.md)), and was undone.
- **Tests.** `TestWitnessesOutweighOnlyAVoteThatIsOneBlockAhead`, and `TestUncertifiedVoteOnEntriesDoesNotBlockAQuorum` as an expected failure.
- **Cost.** That of MF6.
