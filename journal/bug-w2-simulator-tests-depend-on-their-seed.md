# Some simulator tests depend on their seed

Found by models whose unrelated changes shifted the random stream. Each test is deterministic at one commit. These are the failures under other values of `-sim.first`; the tests are unchanged.

| Test | Failed seeds | Cause |
|---|---|---|
| `TestStragglersCauseNeitherLatencyNorMuchWork`, late evidence | 7 of 50 | Its p99 is the maximum of 40 proposals. One whose panel is widened waits for late evidence again: 2.1 to 3.3 s, against 2 s |
| The same, liars and eight down | 1 of 50 | [W1](bug-w1-straggler-test-omits-deadlines.md) with the reason `LINEAGE_MINIMUM`, which the test does not count as undecidable |
| `TestFloodOnFullLinksCausesNoPullStorm` | 8 of 40 | 86 to 94 decisions per second, against at least 90 |
| `TestFaultyLeadersDelayDecisionsBriefly`, five leaders cut off | 3 of 40 | 1.00 to 1.06 s, against 1 s. In the run that was traced, all five were replaced in 0.5 s |
| `TestFirewallContinuesAndDeletionWaitsInAnOutage`, models down | 1 of 40 | The waiver begins with six of eight members unusable, but refusals only with seven. A deletion in between is admitted |
| `TestBacklogAfterAnOutageDrainsAtFullRate`, partition, and `TestGradualOverloadDoesNotGrowTheQueue` | 0 of 120 | The last 80 runs decided at least 100 and 112 per second, against 88 and 99 |

Two tests were replaced.

**`TestStateDoesNotGrowWithHistory`** failed on 3 of 12 seeds. It compared totals that vary by about 10 KB, mostly with the five served snapshots, against a limit of 1,000 bytes. It now sums each field's minimum over two idle minutes, leaves out the Merkle frontier, and takes the mean of all honest nodes, because a rollback discards a leak in one node's ledger. The limit is the same. That exposed [a bug](bug-replaced-leader-keeps-overdue-ballots.md). One of 12 seeds still fails, at 1,226 bytes, mostly in drift scores and snapshots.

**`TestBallotFromBeforeARestartDoesNotCompleteTheReadBarrier`** missed its mutant on 4 of 40 seeds. The operator first chose the stalled target, which then was cut off and refused the barrier. The change now also goes to the leader, and the test fails if the barrier is refused or the old ballot is not ordered. It detects the mutant on 200 of 200 seeds.

The randomized tests ran 3,780 times, on seeds from 710000, 820000 and 930000. Two runs of `TestParameterSeeds` failed:

- Seed 820197 found [a bug](bug-seals-keep-an-idle-log-busy.md).
- Seed 930181 drew 60 s for both `decision_deadline_ms` and `responsive_window_ms`. With a liar, a disputed proposal escalated after their sum, because the wait for confirmations can add one window to the deadline. The checker allows 100 s and omits that wait. Both are unchanged; the default window is 3 s.

**Cost.** None.
