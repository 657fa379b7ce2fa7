# SB1, SB3 and SB4: limits that do not fit a small `memory_bytes`

Found by a model that tested the fixes of N84 and Z1. SB1 is fixed, and the others partly.

## SB1

**Symptom.** A validator with 512 MiB peaked at 760 to 815 MiB beside peers with 2 GiB.

**Cause.** Admission ignores a validator that commits do not need, so only its limit on held evidence protected it, and that was three quarters of the budget. It also read and scanned large bundles that it then refused.

**Fix.** A fixed limit of half still peaked at 643 MiB. The limit now follows the live heap. No bundle is pulled that would be dropped, and the limit on pending bundles is checked before the body is read.
Bundles of 500 KB still reached 698 MiB once, and the validator's own ingress ignored that limit. It now refuses, and three runs peaked at 447, 455 and 538 MiB. The remaining excess belongs to SB3.

**Tests.** `TestPushesOfPeersWithLargerBudgetsLeaveRoomForTheRestOfTheProcess` and `TestOwnPushesAreLimitedAndPeersCannotPreventThem`.

## SB3

**Symptom.** Eight concurrent bundles of 40 MB took validators with 512 MiB to between 522 and 894 MiB.

**Cause.** Heap profiles showed three copies of each arriving push, and three of a binary item in its scan. Request bodies could take four largest bundles.

**Fix.** A frame of 2 MiB or more is decoded as it arrives, the scan transforms one copy in place, and a small budget permits two largest requests.
Three runs peaked at 469, 512 and 630 MiB.

**Still open.** Request bodies, scans, the encoding and pushes each need room for a largest bundle, and the sum exceeds 12 of those.

**Tests.** `TestLargeMessageIsReadWithoutACopy`, `FuzzStreamEqualsUnmarshal` and `TestScanOfABinaryItemMakesOneCopyAndKeepsTheItem`. `TestLimitsOnConcurrentBundlesFitIntoABudgetOfTwelveLargestBundles` is expected to fail.

## SB4

**Symptom.** One client's crafted gzip item delayed another's large bundle by 115 s.

**Cause.** Below 1 GiB there was one slot for long secret scans.

**Fix.** There are always two. Only a scan that holds more than 48 MiB needs the single permit. The other client's proposal now commits after 5 s.

**Still open.** Deeply nested evidence can hold that permit, and two clients can hold both slots. Restarting the longer scan would let regular short ones starve a valid long one.

**Tests.** `TestLongScanOfOneClientLeavesASlotToOthersWithTheSmallestBudget`. `TestScanWithLargeMemoryDoesNotWaitForAnotherClientsWithTheSmallestBudget` is expected to fail.

**Cost.** A validator whose live heap exceeds 9/16 of its budget drops pushes, and pulls them later. If two largest requests exceed an eighth of the budget, a client uploads one at a time to each validator.
