# Y2: restored founders with corrupt watermarks began a second history

Found by a model that tested the fix of C2x. Two of six founders missed a membership change. Two others were restored from older backups with corrupt watermarks, and the four decided index 1 again.

**Cause.** A validator with a corrupt watermark trusted more than `t` recovered peers, but `N - quorum` honest ones can have missed the epoch's end.

**Fix.** It needs `N - quorum + f + 1` recovered peers, which include an honest signer of any end of the epoch.

**Test.** `TestCorruptWatermarksDoNotContinueAnEndedEpoch`.

**Cost.** C2x is open again where that count is a whole quorum, as with 4 validators and `f` = 1: `TestSilentValidatorOfFourDoesNotBlockACorruptWatermark` is an expected failure.
