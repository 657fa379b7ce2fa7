# V5-478: a withdrawal can miss the claim of the call's other authorization (open)

**Found by** a model that ran three gateways under faults, once in 2,927 calls.

**Symptom.** A call had both an approval and a commit. Operators withdrew the approval, and 20 ms later the gateway claimed the commit and forwarded the call.

**Cause.** The ledger denies only the claim of the withdrawn entry. The gateway extends that to the whole call by a search before its claim, and a withdrawal can be ordered between the two. A wait for a conflicting change widens that interval.

**No fix was tried.** A second search after the grant would close it, and cost every call a round trip. So would a ledger that keeps withdrawals by claim ID, which [V5-405](v5-405-new-gateway-needs-archive.md) needs too.

**Test.** `TestWithdrawalBeforeTheClaimOfAnotherAuthorizationStopsTheCall`, an expected failure.
