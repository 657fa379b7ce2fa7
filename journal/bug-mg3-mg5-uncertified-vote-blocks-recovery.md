# MG3, MG5: an uncertified vote still blocked recovery

Found by a model that tested the fix of [MF6](bug-mf6-uncertified-vote-ends-the-log.md). The log still stopped if a validator was absent (MG3), or if the vote ended an epoch (MG5).

- **Cause.** That of MF6. An epoch's end is signed one block later than entries.
- **Failed.** Extending MF6's fix to both. That forked the log ([MH2](bug-mh2-absent-leader-certifies-dropped-vote.md)), and was undone with it. Both are open.
- **Tests.** `TestUncertifiedVoteOnEntriesDoesNotBlockAQuorum` and `TestUncertifiedVoteOnAnEpochEndDoesNotEndTheLog`, as expected failures.
- **Cost.** None.
