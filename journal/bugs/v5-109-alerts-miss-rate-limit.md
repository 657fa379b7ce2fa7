# V5-109: no alert for a rate limit, and an alert with an earlier state

Found by a model that tested the manual.

**Symptom.** One lineage got status 429 for 150 s. Nothing was decided and `status` exited with 1, but every validator exported `active`. Separately, a suspended domain paged as "uncalibrated".

**Cause.** `status` collects each validator's own `judge_fault`, which a single validator's metrics cannot. The alert's label was the most frequent state of 10 minutes, also from before a recovery.

**Fix.** Each validator exports whether it has such a fault, and how many faults in its lineage each domain tolerates, computed by the function that `status` calls. `DeclogJudgesFailing` pages when more of them report one. The label of `DeclogDomainNotCommitting` must be a state that some validator reports now.
An alert on the age of the oldest pending proposal was rejected, because one slow judge call would page.

**Tests.** `TestJudgeFaultStatesTheToleranceOfItsLineage`, and two cases in `deploy/alerts_test.yml`.

**Cost.** Operators must load the new `alerts.yml`. **Two remainders.** A second tester found that a provider which limits every case but passes the probe had no fault at all, because the probe's answer reset `rateLimitedAt`. Then `status` exited with 0 too.
A probe now ends a rate limit only if no case has been limited within its delay plus 5 s. An assessed case ends it at once. A client can therefore cause the report with a case that alone exceeds a limit on tokens, while no other case is assessed. It has no effect beyond the report.

Rate limits that are scattered over the lineages, and miss only the threshold, paged only once proposals escalated. Each validator now exports the share of each stage's margin that its own fault uses, and `DeclogThresholdOutOfReach` sums them.
The count per lineage cannot be reused for that, because weights differ and a zone stage can still commit.

**Their tests.** `TestRateLimitOnCasesIsAFaultAlthoughTheProbePasses` fails without the fix. `TestUsedMarginsExceedOneExactlyIfScatteredFaultsMissTheThreshold` and a case in `deploy/alerts_test.yml` cover the new metric. The tester's script passes with and without its trigger.
