# AG2: a restarted successor reports a finished handover as unfinished

Found by a model that tested the fix of AF4. After the successor's restart, `member handover` waited 15 s and asked operators to start the departed validator, although nothing was missing. Partly fixed.

**Cause.** `finished_handover_epoch` is saved only with the next snapshot.

**Fix.** Once all holders have confirmed their shards and the probes have passed, the successor stores the epoch in its data directory.

**Open.** A restart before both that write and the next snapshot: at the very end of the handover, or while a holder is down. Only a snapshot records the unconfirmed holders, so an earlier write could leave them without their shards.

**Test.** `TestFinishedHandoverStaysFinishedAfterTheSuccessorRestarts`. `TestFinishedHandoverStaysFinishedAfterAnImmediateRestart` is expected to fail.

**Cost.** A new file, `rationales/finished-handover-epoch`.
