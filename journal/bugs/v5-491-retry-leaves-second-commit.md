# V5-491: a gateway's late retry left a commit that another executor could claim

**Found by** a model that tested the gateway, as a lead. The manual then forbade other executors, in place of a known issue. A model that checked the manual reproduced it in a test with a cluster and a simulated eviction, but not on separate processes.

**Symptom.** A call was forwarded. Its retry after the eviction of its key was `completed`, but had committed again, and another executor's claim on that commit was granted. An executor that applies every commit, like the example, would execute the call a second time.
The retry of a call that operators have denied [left such a commit too](v5-474-denial-during-archive-outage.md).

**Cause.** After an eviction, the gateway [submits a proposal before it learns the call's state](l9-retry-after-eviction.md). Only its own claims carried the call's exclusive claim ID, so the ledger granted any other claim.

**Fix.** The gateway signs that ID into each proposal, and [the ledger applies it to every claim](../decisions/execution-ids.md). The reverse order is closed too: after an eviction, the gateway no longer forwards a call that another executor has claimed.

**Remainder.** A proposal of an earlier gateway has no execution ID, so its commit can be claimed as before, for one execution window after the upgrade. A denial of such a proposal marks no ID either.

**Tests.** `TestLateRetryLeavesNoCommitForAnotherExecutor` and its neighbors in the gateway, and `executionids_test.go` in the ledger.

**A model that did not write the fix tried to get past it** with signed claims against the ledger, not with processes. It tried a grant without an authorization before the commit, each result and the expiry of a foreign grant before a second commit, and an exclusive and a foreign claim in one block, in both orders.
No second claim was granted. The inputs are in `foreignclaims_test.go`.
