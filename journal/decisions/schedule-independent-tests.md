# Simulator tests that depended on the schedule

Every code change gives each simulator seed another schedule. After the redesigns of version 4, eight tests failed under some schedules and passed under others.
We ran each with `-sim.first` from 0 upward, and traced the failing runs. All times are simulated.

## Causes in the product

| Failure | First guess | Cause | Before | After |
|---|---|---|---|---|
| `TestParameterSeeds`, seed 19 | The refusals at ledger time 0 in its trace. Wrong: they cost 0.7 s | The ledger delays a request for confirmations by 100 ms of its steady clock. Only ballots advance that, so an idle log needed two idle blocks | Up to 2.2 s with default parameters and one slow judge | Up to 0.54 s in 12 seeds |
| The same trace | Harmless, because clients sign again | A waiver got a final refusal for the same reason | `invalid action` | `unavailable` |
| `TestRetainedEntriesHaveTheBlocksOfTheirBallotGroups` | The test's wait of 1 s is too short | The retention scan fetched the same blocks for each entry. It passed about 35 entries per second while 50 expired | 3 of 10 seeds failed | 0 of 6 |
| `TestFloodOnFullLinksCausesNoPullStorm` | A new feedback loop | The budget for lost pushes began at 10.8 s, after the evidence timeout | 2 of 16 seeds failed; latency up to 12.6 s | 1 of 24; up to 9.4 s |

For the confirmation timer, we considered a leader that keeps proposing. Empty blocks do not advance the clock, because a heartbeat is due only every half leader timeout.
So each validator requests a heartbeat in its periodic maintenance if the timer is due within 100 ms and no block is expected. That needs no state, and does nothing while blocks follow each other.
An exact timer would save up to 200 ms more. The timers that widen a panel still wait for idle blocks.

## Causes in the tests

- **A check that ran by chance.** A scenario without a final heal could end between two polls of the checker, so one test passed with an outcome that the checker forbids. The last entries are now always checked.
- **A liar's data in the checker.** A block's ID does not cover its parent certificate. The checker kept a mutated copy, and blamed an honest voter's safety file.
- **A stale retry.** Seed 1093 escalated after a partition of 24 hours, and the jump of ledger time was suspected. In fact the validators had repeated their endorsements of an earlier attempt, found the evidence stale, and abstained. They now reject, which the checker had to learn.
- **A fixed wait.** The ballot flood uses up its quota at about 9 s, which was also the start of the measurement.
- **A p99 of 40 samples.** Under late evidence, judges' errors widen about 1 proposal in 70, which needs a second trip of its bundle. Those proposals now have their own bound.
- **A constant that stood for a measurement.** Links of 200,000 bytes per second meant 100 proposals. A push of a small bundle has grown from 2,641 to 2,865 bytes, so the links carried 93, and 6 of 6 seeds failed. The test now measures the size.
  Omitting the shard for checkers, which derive it anyway, would save a third with four validators. We estimate 1% with 64, and a late push would then need a repair, so it was not built.
- **State with a longer lifetime.** A refusal stays in the write history for at least 72 hours of the steady clock, which no scenario can wait for. The test for leaks bounds that history by the number of refusals, and requires that unclaimed commits add nothing to it.

## Other seeds

The directed scenarios normally run only with seed 0. Seed 1 exposed three more that left a precondition to the schedule, and failed for 5, 8 and 11 of 12 seeds. After their repair, all passed with seed 2.
Of 3,937 random runs from seed 700,000, two failed, both for the checker's errors above. After the fixes, all 3,687 runs from seed 710,000 passed.

## Still sensitive

`TestOnsetOfAFloodKeepsTheGoodputOfVerySlowCPUs` decides 33 to 34 proposals per second in 10 seeds, and needs 32.4.
In the flood on full links, one seed in 24 reaches 84 of the required 90 per second: pulls compete with new pushes for the rest of the run.

## Two surviving mutants

| Mutant | Why it survived | Now |
|---|---|---|
| One vote per view | Irrevocable blocks added a third guard, which stores one block per view. The mutant removed only two | It removes all three, and a scripted replica detects it |
| Views skipped after a restart | The safety file has each voted view. The rule matters only between a leader's broadcast and its sync, which the test hit by chance | A new test takes both disks at the moment of the broadcast, and withholds complaints until the leader has recovered |
