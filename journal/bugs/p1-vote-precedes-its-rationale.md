# P1: a rationale was lost with its author's disk just after the vote

Known since [rationales had one copy](rationales.md#p1-rationales-have-one-copy).

**Cause.** A vote left after its author's sync, and its text became durable up to 2 s later.

**Fix.** A ballot names a rationale only after a finalized block has made its bundle durable.

- A bundle starts on demand, at most every 250 ms. That is the rate which the budget of an idle log covers.
- It has `2f+1` checkers instead of `f+1`, because a silent checker would now delay votes. For the same reason, missing checks are requested soon after a quorum has stored the shards. Without that, five silent leaders of 22 delayed decisions by 2.5 s instead of 1.2 s (`TestSilentCheckersDelayVotesBriefly`).
- The wait had no timeout at first, which caused [V5-370](v5-370-unbounded-wait-for-rationale.md) and [V5-371](v5-371-refusing-holder-stops-commits.md).
- A limit ends it early, and the vote then has no rationale. An author stops at three quarters of its budget, so that it spends none on texts without a vote. Holders now say when they refuse a bundle, which covers an author that has forgotten its budget in a restart.
- Version 5 allows 2,048 unsealed bundles instead of 512, and their interval grows to 2 s while no segment is sealed.

**Tests.** `TestRationaleSurvivesTheLossOfItsAuthorRightAfterTheVote`, `TestVoteWaitsWhileItsRationaleCannotBeDispersed` and `TestVotesBeyondTheBudgetOmitTheirRationales`.
Once, four simulated validators without object stores kept their rationales for over 45 minutes, then committed without them, and had them again when the stores returned. That run takes four minutes, so it is no test.

## Cost

`BenchmarkDecisionLatency` has 16 simulated validators. The figures are the p50 and the p99 in ms, of one seed, and include the round that [L26](l26-uncounted-draw.md) added.

| Regions | Judge | Before | After, without rationales | After |
|---|---|---|---|---|
| 1 | Instant | 92; 119 | 110; 121 | 307; 435 |
| 1 | 1 to 2 s | 1,888; 2,057 | 1,879; 2,057 | 2,070; 2,262 |
| 3, 80 ms apart | Instant | 442; 572 | 525; 652 | 978; 1,160 |
| 3 | 1 to 2 s | 2,141; 2,345 | 2,151; 2,374 | 2,640; 2,858 |

`declog bench --validators 64` ran three times for each commit, alternately, on one machine of 32 cores.

| Offered | Figure | Before | After |
|---|---|---|---|
| 200/s | p50, ms | 235, 161, 148 | 607, 486, 475 |
| | p99, ms | 574, 588, 369 | 952, 716, 761 |
| 2,000/s, which overloads that machine | CPU-ms per decision | 54, 43, 44 | 47, 49, 47 |
| | KB sent per decision | 554, 532, 530 | 621, 649, 623 |
| | Judge calls per decision | 32.2, 31.1, 31.2 | 33.6, 35.6, 34.2 |

The simulator's scenarios of load have few rationales. With one on every vote, the random faults and the bounds of 10 s passed, and three tests missed their targets, which they were never required to meet with rationales:
faulty leaders delayed decisions by up to 0.7 s beyond their limits, 84% instead of 99% committed within 3 s among the pausing survivors of a zone's loss, and slow links carried 46 instead of 50 decisions/s. That is [V5-372](v5-372-rationales-miss-fault-targets.md).

Separate machines were not measured. There are up to four times as many bundles, and a segment can end every 64 s instead of every 256 s.
A vote with a text is later than one without, so it more often misses its entry. During a conversion, it also waits behind up to 8 MiB of earlier texts.
A verbose judge loses its rationales after a burst of 12 MiB instead of 48 MiB. While more than `t` object stores fail, a quiet log keeps those of about 2,000 votes per validator, where the queue held 32 MiB.

## Failed attempts and other options

| Option | Result |
|---|---|
| Hold each vote, and change nothing else | Tried. With one bundle per second, a decision took 1 s. With bundles that follow each other at once, the limit of unsealed bundles would have stopped all commits two minutes into an outage of the object stores |
| A timeout, after which the vote keeps its digest | Leaves the loss exactly when the dispersal is slow |
| A timeout, after which the vote has no rationale | Discards texts in each partition and overload. [V5-370](v5-370-unbounded-wait-for-rationale.md) adopted it, with a clock that stops without a quorum |
| Omit the rationale only when holders refuse | By reasoning, a verbose judge would spend its whole budget on texts whose votes have left without them |
| Whole copies at `t` peers, which return them to the author or its successor | Reasoned. It saves about three rounds. But the text is unreadable while the author is away, a lying successor can drop it, and the copies need their own signatures, quota, repair and handover |

The first attempt also counted as failures the scenarios that block the dispersal and expect a decision. They had required the bug. They now queue a text directly, as release 0.4 and the conversion can.
