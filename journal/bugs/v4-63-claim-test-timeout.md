# V4-63: A test of archived claims reached its time limit

**Found** by CI on a busy machine. `TestOnlyTheHolderRetriesAClaimAlsoFromTheArchive` once reached its limit of 60 s under the race detector, in `RecordResult`.

**Wrong guess.** The hot window has 512 KiB, and a full window limits each client's claims. So we suspected that a client could use up its share while an idle log kept the window full.
A copy of the test therefore timed the part after the eviction, and printed each validator's status once that part took 12 s.

| Build | CPUs | Runs | Result |
|---|---|---|---|
| Race detector, 3 processes | 32, under other load | 24 | All pass in 12 to 16 s |
| Race detector, 4 processes | 2 | 16 | All pass in 19 to 31 s |
| Normal, 12 clusters at once | 2 | 120 | All pass. The part after the eviction takes 2 to 7 s |
| Race detector, 8 processes | 2, under other load | 29 | 19 reach the limit |

**Cause.** The limit covers the whole test, and the four validators share one process. With a quarter of a core or less, rounds exceed the test's leader timeout of 500 ms, and filling the window takes most of the minute.
The limit then expires in whichever call is running: mostly a submission, and in some runs a claim or a search near the end, where it was first seen. The part after the eviction never took over 17 s, and the statuses that we read showed ready validators and a growing height.

We saw no stall, and changed neither the product nor the test. The race stage of CI gives each such test several cores, and must not share them with other load.
