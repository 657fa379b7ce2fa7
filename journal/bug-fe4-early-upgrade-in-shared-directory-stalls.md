# FE4: a validator that was upgraded early in a shared watermark directory is no witness

Open. Found by a model that tested the fix of [MK1](bug-mk1-retried-upgrade-ignores-later-watermark.md), which caused it. Of 4 validators with `f` = 1 and one watermark directory, one ran this release while the others decided an entry on d22e779.
All stopped, and it and two others started this release. None became ready.

- **Cause.** The others had raised `LOG/watermark`. `raiseToOwnerlessRecord` then made the early validator's intact record a lower bound, because its data was of version 3 and it had not voted. A lower bound needs `N - quorum + f + 1` other witnesses.
- **Avoidance.** Stop all validators before any starts this release; with real processes, the log then continued. During the stall, `status` names the remedy.
- **Not tried.** Keeping such a record a witness. The same rule prevents [FE2](bug-fe2-abandoned-upgrade-passes-watermark.md) for records without votes, and a fork is worse than this stall.
- **Test.** `TestEarlyUpgradeInASharedWatermarkDirectoryRemainsAWitness`, an expected failure.
- **Cost.** None.
