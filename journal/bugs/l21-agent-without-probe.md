# L21: a repaired agent that cannot answer the probe stayed failed

A known issue of releases 0.4 and 0.5.

**Cause.** Until it gets a case, such an agent gives the same answers as one whose provider is still down, and a failed endpoint got no case.

**A wrong argument.** We held that only a trial with a live case tells them apart. If the trial counts, a long outage escalates that case. If it does not, a judge that fails instead of rejecting is drawn until it endorses.
Repeating a case that the agent has assessed before would keep evidence beyond its redaction. A second model pointed out that the store has decided, unredacted cases.

**Fix.** An endpoint that refuses the probe gets one of the last 16 small commits, after the same check of redactions as a shadow judge's case. Its verdict is discarded. If it is assessed and the next probe is still refused, the agent counts as one that does not support the probe, also in `probed-agent`.
The call runs beside the probes, because it can take far longer than their timeout. [V5-30](v5-30-degenerate-output.md) had the same root.

**Cost.** While an agent answers with errors, each endpoint gets one case every 5 s.

**Limit.** A log whose last 4,096 entries have no such commit has no reference case.

**Test.** `TestRepairedAgentThatCannotAnswerTheProbeGetsCases` and `TestIdleValidatorFindsADegenerateModelAndItsRepair`.
