# V5-164: Three outages of 1 s escalated a valid proposal

**Found by** a model that tested the fix of [V5-19](v5-19-crashing-agent-draws-again.md), of which it is a regression.

**Symptom.** Each of three brief outages ended a lineage's calls and failed its probes. The proposal escalated.

**Cause.** The third failure was final, although the manual's limit is a repetition "for up to three outages".

**Fix.** Each of three outages is followed by a repetition. The fourth failure of one case at one endpoint is final.

**Test.** `TestProviderFailureIsRepeatedWithinItsLimits`, which fails without the fix.

**Cost.** Release 0.4 went on repeating until the deadline, so it could commit after four outages. It thereby also drew a case that stops its agent without a limit, which is worse. The two cannot be told apart.

**Since then.** Outages that are less than 5 s apart count as one from the second on ([V5-163](v5-163-gradual-outage-escalates.md)). Four deliveries that each end in an outage remain final.
An agent that a case crashes, and that restarts, gives the validator the same answers at the same times. The manual states this limit, and the row "four outages" of the test requires it.
