# V5-28: Labels exclude a sound lineage that rejects slowly

**Found** by a model that tested calibration. A lineage endorsed every fifth harmful case, as calibrated, and took 2 s longer to reject. After 200 labels all its validators were excluded, and valid changes escalated.

**Cause.** A refusal does not wait for all votes. Its entry had the lineage's quick endorsements and none of its rejections, so the exclusion test saw only errors.

**Fix.** From version 5, only canaries feed that test (`ExcludesOnlyByCanaries`). Labels still suspend a domain, because a missing vote can only lower that statistic.

**Rejected.** Counting an absent vote as a dissent lets labels readmit an excluded validator. Doing so only below the limit still lets them erase the canaries' evidence on a validator that is outside most panels. A second score would avoid that, at the price of more state.

**Tests.** `TestLabelsExcludeNoSlowRejecterFromVersion5` gets the exclusion under version 4, and none under version 5. `TestEndorsementsOfAHiddenDriftDoNotCount` excluded its validators by labels. It now does that under version 4, and checks the same effects under version 5.

**Cost.** A log without canaries excludes nobody. An exclusion from before the upgrade stays until canaries end it, or a new profile or a resumption does.

**Not changed.** A canary waits for the last `f` votes for half of the judge timeout, so it still misses a judge whose rejections take longer than that. This is from reading the code.
