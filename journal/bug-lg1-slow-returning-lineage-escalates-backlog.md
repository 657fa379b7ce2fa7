# LG1: a backlog escalated if the returning lineage needed over 10 s for a call

Found by a model that tested the fix of [LF5](bug-lf5-returning-lineage-escalates-backlog.md).

**Symptom.** After an outage, two members of the lineage abstained. Four valid proposals escalated before the other two had finished their calls of 14 s.

**Cause.** At most `f` outstanding validators counted as a backlog for only 10 s.

**Fix.** That period, which also applies to [LE4](bug-le4-zone-partition-escalates-backlog.md) and [LF1](bug-lf1-judge-timeouts-escalate-backlog.md), is longer by twice `judge_timeout_ms`. Once did not suffice, because a validator first awaits one trial call. It stays bounded, since those validators may be liars.

**Test.** `TestGracePeriodCoversAJudgeCallOfTheReturningLineage`.

**Cost.** Blocks of version 3. After an outage, liars or stopped validators can delay an escalation by 190 s with the defaults.
