# V5-478: a withdrawal could miss the claim of the call's other authorization

**Found by** a model that ran three gateways under faults, once in 2,927 calls.

**Symptom.** A call had both an approval and a commit. Operators withdrew the approval, and 20 ms later the gateway claimed the commit and forwarded the call.

**Cause.** The ledger denies only the claim of the withdrawn entry. The gateway extends that to the whole call by a search before its claim, and a withdrawal can be ordered between the two. A wait for a conflicting change widens that interval.

**Fix.** The gateway searches again up to its grant. After a new withdrawal or denial, it records the call as not sent and answers `unavailable`, and the retry is `refused`.
A ledger that keeps withdrawals by claim ID would need no search, and [V5-405](v5-405-new-gateway-needs-archive.md) needs that too. It was not built.

**Cost.** One more round of searches for each write.

**Test.** `TestWithdrawalBeforeTheClaimOfAnotherAuthorizationStopsTheCall`, which was an expected failure before the fix.

**A repair.** The first fix skipped that search for a repeated Kubernetes admission, because an open grant had meant that the call was admitted. A model that tested it deleted a denied volume claim through a second gateway, in 4 of 4 attempts.
A repetition now stops at any withdrawal or denial that follows its authorization (`TestDenialAfterTheApprovalStopsARepeatedAdmission`). In an observed domain, it stops only at one that follows the open grant.

**Measured** by that model, with 30 sequential HTTP writes, three alternating runs and shared CPUs. The p50 rose from 309, 304 and 275 ms to 454 ms each time. In an observed domain, with V5-477, it rose from 251, 265 and 250 ms to 539, 559 and 556 ms.
Calling `checkWithdrawals` for the repetition was tried, and added queries in a loop.

The mutant without the first search no longer forwards the call, because the second stops it. Its test still fails, on the status, and a new mutant removes the second search.
