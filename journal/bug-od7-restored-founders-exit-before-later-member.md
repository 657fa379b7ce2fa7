# OD7: restored founders exited instead of waiting for a later member

Found by a model that tested the operator's tools. All founders were restored from before a growth, and the added validator started 15 s later with the end of the log.
They had exited with `refusing to begin a second history`. d22e779 does so too.

- **Cause.** The refusal was final once the backup's committee had replied.
- **Fix.** A validator keeps waiting if the proofs in its watermark directory name a member that its committee lacks. It signs nothing in either case.
- **Tests.** `TestRestoredFoundersWaitForALaterMember` and `TestEpochCopyRevealsMembersThatJoinedAfterABackup`.
- **Cost.** If that member's disk is lost too, the others can wait instead of exiting, and only `status` names the cause.
