# SB1, SB3 and SB4: limits that do not fit a small `memory_bytes`

Found by a model that tested the fixes of N84 and Z1. None is fixed, and each test is expected to fail.
The tests of SB1 and SB3 add up the limits; they do not measure a process.

**SB1.** A validator with 512 MiB peaked at 760 to 815 MiB beside peers with 2 GiB. Admission ignores a validator that commits do not need,
so only its limit on held evidence protects it, and that is three quarters of the budget. With half, it still peaked at 643 MiB.
That change was not kept, because it would also drop pushes sooner among equal budgets. The test is `TestPushesOfPeersWithLargerBudgetsLeaveRoomForTheRestOfTheProcess`.

**SB3.** Eight concurrent bundles of 40 MB took validators with 512 MiB to between 522 and 690 MiB. Request bodies, scans, the encoding and peers' pushes each have their own limit,
with a minimum in largest bundles, and the sum exceeds 12 of those. One shared budget was not tried. The test is `TestLimitsOnConcurrentBundlesFitIntoABudgetOfTwelveLargestBundles`.

**SB4.** Below 1 GiB there is one slot for long secret scans. One client's crafted gzip item held it for 2 minutes, and another's large bundle took 115 s.
A second slot would worsen SB3. Canceling the scan of a canceled request would not stop a client that keeps waiting. Neither was tried.
The test is `TestLongScanOfOneClientLeavesASlotToOthersWithTheSmallestBudget`.
