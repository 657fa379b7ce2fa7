# V4-54: An observed call was executed again

**Found by** a model that tested the gateway.

**Symptom.** In an observed domain, a keyed retry ran again after the eviction of its key, or after operators approved an older escalation of the call.

**Cause.** An observation authorizes nothing, so the gateway had nothing to claim, and recorded no result.

**Fix.** An [exclusive claim ID](v5-55-keyed-call-executed-twice.md) needs no authorization. The gateway claims it after a quorum has stored the observation, and records the result. `declog record` takes such an ID without a certificate.
An observation of release 0.4 may have been forwarded without a claim. Its evidence names no claim ID, and its keyed retry stays `unknown`; no test covers that upgrade.

**Tests.** `TestCallsPassOnlyWhileOperatorsObserveTheDomain`, `TestRetryOfAForwardedCallIsNotPendingWhileItsObservationIs`.

**Cost.** Two more entries for each observed call, and one round of consensus before it is forwarded.

**A regression,** found by a model that tested the fix. The gateway read the restrictions before its claim, so the log could grant a claim after a restriction that covered it.
Such a claim has no change that the ledger could check. It now states up to which entry the gateway has seen the restrictions and suspensions, and any later one denies it. The gateway then checks again (`TestRestrictionOfAnObservedDomainAffectsOnlyUnexecutedCalls`).
