# MJ2: recovered validators waited for each other's timeouts

Found by a model that tested the fix of [MH3](bug-mh3-reinstalled-voters-forget-held-votes.md), of which it is a regression. Two of four validators were reinstalled, and the leader before their first vote. All recovered, but no term ended.

- **Cause.** Until its first vote, each signs a timeout only after `N - quorum + f + 1` others, and fewer were free to begin.
- **Open.** `status` now names the remedy, a declared first start. With real processes, one marker ended the stall.
- **Failed.** Counting no validator as a witness before its first vote. The reinstalled leader then did not recover, so the log stopped as well.
- **No general fix exists.** Follower A votes on an entry, is reinstalled, and recovers from B and C. Then B votes, is reinstalled, and recovers from A and C. The leader returns the receipt and is reinstalled.
  No disk has the entry, so ending the term would fork the log. All four have the files and messages of a run in which the leader proposed nothing.
- **Rejected.** Exempting a validator whose recovery the leader has answered, which would cover the reported runs. A leader that lies can hide the vote, and a reinstalled one answers as a witness without it.
- **Test.** `TestTermEndsAfterTheLossOfAWitnessBeforeTheFirstVote`, as an expected failure.
- **Cost.** None.
