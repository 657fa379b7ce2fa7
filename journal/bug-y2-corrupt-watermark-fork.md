# Y2: restored founders with corrupt watermarks began a second history

Found by a model that tested the fix of C2x. Two of six founders missed a membership change. Two others were restored from older backups with corrupt watermarks, and the four decided index 1 again.

**Cause.** A validator with a corrupt watermark trusted more than `t` recovered peers, but `N - quorum` honest ones can have missed the epoch's end.

**Fix.** It must first reach [a second record](bug-c2x-corrupt-watermark-needs-quorum.md), which covers each end of an epoch that it has signed. More than `t` peers then suffice.
Without that record it needs `N - quorum + f + 1` recovered peers, which include an honest signer of any end of the epoch.

**Failed.** Always requiring the larger count waited for more peers than promised.

**Test.** `TestCorruptWatermarksDoNotContinueAnEndedEpoch`, with either record corrupt and with both.

**Superseded.** More than `t` peers can also have missed an entry, so the larger count [now always applies](bug-mc1-corrupt-watermarks-fork.md). C2x is open again where that count is a whole quorum.

**Cost.** Availability: a validator with a corrupt watermark waits for `N - quorum + f + 1` recovered peers, which with 4 validators and `f` = 1 are all three.
