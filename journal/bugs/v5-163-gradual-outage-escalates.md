# V5-163: An outage with a gradual onset escalated valid proposals

**Found by** a model that tested the fix of [V5-19](v5-19-crashing-agent-draws-again.md), of which it is a regression.

**Symptom.** A provider failed half of its requests for 3 s, and then all for 5 s. Up to 9 of 30 valid proposals escalated.

**Cause.** One probe that passed by chance made an error final.

**Fix.** Probes must pass for 5 s, or a third of `judge_timeout_ms` if that is less.

**Test.** `TestProviderFailureIsRepeatedWithinItsLimits`, which fails without the fix.

**Cost.** An error on a case keeps its slot for that time, causes up to ten probes a second, and is not yet stored, so a validator's restart then repeats the call.
Release 0.4 repeated an error after any later outage. That gave uncounted draws to a judge that fails instead of rejecting, which is worse than an escalation.

**A second cause.** With that fix, the script still escalated 1 of 30 valid proposals once. One probe that passes by chance also permitted the next delivery, so the onset of one outage could use up all four. After a second failure, the case now waits until probes have passed for the same 5 s.
`TestOnsetOfAnOutageUsesUpNoRepetitions` fails without that. We did not confirm that the one escalation had this cause. A case that has failed twice resumes 5 s later after an outage.
