# L23: with a long round trip, faulty leaders stop commits for over 10 s

Found by a model that compared the promises with the brief, which names no round trip. Open: `TestCommitsResumeWithinTenSecondsWithALongRoundTrip` is an expected failure.

**Some bound is unavoidable.** Let `D` be a quorum's round trip with its fsync. A commit must be durable on a quorum, so it takes at least `D`, and no system meets 10 s for each `D`.
A deterministic protocol also needs `f+1` rounds in the worst case, even if the faulty validators only crash.

**This design cannot exceed about 290 ms.** A new leader needs three rounds for its first checkpoint, and until the third is overdue, a liar looks like an honest leader. A change of the term takes three one-way messages.
So each of five liars costs at least `4.5 D`. The term of the heal and its change cost `5.5 D`, and the first commit `6 D` with the client's messages. That is `34 D` with timeouts that have no margin at all, with which any jitter would also end honest terms.

**The stated 130 ms are not that maximum.** They are the worst case of today's timers: `1.7 s + 4 max(1.05 s, 8 D) + max(2.1 s, 8 D) + 15 D`. Five leaders that stall in round 3 gave these times in the simulator, with 16 validators, before the fix of L26 added a round to each commit:

| Round trip, ms | 100 | 170 | 200 | 260 | 300 | 600 |
|---|---|---|---|---|---|---|
| First commit, s | 4.3 | 6.6 | 7.3 | 8.9 | 9.7 | 21 |

**Options, by calculation only.** Without the long term, the worst case would hold up to 150 ms, and with six quorum delays for a checkpoint instead of eight, up to 185 ms.
Both margins cover what a probe does not measure, the transfer and execution of blocks. Their absence caused [P18](consensus.md#p18-slow-rounds-start-no-term) and the leader changes of V4-47, so neither was removed.
A larger gain needs leaders that liars cannot occupy in a row, such as a random order from a threshold signature. That bounds only the expected time.

**Retest with version 6.** Unchanged: with a round trip of 600 ms, the test has no commit within 10 s. The timers and the three rounds of a new leader are those of release 0.5.
