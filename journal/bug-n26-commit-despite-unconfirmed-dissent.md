# N26: a commit despite a lineage's recorded dissent

Found by a model that tested the ledger.

**Symptom.** Three of five members of a lineage rejected a proposal, above its budget of one, and each cited another line. All 20 such proposals committed with those rejections in their entries.

**Cause.** A vote counts once more than `f` validators have made or confirmed its citation. The ledger decided as soon as the valid votes allowed it, before it had asked anybody to confirm the others.

**Fix.** Before any decision by votes, `awaitConfirmations` evaluates the rule with all ordered rejections, and with all ordered endorsements. If the result differs, it requests confirmations at once and every 100 ms, and waits.
The wait happens once per proposal and ends after `responsive_window_ms`, which outlasts the replacement of a censoring leader. So rejections that nobody confirms are no veto.
Validators confirm rejections first, because they check 64 citations per request. The commit rule and the verifiers are unchanged.

**What failed.** Waiting whenever the reason could change delayed an escalation whose rejections had already been unconfirmed for the whole judge timeout. Another reason alone now counts only if no confirmation was requested before.

**Tests.** `TestCommitWaitsForTheConfirmationOfOrderedDissent`, `TestRejectionsThatNobodyConfirmsDelayACommitOnlyOnce`.

**Cost.** Blocks of version 3. A decision that unconfirmed votes could change takes one more exchange of ballots, and liars whose votes are decisive can delay it by 3 s. Confirmations that take longer than that are still ignored.

**Open.** `TestCommitWaitsForSlowConfirmationsOfOrderedDissent` shows what remains, as an expected failure.
