# MG2: a validator that skips terms alone stays unready

Found by a model that tested the fix of [MF2](bug-mf1-to-mf5-watermark-regressions.md). After a restore of idle backups, only one validator had its watermark. Another one's crash then stopped commits for 14 s, with 30 dropped terms.

- **Cause.** Its peers do not know the dropped terms, and continue in an earlier one. Its complaint alone ends no term.
- **Failed.** Letting it vouch for no peer until those terms have passed, which was MF2.
- **Open.** Peers cannot adopt its term without proof, because one liar could then stop the log.
- **Rejected.** Letting it vote in the repeated terms. It could then sign two blocks in one view (C4).
- **Test.** `TestOnlyValidatorThatRecordedADroppedTermBecomesReady`, as an expected failure.
- **Cost.** None.
