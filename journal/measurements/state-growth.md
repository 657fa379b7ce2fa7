# What grows in TestStateDoesNotGrowWithHistory

The test failed at cf9eea06 with a growth of 1,007 bytes per node and a limit of 1,000. The failure reproduces with seed 0. All runs here are simulated.

The growth does not depend on the number of requests. With 50, 1,000 and 4,000 requests in the third round, a later commit grew by 832, 607 and 939 bytes.

| Part of the 1,007 bytes | Bytes, with the copies in five snapshots | Bound |
|---|---|---|
| Drift scores | 432 | One per lineage and deviation test. A score of 0 is omitted, so the size varies at random |
| Expiry ranges | 208 | One per jump of ledger time; each round has an outage of 3 hours |
| Samples of the low watermark | 96 | About 64 per idempotency window |
| Slots of the catalog | 56 | One per subtree root |
| Votes in flight, staged statements and the rest | 215 | Not examined one by one |

The first guess, the snapshot's index, was wrong: it has 106 bytes in each round.

Expiry ranges have no constant bound. A correction can undo every jump, so a range stays for 24 hours plus the sum of all earlier jumps. It takes 24 bytes, and 16 in a snapshot.
Over 24 rounds of 50 requests, a node grew from 183,133 to 194,434 bytes, mostly in the LRU cache of segment headers, the samples and the expiry ranges. That run was too short to fill their windows.

Excluding the drift scores from the measurement did not help. The growth at cf9eea06 fell to 575 bytes, but that of seeds 0 to 3 at a later commit rose from 607, 356, 478 and 790 to 931, 572, 802 and 841.
The test is therefore unchanged, and another schedule can fail it again. A control run with only small rounds would separate the growth per round from the growth per request.
