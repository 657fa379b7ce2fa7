# N26: a commit despite a lineage's recorded dissent

Found by a model that tested the ledger.

**Symptom.** Three of five members of a lineage rejected a proposal, above its budget of one, and each cited another line. All 20 such proposals committed with those rejections in their entries.

**Cause.** A vote counts once more than `f` validators have made or confirmed its citation. The ledger decided as soon as the valid votes allowed it, before it had asked anybody to confirm the others.

**Fix.** Before any decision by votes, `awaitConfirmations` evaluates the rule with all ordered rejections, and with all ordered endorsements. If the result differs, it requests confirmations at once and every 100 ms, and waits.
A commit waits, without a timeout, until each rejection that would prevent it is confirmed or **refuted**: more than `f` validators state that its citation fails the check.
Honest validators check their own citations and agree on every check, so only a liar can be refuted, and the honest endorsers of the commit suffice for either answer. An invented rejection thus costs one exchange of ballots, and is no veto.
Any other result waits once, for at most `responsive_window_ms`. The commit rule and the verifiers are unchanged.

A refutation is encoded as a confirmation that matches no citation. A new field would change which ballots of earlier blocks decode.

**What failed.** The first fix ended every wait after `responsive_window_ms`, so slower confirmations were still ignored. Waiting whenever the reason could change delayed an escalation whose rejections had already been unconfirmed for the whole judge timeout.

**Tests.** `TestCommitWaitsForSlowConfirmationsOfOrderedDissent`, `TestValidatorsRefuteInventedRejections`. The latter and `TestRefutedRejectionsDelayNoCommit` replace a test that required the commit after 3 s without any answer, which was the bug.

**Cost.** Blocks of version 3. A decision that unconfirmed votes could change takes one more exchange of ballots. While at most `f` validators can read the bundle, such a commit waits past its deadline.
