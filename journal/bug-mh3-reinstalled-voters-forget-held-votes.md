# MH3: reinstalled validators forget votes that a leader still holds

Found by a model that tested the watermarks. Three of nine validators, with `f` = 1, lost data and watermarks during a changing partition. Two entries were certified at one index.

- **Cause.** `CheckWitnesses` accepts `N - quorum + f + 1` witnesses while `f` validators are absent. An absent leader holds the forgotten votes, and running witnesses can still add theirs.
- **Open.** No fix was tried. Waiting for all would give one liar a veto.
- **Test.** `TestReinstalledVotersWaitForALeaderThatHoldsTheirVotes`, as an expected failure. It shows the recovery, not the fork.
- **Cost.** None.
