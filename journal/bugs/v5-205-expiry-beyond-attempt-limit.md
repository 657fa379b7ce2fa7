# V5-205: an entry that no client could verify stopped every reader of the log

**Found** by a model that checked a record of clients' requests. It is a regression of the fix of [V5-131](v5-131-further-wrong-passes.md), and was never released.

**How it showed.** A proposal beyond the attempt limit was taking votes when its profile expired. Its entry had `ATTEMPT_LIMIT` and no profile, so `log` and `audit` failed at it for good.

**Cause.** Every result of such a proposal but a refusal was replaced by `ATTEMPT_LIMIT`. Without a profile in force, verifiers accept only `UNCALIBRATED`.

**Fix.** The replacement applies only while the profile is in force. The other two replacements, for a restriction and for omitted evidence, already leave `UNCALIBRATED` alone.

**Test.** `TestProposalBeyondTheLimitIsUncalibratedOnceItsProfileExpires`.

**Cost.** None. The entry has no votes, so no team can approve it.
