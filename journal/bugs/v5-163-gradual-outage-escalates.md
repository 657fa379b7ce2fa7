# V5-163: An outage with a gradual onset escalated valid proposals

**Found by** a model that tested the fix of [V5-19](v5-19-crashing-agent-draws-again.md), of which it is a regression.

**Symptom.** A provider failed half of its requests for 3 s, and then all for 5 s. Up to 9 of 30 valid proposals escalated.

**Cause.** One probe that passed by chance made an error final.

**Fix.** Probes must pass for 5 s, or a third of `judge_timeout_ms` if that is less.

**Test.** `TestProviderFailureIsRepeatedWithinItsLimits`, which fails without the fix.

**Cost.** An error on a case keeps its slot for that time, causes up to ten probes a second, and is not yet stored, so a validator's restart then repeats the call.
Release 0.4 repeated an error after any later outage. That gave uncounted draws to a judge that fails instead of rejecting, which is worse than an escalation.

**Still seen once.** On saturated CPUs and with the fix, the script escalated 1 of 30 valid proposals. It stays as an expected failure that depends on timing.
