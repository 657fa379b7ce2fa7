# MK2: restored founders without epoch proofs exit instead of waiting for a later member

Open. Found by a model that tested the fix of [OD7](bug-od7-restored-founders-exit-before-later-member.md). Founders were restored from before a growth, and had lost their watermark directories or had last run d22e779.
They exited with `refusing to begin a second history` before the added validator started with the end of the log. They signed nothing.

- **Cause.** Only the epoch proofs in the watermark directory reveal a later member, but the height can also come from the object store or from d22e779, which saved no proofs there.
- **Remedy.** Start the later members, then restart the founders. The error message and the manual now say so.
- **Not tried.** Waiting whenever the proofs are absent. After a real loss of the log's end, every validator without them would wait indefinitely instead of exiting with the cause.
- **Test.** `TestFounderWithoutItsEpochCopyWaitsForLaterMembers`, an expected failure.
- **Cost.** None.
