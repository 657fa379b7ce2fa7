# C5x: a successor that stopped after its handover blocked every change

Found by a model that tested the fixes of consensus and membership. A parameter change and a key rotation needed `--force`.

**Cause.** The fix of N104 took an unreachable successor for an incomplete handover. A status describes only the present.

**Fix.** A client that sees all joined validators complete writes `EPOCH.handover` to its epoch store. After that they count like any other validator.

**What remains.** A client without that file still refuses, unless the change removes the stopped validator. Closing this needs a record of the handover among the validators, which was not attempted.
Undoing N104 would accept changes that disconnect a departed validator before its shards have moved.

**Test.** `TestStoppedSuccessorBlocksNoChangeAfterItsHandover`, with an expected failure for the remainder.

**Cost.** One empty file for each epoch in which a validator joins.
