# N80: a rate limit escalated valid proposals at their first deadline

**Found** by a model that tested the ledger with scripted agents.

**How it showed.** With one lineage limited to a case in 2 s, 7 of 12 proposals escalated after one deadline instead of waiting for ten.

**Cause.** The validator abstained after the second rate limit, and the ledger extends the deadline only for validators that have not voted.

**Fix.** A rate limit causes no abstention. A new abstention reason would need a gate in the staging of votes, which runs before the block's version is known. Counting `JUDGE_TIMEOUT` as a backlog was tried, and dropped because it changes the deadline for hung judges too.

**Test.** `TestRateLimitExtendsTheDeadline` and `TestPanelWidensPastRateLimitedMembers`.

**Cost.** A panel with rate-limited members widens by its timer, not by their abstentions.
