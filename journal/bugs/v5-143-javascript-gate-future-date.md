# V5-143: the JavaScript gate passed an authorization from the future

Found by a model that tested the connectors and clients.

**Symptom.** `claimChanges` passed an approval that fast clocks had dated a day ahead. `declog gate` refused it.

**Cause.** The JavaScript gate is a second implementation, and lacked that one of the checks of `Decision.CheckValidity`.

**Fix.** It throws `clock_skew` if the local time is more than half of `max_proposal_lifetime_ms` before the entry, before it sends the claim. It takes that parameter from the latest epoch that it knows, and Go from the entry's.

**Test.** `check-claims.js`, with a local clock that is a day behind.

**Cost.** None.
