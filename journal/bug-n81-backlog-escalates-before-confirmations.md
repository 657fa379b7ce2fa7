# N81: a backlogged proposal escalated when its last endorsements arrived

Found by a model that tested the ledger.

**Symptom.** A slow lineage endorsed after the deadline, with citations of its own. 10 of 12 valid proposals escalated with up to 15 of 15 endorsers.

**Cause.** An unconfirmed endorser counted neither as an endorser nor as behind, so its vote ended the extension of the deadline.

**Fix.** `isInBacklog` counts all ordered endorsements, and still needs more than `f` validators that are behind. When the backlog ends, the decision waits for confirmations as in [N26](bug-n26-commit-despite-unconfirmed-dissent.md).
That also turns the escalation of a harmful proposal with late, unconfirmed rejections into a refusal.

**Tests.** `TestBacklogLastsUntilItsEndorsementsAreConfirmed`, `TestBacklogOfAHarmfulProposalEndsInARefusal`.

**Cost.** Blocks of version 3. An escalation at the deadline can come 3 s later.
