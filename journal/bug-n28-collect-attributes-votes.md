# N28: `judge collect` recorded votes under other validators

**Found** by a model that followed up other finds.

**How it showed.** After a key rotation during the run, 180 of one validator's 200 wrong endorsements were written under another validator and lineage.

**Cause.** The collector resolved self-reported names to endpoint indexes once, and the client reorders its endpoints at a new committee.

**Fix.** `client.CaseJudges` addresses a validator by name, and checks the TLS key of every answer against the latest committee.

**Test.** `TestCaseJudgesAttributeVotesByKey`.

**Cost.** None.
