# V5-59: An executed call was answered as pending or refused

**Found by** a model that tested the gateway.

**Symptom.** While validators were paused, a retry of an applied call got `pending`. In an observed domain, it got `refused` after a restriction. Both mean "not executed".

**Cause.** The gateway gave these answers without knowing the call's state.

**Fix.** One function sees every failure to claim. It passes `pending` and `refused` only after an ordered answer about the call's [exclusive claim ID](v5-55-keyed-call-executed-twice.md), and otherwise says `unavailable`.
No time is left for a query when the wait ends, so a request that is still running after half of its wait starts one in the background.

**Tests.** `TestNegativeAnswerNeedsTheStateOfTheCall`, `TestEvictedCallIsExecutedOnceWhateverItsEvidence`.

**Cost.** An entry for each negative answer. During an outage of the log, a new call is `unavailable` and no longer `pending`.

**A gap of the first version,** found by a model that tested the fix. A call that release 0.4 had executed has an unused claim ID, and got `refused` in an observed domain under a restriction.
That refusal now follows a lookup of the call's proposal (`TestRestrictionOfAnObservedDomainAffectsOnlyUnexecutedCalls`). The old claim is also looked up before an expired authorization ends, which no test covers.
