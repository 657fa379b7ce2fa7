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

**Open.** A membership or parameter change closes admission until the pending proposals are decided, for up to `decision_deadline_ms`. Ending that wait early would escalate valid proposals, and carrying them into the next epoch needs new shards, panels and votes. Neither was attempted.
Reopening admission while only earlier proposals are overdue (07733d3c) shortened the pause for one slow proposal from 46 s to 6 s, but [escalated valid proposals](bug-le3-reopened-admission-escalates-valid-proposals.md), and was undone.
Reopening it for any overdue proposal made a change take 164 s instead of 47 s.
`TestSlowProposalDoesNotCloseAdmissionDuringAChange` shows it, as an expected failure.
The pause is within the documented promise: [membership.md](../docs/operations/membership.md) states that admission pauses for at most `decision_deadline_ms`. The 10 s concern a heal of the network, and pending proposals still commit during the pause.
