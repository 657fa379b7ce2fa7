# CJ10: one valid case that an agent always fails stops a collection (open)

**Found** by a model that tested the connectors. It is a cost of the fix of N27.

**Symptom.** `judge collect` exits with 1 if the provider answers one valid case with status 400. Removing the case understates the unusable votes.

**Cause.** The collector records such a failure only after a later answer, because it cannot tell it from an outage, which must stop the run.

**No fix was tried.** It would need a control call on another case.

**Test.** `TestValidCaseThatAlwaysFailsDoesNotStopTheRun` is expected to fail.

**Cost.** None.
