# V5-57: Status 202 counted as applied

**Found by** a model that tested the gateway.

**Symptom.** A server answered 202 and deleted 3 s later. Two buckets that backed up each other were both deleted.

**Cause.** Every 2xx status closed the claim, so the second deletion passed on evidence that was newer than the result but older than the effect.

**Fix.** A 2xx status other than 200, 201 and 204 gets `CLAIM_KIND_STARTED`. It closes the call's claim ID, so a retry is `completed`, but keeps the writes open like a claim without a result.
`declog record` ends that wait. Otherwise the ledger does, after one to two execution windows.

**Tests.** `TestResultOfAnExclusiveClaimDecidesOnItsDependents`, `TestResultNeedsAStatusThatProvesIt`.

**Cost.** Dependents of an asynchronous call wait for an operator or for that time. So does an equal call with a new key, if its approval is for a single use.

**Not chosen.** The review had the gateway record a result one execution window later, which a restart would lose. Leaving the claim open would fill the ledger's table with successful calls.
