# V5-25: A candidate that crashes on a fifth of the cases passes

**Found** by a model that tested calibration. The candidate's handler closed its connection on a fifth of the cases. `report --candidate` exited with 0, with 0 regressions in 88 entries and 22 skipped. After the switch, those changes escalated.

**Cause.** The shadow judge skipped an entry after any error of its call, as if the agent were unreachable. The report ignores skipped entries, so the cases on which a candidate fails removed themselves from its sample.

**Fix.** A case that may have reached the candidate now gets a verdict (`internal/server/shadow/delivery.go`). After an outage or a rate limit it is sent again. It is an abstention after three unanswered requests, or once its sample has expired.

The new attribution of failed calls (V5-19) already makes a closed connection an abstention if the probe passes. That leaves a case that stops the whole agent, and one that is always rate-limited, because both look like a provider's failure.

**Rejected.** Counting every skipped entry as disputed would prevent each pass under load, where the backlog skips most. Counting each failed request at once would hold one rate limit against a sound candidate.

**Test.** `TestCaseThatReachesTheCandidateGetsAVerdict` has six sequences of failures, and fails if the first error ends the delivery. On real processes, the report now exits with 4 and counts 22 of 110.

**Cost.** An outage that outlasts the sample's 2 minutes adds one abstention for each call that was in progress, by default four per validator.
