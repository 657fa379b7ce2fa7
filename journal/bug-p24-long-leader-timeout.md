# P24: a permitted leader timeout broke the 10 s, and a change closes admission

Known from the manual's limits; a model reproduced both parts in the simulators.

**Symptom.** With `leader_timeout_ms` at 4 s, five stalling leaders stopped ordering for more than 10 s.

**Cause.** All timers scaled with the parameter, however fast the cluster was.

**Fix.** Consensus and the leader monitor use at most 900 ms. The rest of the configured value applies only while changes of the term are slow, by the mechanism of [P18](bug-p18-slow-rounds-start-no-term.md).

**Rejected.** Refusing larger values in the CLI and the ingress. That breaks documented commands, and leaves stored configurations exposed.

**Test.** `TestLargestLeaderTimeoutResumesWithinTenSeconds`.

**Cost.** A cluster with a long timeout and occasional slow rounds changes its leader more often. A long timeout still requires a long `responsive_window_ms`, for which a decision can wait for a stopped validator.

**Open.** A membership or parameter change closes admission until the pending proposals are decided, for up to `decision_deadline_ms`. Ending that wait early would escalate valid proposals, and carrying them into the next epoch needs new shards, panels and votes. Neither was attempted.
`TestSlowProposalDoesNotCloseAdmissionDuringAChange` shows it, as an expected failure.
