# V5-55: A pause or overlapping retries executed a keyed call twice

**Found by** a model that tested the gateway.

**Symptom.** An instance was paused for 2 s while another executed its call and operators suspended the domain. It then executed the call again. Two overlapping retries had the same effect without a fault.

**Cause.** The ledger granted one claim for each authorization, and the gateway inferred "not executed" from the call's latest proposal. A withdrawal, an expiry or new facts ended that proposal without a look at its claim, and the next proposal had a claim of its own.

**Fix.** Version 5 has exclusive claims. The ledger keeps the last entry of each such claim ID, and grants the ID only if it is unused or the claim names that entry. The gateway's ID is a digest of the change and the idempotency key.
The denial for a used ID comes before all others. Proposals now only find an authorization; they no longer decide whether a call may run.

**Tests.** `TestExclusiveClaimIDIsGrantedOnceAtAnyAge`, `TestPausedInstanceDoesNotExecuteTheCallAgain`, and `TestThreeGatewaysExecuteEachCallAtMostOnceUnderFaults`.
The last runs three instances on real validators with seeded pauses, kills, evictions, suspensions, withdrawals and upstream failures at any byte, and compares the log with the upstream server's record.
Its instances are in one process: a kill fails all later requests of one to the log, and an eviction changes a suffix of the proposals' keys.

**Cost.** Two fields of `Claim`, four kinds, three denials, two outcomes and a table in the snapshot, with 18 bytes for each call. A retry, and each `pending` or `refused`, adds at least one entry. A first call that commits adds none.

**Choices.**

- The review proposed a separate key field that a "not forwarded" result releases. Using the claim ID needs no change of a manual result. Naming the last entry instead of releasing the key also keeps a delayed result from closing a later grant (`TestStaleResultDoesNotCloseALaterGrant`), and leaves the five minutes of L10 out of the ledger.
- The table evicts by entry index, not by time, so no error of a clock ends a key.
- Reading the previous claim before the next proposal was not tried, because it races with a late approval.

**A regression,** found by a model that tested the fix. The ledger's table can outlast the entries that it names. Once retention had deleted a result, each equal request was `unavailable`, and a Kubernetes user has no key to change.
If more than f validators report that deletion, a call without a key now follows the entry unread, and one with a key is `unknown` (`TestAdmissionRecursAfterRetentionHasDeletedItsResult` and `TestCallNeedsANewKeyAfterRetentionHasDeletedItsResult`). Since L10, a keyless MCP call also needs a new key.
The first repair passed that test but not the script: it still read with `WaitByIndex`, which waits for a deleted entry until its deadline.
[V5-240](v5-240-deleted-grant-cannot-be-closed.md) is the same fault for an open claim.

**Real processes.** `TestThreeGatewayProcessesExecuteEachCallAtMostOnceUnderSignals` has the same upstream server and checks, with SIGSTOP, SIGKILL and validators that evict the keys. A seed fixes the sequence of faults, but not their interleaving with the calls.
