# P4: a restart forgot an orphaned draw

Known from the review of orphaned attempts.

**Symptom.** A leader orphans a judged attempt, and its client gives the key to another change, so that the ledger cannot count the draw.
After a restart, the validators judged the change `max_attempts_per_change` more times.

**Cause.** The validator kept its charge only in memory.

**Fix.** Each safety record lists the uncounted draws with what remains of the cooldown. The judge sees a proposed attempt
only after such a record is synced. A restored draw ends when the ledger counts its proposal, or with the cooldown.

**Still open.** Only the validators that judged the orphan know of a draw that the ledger cannot count, so the others can judge the change's last attempt.
The verdict is not stored, so a retry of the same proposal after a restart calls the judge again. Both need a lying leader.

**Failed attempt.** Calling the judge only for finalized attempts leaves no orphan to count, but adds two rounds to every decision. Judging early and withholding the verdict adds the same rounds.
Five simulator tests without orphans then miss their limits. Only the last two are marginal:

| Measure | Result | Limit |
|---|---|---|
| Median decision in three regions, without faults | 481 ms | 340 ms |
| 99th percentile with late evidence | 3.1 s | 2 s |
| Slowest commit beside validators that never endorse | 181 ms | 147 ms |
| First decision after an idle period | 105 ms | 100 ms |
| Slowest decision if five leaders cannot send | 1.03 s | 1 s |

**No fix without a further round.** A leader can show its block to a panel of at most `t` validators, read their verdicts, and drop the block. If the panel's messages are then delayed, the others cannot tell
that from a run without the orphan, in which they must judge every permitted attempt. Nothing that the panel stores or reports changes this. So a verdict would have to wait until more than `t` validators know of the attempt.

**Rejected.** The ledger could count a report whose key is taken or whose signature has expired. But it keeps no IDs of decided proposals, so one liar could report committed ones, and use up the attempts of any repeated change.
Requiring `f+1` reports does not suffice: a validator that skipped the decision in a state transfer reports it too, and one that has restarted cannot report.

**Test.** `TestUnchargedDrawSurvivesRestarts` in `internal/lab/sim`. `TestUnchargedDrawBindsAValidatorThatMissedIt` is expected to fail.
`TestOrphanedAttemptsCountTowardTheAttemptLimit` now discards the stored draws at its restart, or it would pass without the ledger's count.

**Cost.** One more fsync per block with attempts, before their judge calls, and about 50 bytes per uncounted draw in each safety record.
A block vote waits up to 8 ms for verdicts instead of 5, or the fsync would often cost a round.
`SafetyState` has a new field, which earlier records lack.
