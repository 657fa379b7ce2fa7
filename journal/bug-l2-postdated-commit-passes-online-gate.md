# L2: a postdated commit passed the online gate after its window

**Found** by a model that tested the fix of P9.

**Symptom.** A commit from a period in which the clocks were ahead was claimed seven execution windows after its decision.

**Cause.** A correction stored one expiry for all earlier entries: that of the last commit, or of an earlier epoch's longer window.

**Fix.** From version 3, the ledger records each authorization's expiry in monotonic time when it is appended, in index ranges. A correction makes these expiries apply.
Storing the jump's size would not do: the ledger keeps no dates of entries.

**Tests.** `TestEachPostdatedCommitExpiresOneWindowAfterItsDecision`, `TestPostdatedCommitDoesNotGetTheWindowOfAnEarlierEpoch`, `TestCutoffCountIsBounded`.

**Cost.** About 256 ranges (4 KB) in a snapshot. An entry before a correction can expire 1/256 of its window early. Entries of version 2 share the latest expiry of their pages.
