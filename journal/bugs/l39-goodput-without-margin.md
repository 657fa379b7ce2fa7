# L39: A flood leaves very slow CPUs under 90% of their goodput

**Found** by a model that read the journal, as a test with a margin of about 2%. It then failed: raising the protocol version changed every block's hash, and so the run of seed 0.
`TestOnsetOfAFloodKeepsTheGoodputOfVerySlowCPUs` needs 32.4 decisions per second, and got 31.8.

**Wrong guess.** The journal gave 33 to 34 for ten seeds, so we first looked for a regression of version 5. Release 0.4 gets exactly 32.40 on seed 0, and fails on two of the first eight seeds.

**Cause.** We summed the simulator's CPU time by call site. The workers never idle, and the goodput falls as the number of rounds rises. The leader was already meant to lengthen a congested round, but did so only while votes were missing.
With four equally slow validators, none is. Earlier attempts had changed constants of the admission window, which cannot help saturated CPUs.

**Fix.** A congested leader waits until the deadline for stragglers even if it has all votes. The test's limits, load and seed are unchanged.

| Seeds 0 to 7, 30 s of flood | Decisions per second | Rounds | Longest latency |
|---|---|---|---|
| Release 0.4 | 31.7 to 32.9 | 295 to 316 | 3.8 to 3.9 s |
| Version 5 alone | 31.8 to 32.9 | 295 to 314 | 3.8 to 3.9 s |
| With the fix | 35.5 to 35.9 | 155 to 164 | 4.1 to 4.2 s |

**Changed test.** One case of `TestLeaderWaitsForStragglersForALimitedTime` used congestion to show that votes which always miss the deadline are not awaited. It now uses a leader with one core, whose wait is as long and still depends on the votes.
Two cases are new: that leader with stragglers that it awaits, and a congested round without stragglers.

**Cost.** Every congested round is now doubled, by at most a seventh of the leader timeout. Liars whose attempts are most of those in the log and never get their evidence can cause that state. The effect on real machines was not measured.

**Still open.** Most directed tests of the simulator run only seed 0.

**Review.** A model that did not write the fix ran the test on seeds 0 to 3, and got 35 or 36 decisions per second on each. Its limits are those of release 0.4, so it is as strict.
