# FE3: a restart revokes a first start that was declared after the upgrade

Open. Found by a model that tested the fix of [MK1](bug-mk1-retried-upgrade-ignores-later-watermark.md), which caused it. After an upgrade, operators restored an older backup, deleted `LOG-OWNER/` and created `first-start`, which deliberately begins a second history.
The log committed. At the next restart, all four validators exited with `refusing to begin a second history`, although their data was current.

- **Cause.** `raiseToOwnerlessRecord` recognizes the declaration only by height 0, which the first vote replaces. The obsolete `LOG/watermark` then raises the record.
- **Avoidance.** Delete `LOG/` together with `LOG-OWNER/`, as the manual now says. With real processes, the restart then succeeded.
- **Not tried.** Storing the ownerless height in the migration marker, and raising only if it has grown since. The fix of MK1 stays, because a fork is worse than this refusal.
- **Test.** `TestDeclaredFirstStartSurvivesARestartAfterAVote`: an expected failure with `LOG/watermark`, and a plain assertion without it.
- **Cost.** None.
