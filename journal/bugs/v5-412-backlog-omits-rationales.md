# V5-412: a backlog of the judges makes votes omit their rationales

Found by a model that tested the fix of [V5-370](v5-370-unbounded-wait-for-rationale.md), which caused it.

**Symptom.** On a healthy cluster whose judges had a backlog, the later proposals committed without any rationale, and no validator logged a warning.

**Cause.** `isDecisionDue` holds from 1.5 s before the deadline on, also while the ledger extends that deadline. `storeRationale` then drops the text without a message. No vote names such a text, so nothing that was confirmed is lost.

**Test.** `TestVotesAfterAnExtendedDeadlineHaveRationales`, an expected failure. No fix was tried yet; the voter would have to know the deadline that the ledger applies.
