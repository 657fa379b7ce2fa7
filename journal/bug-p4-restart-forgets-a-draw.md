# P4: a restart forgets an orphaned draw

Known from the review of orphaned attempts. Not fixed.

**Symptom.** A leader orphans a judged attempt, and its client gives the key to another change, so that the ledger cannot count the draw.
A validator that restarts, or that did not judge the orphan, then judges the change `max_attempts_per_change` more times.

**Cause.** Only the validators that judged the orphan keep its charge, and only in memory.

**Attempt.** Each safety record listed the uncounted draws, and the judge saw a proposed attempt only after such a record was synced. That fixed the restart,
for one more fsync per block with attempts. But the changed timing took `TestBacklogAfterAnOutageDrainsAtFullRate` and `TestStateDoesNotGrowWithHistory` over
their limits, which they also miss with other seeds. Those need a fix first. Binding the other validators needs a new ledger rule.

**Tests.** `TestUnchargedDrawSurvivesRestarts` and `TestUnchargedDrawBindsAValidatorThatMissedIt` in `internal/lab/sim` are expected to fail.
