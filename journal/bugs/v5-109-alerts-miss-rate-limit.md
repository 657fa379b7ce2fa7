# V5-109: no alert for a rate limit, and an alert with an earlier state

Found by a model that tested the manual.

**Symptom.** One lineage got status 429 for 150 s. Nothing was decided and `status` exited with 1, but every validator exported `active`. Separately, a suspended domain paged as "uncalibrated".

**Cause.** `status` collects each validator's own `judge_fault`, which a single validator's metrics cannot. The alert's label was the most frequent state of 10 minutes, also from before a recovery.

**Fix.** Each validator exports whether it has such a fault, and how many faults in its lineage each domain tolerates, computed by the function that `status` calls. `DeclogJudgesFailing` pages when more of them report one. The label of `DeclogDomainNotCommitting` must be a state that some validator reports now.
An alert on the age of the oldest pending proposal was rejected, because one slow judge call would page.

**Tests.** `TestJudgeFaultStatesTheToleranceOfItsLineage`, and two cases in `deploy/alerts_test.yml`.

**Cost.** Operators must load the new `alerts.yml`. **Remains.** Rate limits that are scattered over the lineages, and miss only the threshold, page only once proposals escalate. A second tester also found that a provider which limits every case but passes the probe has no fault at all, because the probe's answer resets `rateLimitedAt`. Then `status` exits with 0 too. That is open, with the script `decisions/rate-limit-on-cases-fires-no-alert`.
