# C5x: a successor that stopped after its handover blocked every change

Found by a model that tested the fixes of consensus and membership. A parameter change and a key rotation needed `--force`.

**Cause.** The fix of N104 took an unreachable successor for an incomplete handover. A status describes only the present.

**Fix.** A client that sees all joined validators complete writes `EPOCH.handover` to its epoch store. After that they count like any other validator.

For other clients, a joined validator with a complete history reports that to its peers every 2 s, and their statuses list it. A client accepts more than `f` such records for a validator that does not answer.
The records are in memory. If all but `f` peers restart while the successor is down, only a client with that file can do without `--force`.

**Test.** `TestStoppedSuccessorBlocksNoChangeAfterItsHandover`.

**Cost.** One empty file for each epoch in which a validator joins, one peer message and one status field.
