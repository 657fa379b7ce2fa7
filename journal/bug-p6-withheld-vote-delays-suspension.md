# P6: one withheld vote delayed a suspension by 45 s

A known issue of the release.

**Symptom.** Harmful changes committed for 43 to 89 s before the drift test suspended their domain.

**Cause.** A canary waits half the judge timeout for its last `f` votes, and the drift test saw only decided canaries.

**Fix.** Twice a second, the ledger runs a copy of the test over the pending canaries that lack at most `f` votes. If they refute the profile, it decides them at once.
A further vote can only add evidence and the order stays, so the probability of a false suspension is unchanged.
At the same interval, the ledger continues each validator's exclusion score over the pending canaries, up to the first that this validator has not answered. That is a score which it would reach anyway, so no vote is lost and no false exclusion added.

**Rejected.** Waiting only for a lineage's usual time would drop the votes of slow validators, which could then never be excluded. Three fast liars in a lineage of eight also set that time, and could hide the drift of the other five.

**Tests.** `TestWithheldVotesDelayNoSuspension`, `TestWithheldVotesDelayNoExclusion`. `TestLateEndorsementsOfCanariesStillExclude` guards against the rejected fix.

**What remains.** A withheld vote still delays the entries of other canaries by half the judge timeout, because a liar cannot be told from a slow judge. They authorize nothing.
An entry is immutable, so an earlier one would lose the late endorsements that exclude a slow validator. `TestWithheldVotesDelayNoEntryOfACanary` is expected to fail.
A lying validator recognizes a canary by its client, whose signature it must check. That lets it avoid only its own exclusion.

**Cost.** Blocks of version 3.
