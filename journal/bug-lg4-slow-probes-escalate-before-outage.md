# LG4: proposals escalate before slow probes have shown an outage

Found by a model that tested the fix of [LF2](bug-lf2-agent-outage-just-before-deadline.md). **Open.** d22e779 has it too.

**Symptom.** A lineage's agents reported another judge version, after 7 s for each call. Four valid proposals escalated at their deadline of 20 s, before the outage was logged.

**Cause.** Such an abstention extends the deadline only if it comes in the last 10 s, but an outage takes three probes in a row.

**Not tried.** Extending it after every such abstention. Each escalation for a judge's error would then depend on a successful probe.

**Test.** `TestOutageThatSlowProbesDetectLateEscalatesNothing` is an expected failure.

**Cost.** None, since nothing has changed.
