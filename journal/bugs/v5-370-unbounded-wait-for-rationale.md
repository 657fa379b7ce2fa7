# V5-370: votes waited for their rationales without a bound

A model that tested the fix of [P1](p1-vote-precedes-its-rationale.md) found it on separate processes, with [V5-371](v5-371-refusing-holder-stops-commits.md). No release had it.

**Symptom.** With 16 validators in sites of 6, 6 and 4, the link between the larger sites failed. The leader and the ingress reached everyone. Nothing committed, valid proposals escalated after ten deadlines, and `status` exited with 0.

**Cause.** The wait relied on the argument that the dispersal needs the same quorum as the storage of evidence. But evidence needs the links of one ingress, and the dispersal those of each voter, and the budget of each holder.

**Fix.** A vote leaves without a rationale under five conditions. It still never names a text that is not durable.
The timeouts use a clock that advances only while blocks are finalized. A waiting bundle requests blocks, so that the clock also runs on an idle log.

| Test | Covers |
|---|---|
| `TestPartialPartitionDelaysOnlyTheFirstVotes` | V5-370, and the return of rationales after the heal |
| `TestBacklogOfSlowBundlesDelaysVotesBriefly` | Bundles that each stay below their timeout |
| `TestStalledDispersalEndsBeforeTheDecisionDeadline` | A needed verdict just before the deadline |
| `TestCommitsResumeDespiteFaultyLeadersAndAStalledDispersal` | The 10 s after a heal |
| `TestVotesKeepTheirRationalesAcrossALossOfTheQuorum`, `TestSlowRoundsCauseNoOmissionOfRationales` | No needless omission |

`TestVoteWaitsWhileItsRationaleCannotBeDispersed` had required a wait of 20 s, which is the bug. It now requires 1 s. The setup of `TestRedactionAfterTheLossOfTheAuthorSparesTheOtherTextsOfItsBundle` blocks the dispersal for 1 s instead of 2.5 s.
On separate processes, the first commit in the partial partition takes about 2 s.

**Cost.** The votes under those conditions have no rationale, for good. An overload that delays a bundle by 2 s and 20 blocks is one of them. The validator logs and counts them. The rule for the deadline caused [V5-412](v5-412-backlog-omits-rationales.md).

## Failed attempts and other options

| Option | Result |
|---|---|
| Only the timeouts in ordering time | Tried. After five faulty leaders with the largest backoff, the first commit came 10.8 s after the heal. With the rule for failed terms it takes 9.1 s |
| A timeout in real time | Reasoned. It omits the rationales of each loss of the quorum, and all of them if rounds are slow |
| Count the changes of the term instead of their duration | Reasoned. With `f` = 1 and a long leader timeout, two terms can use most of the 10 s |
| Only a timeout for each vote | Reasoned. Every decision of a partial partition would wait for it |
| Only a timeout for each bundle | A vote can wait behind a queue of 16 bundles, each just below it |
