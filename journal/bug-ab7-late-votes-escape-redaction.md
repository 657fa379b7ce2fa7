# AB7: rationales of late votes on a redacted entry reached peers (partly fixed)

Found by a model that tested the archive. A departed validator handed over the texts of votes that were ordered after the decision. Shards included those that were ordered over 64 blocks after it.

**Cause.** The filters selected votes by the block that contains them.

**Fix.** A part records the height of the attempt that each vote is on. Authors and departed validators filter by that, in every segment.

**Open.** Parts of earlier releases have no such heights. Holders withhold their existing shards only up to 64 blocks after the decision: withholding all up to the redaction would lose every rationale of an absent author in that period.

**Test.** `TestDepartedValidatorWithholdsItsLateVoteOnARedactedEntry` and `TestShardsOmitAVoteThatIsOrderedLongAfterARedactedDecision`.

**Cost.** A few bytes per rationale.
