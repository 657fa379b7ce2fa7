# V5-56: Two retries overruled a withdrawal

**Found by** a model that tested the gateway.

**Symptom.** After an operator's withdrawal, one retry met evidence that failed an obligation, and the next one committed anew and was forwarded.

**Cause.** Only a claim revealed the withdrawal, and the check of the current facts came first and ended the proposal.

**Fix.** A query names the authorization, and gets the denial that a claim would get. The gateway queries before it checks the facts, and again if they fail.
The eviction of the call's first key hid a withdrawn commit too. Each instance now indexes those with the escalations, at its start and then at least once a minute.

**Test.** `TestNeitherOtherFactsNorAnEvictionEndAWithdrawal`.

**Cost.** One entry for each such retry.

**Not chosen.** Claiming before the check, as the review proposed, leaves an open claim if the gateway dies while it collects evidence.

**A gap of the first version,** found by a model that tested the fix. After a 503, a withdrawal and `record --failed`, the retry committed anew. The ledger reported "already claimed" before the withdrawal, which is right only for a use that the client does not know.
It now reports an operator's withdrawal or a label first if the claim names the result of that same authorization (`TestWithdrawalIsReportedAfterARecordedFailure`, `TestRecordedFailureDoesNotEndAWithdrawal`).
