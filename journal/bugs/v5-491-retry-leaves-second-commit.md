# V5-491: a gateway's late retry leaves a commit that another executor can claim (open)

**Found by** a model that tested the gateway, as a lead. The manual then forbade other executors, in place of a known issue. A model that checked the manual reproduced it in a test with a cluster and a simulated eviction, but not on separate processes.

**Symptom.** A call was forwarded. Its retry after the eviction of its key was `completed`, but had committed again, and another executor's claim on that commit was granted. An executor that applies every commit, like the example, would execute the call a second time.
The retry of a call that operators have denied [leaves such a commit too](v5-474-denial-during-archive-outage.md).

**Cause.** After an eviction, the gateway [submits a proposal before it learns the call's state](l9-retry-after-eviction.md). Only its own claims carry the call's exclusive claim ID, so the ledger grants any other claim.

**Why it stays.** No fix was tried. The gateway could query the call's state before each proposal, which costs every new call a further entry, and does not cover two concurrent instances.
The ledger could instead grant the commits of a gateway's client only to that client, which changes a rule of the protocol.

**Test.** `TestLateRetryLeavesNoCommitForAnotherExecutor`, an expected failure.
