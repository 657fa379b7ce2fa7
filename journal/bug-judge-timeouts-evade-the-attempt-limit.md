# Timeouts of a lineage's judges evaded the attempt limit

Suspected by a model that reviewed the fixes, and reproduced in the ledger's tests.

**Symptom.** Seven lineages endorsed a change, and the judges of the eighth timed out. The proposal escalated, but its change could be judged again any number of times.

**Cause.** Errors of judges started the cooldown, and timeouts did not. A model can hang on the case that it would reject.

**Fix.** Timeouts count like errors if more than `f` validators have endorsed. Without that condition, a cluster whose judges are all slow would use up the attempts of valid changes.
Errors and timeouts now also count if an epoch or a new configuration drops the proposal.

**Test.** `TestErrorsOfJudgesStartTheCooldown`.

**Cost.** Blocks of version 3. A valid change that escalates three times for a hanging lineage waits for the cooldown, or needs operators.
