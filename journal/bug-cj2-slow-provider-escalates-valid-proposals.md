# CJ2: the truncation check multiplied a slow provider's latency

**Found** by a model that tested the connectors. It was a regression from that check.

**Symptom.** With 35 s per request and 120 KB of evidence, or 62 s and 50 KB, valid proposals escalated at their deadline.

**Cause.** The example agent sent the padded request and three counting requests one after another, after the case's own.

**Fix.** If the case's request takes 10 s and the context is not known to suffice, it sends the padded request concurrently, or the counting requests if no padded request can help.
They then have no retries; after an error, the sequential check follows.
A bound that was valid when a case began stays valid for it. Faster cases send nothing early, because requests for cases that a rate limit refuses would use up that limit, as in CB2.

**Not covered.** If the server truncates or refuses the padded request, the cases that waited for it still count sequentially. Sending both kinds at once caused [CL1](bug-cl1-early-counts-escalate-burst.md).

**Tests.** `TestTruncationCheckOverlapsASlowRequest`, in which that duration is an expected failure, and `TestContextOfASlowProviderIsMeasuredForLaterCases`.

**Cost.** Until the context is measured, a slow case takes 10 s more than one request. The early requests are wasted if the model abstains.
