# L21: a repaired agent that cannot answer the probe stays failed (open)

A known issue of release 0.4.

**Why it stays.** Until it gets a case, such an agent gives the same answers as one whose provider is still down. Only a trial with a live case tells them apart. If the trial counts, a long outage escalates that case. If it does not, a judge that fails instead of rejecting is drawn until it endorses.
A probe that repeats a case which the agent has assessed before would avoid both, but keeps evidence beyond its redaction. No fix was built.

**Test.** `TestRepairedAgentThatCannotAnswerTheProbeGetsCases`, an expected failure.

**A second model's check.** The argument fails. A probe could read a decided, unredacted case from the store and discard its verdict, or use a case that operators supply.
