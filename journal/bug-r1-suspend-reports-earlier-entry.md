# R1: `governance suspend` reported an earlier entry

Found by a model that tested the operator's tools. With two validators partitioned, the command exited with 0 and the domain kept committing.
Both gave a stale configuration, so the draft equalled an earlier suspension, whose entry was the answer.

**Fix.** `GetGovernance` sets `require_current`, with which validators answer only behind the read barrier. [N31](bug-n31-one-validator-counts-twice.md) has the cost.

**Test.** `TestStaleValidatorGivesNoFinalRefusal`.
