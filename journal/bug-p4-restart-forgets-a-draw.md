# P4: a restart forgot an orphaned draw

Known from the review of orphaned attempts.

**Symptom.** A leader orphans a judged attempt, and its client gives the key to another change, so that the ledger cannot count the draw.
After a restart, the validators judged the change `max_attempts_per_change` more times.

**Cause.** The validator kept its charge only in memory.

**Fix.** Each safety record lists the uncounted draws, by prefixes of their IDs, with what remains of the cooldown. The judge sees a proposed attempt
only after such a record is synced. A restored draw ends when the ledger counts its proposal, or with the cooldown.

**Still open.** Only the validators that judged the orphan know of a draw that the ledger cannot count, so the others can judge the change's last attempt.
The verdict is not stored, so a retry of the same proposal after a restart calls the judge again. Both need a lying leader.

**Failed attempt.** Calling the judge only for finalized attempts leaves no orphan to count, but adds two rounds to every decision. Five simulator tests that have nothing to do with orphans then missed their limits:
with late evidence, the 99th percentile was 3.1 s against a limit of 2 s. Judging early and withholding the verdict adds the same rounds.

**Rejected.** The ledger could count a report whose key is taken or whose signature has expired. But it keeps no IDs of decided proposals, so one liar could report committed ones, and use up the attempts of any repeated change.
Requiring `f+1` reports does not suffice: a validator that skipped the decision in a state transfer reports it too, and one that has restarted cannot report.

**Test.** `TestUnchargedDrawSurvivesRestarts` in `internal/lab/sim`. `TestUnchargedDrawBindsAValidatorThatMissedIt` is expected to fail.
`TestOrphanedAttemptsCountTowardTheAttemptLimit` now discards the stored draws at its restart, or it would pass without the ledger's count.

**Cost.** One more fsync per block with attempts, before their judge calls, and about 35 bytes per uncounted draw in each safety record.
A block vote waits up to 8 ms for verdicts instead of 5, or the fsync would often cost a round.
`SafetyState` has a new field, which earlier records lack.
