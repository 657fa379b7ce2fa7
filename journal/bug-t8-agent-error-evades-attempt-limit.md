# T8: an agent's error evaded the attempt limit

**Found** by a model that tried to break the fixes.

**How it showed.** A lineage answered `INTERNAL` six times on a harmful change, and the seventh proposal committed. With `DEADLINE_EXCEEDED`, the [new retries](bug-n79-returning-lineage.md) gave all draws to one proposal.

**Cause.** An error is a provisional abstention, which was no dissent.

**Fix.** In blocks of version 3, `JUDGE_UNAVAILABLE` counts toward a dissent. An agent's timeout before the judge timeout is an error on the case.

**Test.** `TestErrorsOfJudgesStartTheCooldown`.

**Cost.** A proposal that escalates while more than `f` judges are down uses up an attempt.
