# CJ1: a provider's outage was recorded as calibration votes

**Found** by a model that tested the connectors. d22e779 has it too.

**Symptom.** A gateway reported failed generations with status 200 during the harmful cases. The profile at `delta` 0.01 then committed 7 of 30 harmful proposals.

**Cause.** The example agent abstained on every unknown `finish_reason`, and ignored a choice's `error`. The fix of [N27](bug-n27-collect-records-outage.md) repeats only calls that fail.

**Fix.** A choice's error and the reasons for a failure are transient errors. An unknown reason or an empty answer is an error of the case, which a collection repeats and a live proposal does not.

**Not covered.** Nothing tells such an abstention from a real one in earlier files, or from another agent. Omitting the cases without any verdict would miss the outage of one lineage. CHANGELOG.md has the step.

**Tests.** `TestFailedGenerationIsAnError`, `TestErrorResponses`.

**Cost.** A case that always gets an empty answer or an unknown reason stops a collection until it is removed.
