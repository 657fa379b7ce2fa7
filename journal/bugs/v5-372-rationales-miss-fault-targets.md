# V5-372: with rationales, three fault tests miss their targets (open)

The model that fixed [P1](p1-vote-precedes-its-rationale.md) found it by giving every simulated vote a rationale.

| Test | Target | With rationales |
|---|---|---|
| `TestFaultyLeadersDelayDecisionsBriefly` | 225 ms to 1.5 s, by fault | 8 of 11 faults miss it, by up to 0.7 s |
| `TestPausingSurvivorsOfAZoneLossEndNoTerm` | 99% within 3 s | 81%, with a p99 of 3.9 s. After unrelated changes of the timing, seed 0 meets the target, and seeds 1 and 2 give 84% and 77% |
| `TestSlowEvidenceBesideAWaivedLineageUsesMostOfTheLinks` | 50 decisions/s | 44 |

`TestAdmissionFollowsALineageWithSlowLinks` also falls just below its 9.9 decisions/s then. The zone losses of `TestCommitsContinueWithoutAZone` and the bounds of 10 s pass.

**Cause.** A vote waits for up to two bundles, and each needs several rounds, which these faults make slow. The shards probably also take a share of the slow links; that was not measured.

**Expected failures.** `rationalelatency_test.go` repeats the three tests with rationales. Each has a looser limit that must hold. That of the pausing survivors requires the target instead, which its current run meets.

## Failed attempts and other options

| Option | Result |
|---|---|
| The [bounded wait](v5-370-unbounded-wait-for-rationale.md) | Tried. These bundles are slow, but do not stall |
| A timeout of 600 ms instead of 2 s | Tried. The paused leader and the slow links stay as they are, and the pausing survivors fall to 47% |
| No rationales while no validator is spare | Reasoned. It covers only the zone loss, and discards every text for as long as that lasts |
| Any rule that omits texts only after a fault | Reasoned. The target for a killed leader is 225 ms, and a healthy cluster with rationales already needs about 300 ms. That needs a dispersal with fewer rounds |
