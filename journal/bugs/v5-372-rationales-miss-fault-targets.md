# V5-372: with rationales, three fault tests miss their targets (one remains open)

The model that fixed [P1](p1-vote-precedes-its-rationale.md) found it by giving every simulated vote a rationale.

| Test | Target | With rationales |
|---|---|---|
| `TestFaultyLeadersDelayDecisionsBriefly` | 225 ms to 1.5 s, by fault | 8 of 11 faults miss it, by up to 0.7 s |
| `TestPausingSurvivorsOfAZoneLossEndNoTerm` | 99% within 3 s | 81%, with a p99 of 3.9 s. After unrelated changes of the timing, seed 0 meets the target, and seeds 1 and 2 give 84% and 77% |
| `TestSlowEvidenceBesideAWaivedLineageUsesMostOfTheLinks` | 50 decisions/s | 44 |

`TestAdmissionFollowsALineageWithSlowLinks` also falls just below its 9.9 decisions/s then. The zone losses of `TestCommitsContinueWithoutAZone` and the bounds of 10 s pass.

**Cause.** A vote waits for up to two bundles, and each needs several rounds, which these faults make slow. The shards probably also take a share of the slow links; that was not measured.

## Release 0.6

[Ordered batches](../decisions/ordered-rationale-batches.md) end most of it. Every simulated vote now has a text, so the original tests apply with their own targets, and their looser copies are deleted.

| Test | Release 0.5, with texts | Version 6, with texts |
|---|---|---|
| Faulty leaders | 8 of 11 miss | All meet their targets with the seeds 0 to 3. A killed leader costs 195 ms |
| Slow links, and the admission that follows them | 44 decisions/s | 52. Both meet their targets with the seeds 0 to 3 |
| Pausing survivors, share within 3 s | 96%, 94% and 83% with the seeds 1 to 3 | 100% with the seeds 0, 1, 3, 4 and 5, and **98% with seed 2** |

That miss keeps the issue open. Without texts, release 0.5 had 100% with the seeds 2, 4 and 5, and a p50 of 1.1 to 1.4 s instead of 1.3 to 1.6 s. A batch still costs one round, and every round here waits for a pausing validator.

A later retest, with seeds 0 to 11, gave 100% with nine of them, 99.5% with seed 2 and 99.8% with seed 8. **Seed 6 has 94%**, with a p99 of 3.6 s and no change of the term. The first six seeds alone would have closed the issue wrongly.

## Failed attempts and other options

| Option | Result |
|---|---|
| The [bounded wait](v5-370-unbounded-wait-for-rationale.md) | Tried. These bundles are slow, but do not stall |
| A timeout of 600 ms instead of 2 s | Tried. The paused leader and the slow links stay as they are, and the pausing survivors fall to 47% |
| No rationales while no validator is spare | Reasoned. It covers only the zone loss, and discards every text for as long as that lasts |
| Any rule that omits texts only after a fault | Reasoned. The target for a killed leader is 225 ms, and a healthy cluster with rationales already needs about 300 ms. That needs a dispersal with fewer rounds |
