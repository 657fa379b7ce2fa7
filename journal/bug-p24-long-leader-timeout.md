# P24: a permitted leader timeout broke the 10 s, and a change closes admission

Known from the manual's limits; a model reproduced both parts in the simulators.

**Symptom.** With `leader_timeout_ms` at 4 s, five stalling leaders stopped ordering for more than 10 s.

**Cause.** All timers scaled with the parameter, however fast the cluster was.

**Fix.** `declog genesis`, drafts and the ingress refuse a new timeout with which `f` faulty leaders exceed 10 s: above 2,494 ms for `f` = 1, down to 987 ms from `f` = 5. They also refuse a higher `f` with such a timeout.
Near that limit, every seventh term gets between 1.5 and 3 timeouts instead of 3. Without that the limit was 1,842 ms, which refused a timeout of 2 s with `f` = 1.

**Failed.** Capping the timers at 900 ms [stopped clusters on slow links](bug-c3x-configured-leader-timeout-ignored.md).

**Tests.** `TestNewLeaderTimeoutIsLimitedByByzantineCount` and `TestLargestLeaderTimeoutResumesWithinTenSeconds`.

**Cost.** Commands that set a longer timeout now fail. A stored one stays in force and still exceeds the 10 s: `TestStoredLongLeaderTimeoutResumesWithinTenSeconds` is an expected failure.
A long timeout still requires a long `responsive_window_ms`, for which a decision can wait for a stopped validator.

## The pause of admission

A membership or parameter change closed admission until all pending proposals were decided, so one hanging judge call closed it for up to `judge_timeout_ms`.

**Fix.** With blocks of version 3, admission opens again while votes on a proposal from before the change are overdue: later than the slowest lineage's usual time plus `responsive_window_ms`.
It closes once that proposal is decided, a later one is overdue too, or more than 64 are. In the simulator, with 4 validators, one proposal per second, and slow ones of up to 50 s:

| Usual judge time | Slow proposals | Pause before | Pause after | Duration of the change |
|---|---|---|---|---|
| 1 s | None | 0.6 s | 0.6 s | 0.7 s |
| 1 s | One | 46 s | 6 s | 47 s |
| 1 s | One per 10 s | 46 s | 37 s | 47 s |
| 20 s | One | 40 s | 40 s | 40 s |

**Failed.** Opening admission for any overdue proposal. In the third row, the pause rose to 52 s and the change took 164 s.

**Tests.** `TestSlowProposalDoesNotCloseAdmissionDuringAChange` and `TestOnlyAnEarlierOverdueProposalReopensAdmissionDuringAChange`.

**Cost.** The change also waits for the proposals that were admitted meanwhile, at worst for one more `decision_deadline_ms`.

**Open.** Admission still pauses for the judges' usual time, or longer if slow proposals keep arriving: `TestUsualJudgeTimeDoesNotCloseAdmissionDuringAChange` is an expected failure.
Ending that wait early would escalate valid proposals, and carrying them into the next epoch needs new shards, panels and votes, which was not attempted.
Each pause is within the `decision_deadline_ms` that [membership.md](../docs/operations/membership.md) promises.
