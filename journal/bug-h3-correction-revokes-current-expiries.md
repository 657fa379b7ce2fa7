# H3: the log refused everything when real time reached a corrected period

Found by a model that tested the history.

**Symptom.** All clocks were 90 s ahead for a minute. 24 s after they were fixed, commits stopped for 59 s.

**Cause.** The signatures of that period become valid again, and the ledger has forgotten their keys. It revoked their range of expiries, which new signatures share.

**Fix.** The ledger admits those expiries. A replayed proposal is then a [late retry](bug-n30-late-retry-decided-twice.md), which checkers find in their log or the archive.
A replayed claim gets a second entry, but cannot grant an authorization twice.
Removing the revocation alone would be unsafe: while a neighbouring attempt is pending, old positions still resolve, and a leader could replay the old checks and votes. So an attempt with such a position stays refused.

**Tests.** `TestOnlyNewProposalsCommitWhenRealTimeReachesACorrectedPeriod`, in which a lying ingress also replays an attempt, and `TestRevokedExpiryIsRefusedOnlyIfOldStatementsWouldApply`.

**Cost.** Blocks of version 3. In such a period, a second decision is prevented by the checkers, and so for `f` liars, as for any late retry.
