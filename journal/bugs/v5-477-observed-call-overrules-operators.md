# V5-477: an observed domain forwarded a withdrawn or denied call

**Found by** a model that tested the fixes of [V5-474](v5-474-denial-during-archive-outage.md) and V5-476. The earlier build does the same.

**Symptom.** Operators withdrew a call's unclaimed commit, or denied an older escalation of it, and the domain was observed. The retry was forwarded in 9 of 9 runs; after a withdrawal, only until the next periodic search.

**Cause.** Only the claim of a commit or approval searched for withdrawals and denials first.

**Fix.** The claim of an observed call does too. A query of the call's claim ID gives it the end of the log.

**Test.** `TestObservedDomainForwardsNoWithdrawnOrDeniedCall`.

**Cost.** One more entry and one search for each observed call.

**A lost test.** The fix of V5-475 had rewritten the only test of a denial that precedes the commit. `TestDenialOfAnOlderEscalationRefusesALaterCommit` covers that again.
