# LF1: judge timeouts escalated a backlog at a heal

Found by a model that tested the fix of LE4.

**Symptom.** A zone lost its peers and its model provider for 20 s. Ten proposals that were past their deadline escalated within a second of the heal. A pause of all validators for longer than `judge_timeout_ms` escalates those that were being judged.

**Cause.** A timeout is an abstention without a retry notice, and the first one also caused a failure notice.

**Fix.** For 10 s after the vote clock has stopped, every judge failure counts as a queued call. A failure notice takes three timeouts in a row.

**Test.** `TestJudgeTimeoutsOfAReturningZoneEscalateNoBacklog` covers the ledger's part.

**Cost.** Blocks of version 3. After an outage, a case on which the judges hang [can wait for ten deadlines](bug-lg5-hanging-case-waits-ten-deadlines.md).

**Open.** The reproduction passes only with [a longer period](bug-lg1-slow-returning-lineage-escalates-backlog.md). Outside that period, one timeout still ends the extension: `TestOneJudgeTimeoutDoesNotEscalateABacklog` is an expected failure. A retry notice for it would delay every escalation that hanging judges cause, and was not tried.
