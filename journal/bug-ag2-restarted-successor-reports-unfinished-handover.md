# AG2: a restarted successor reports a finished handover as unfinished

Found by a model that tested the fix of AF4. After the successor's restart, `member handover` waited 15 s and asked operators to start the departed validator, although nothing was missing. Open.

**Cause.** `finished_handover_epoch` is saved only with the next snapshot.

**Not tried.** Storing it in the data directory before `history_complete` is reported, as `lossCounter` stores its count.

**Test.** `TestFinishedHandoverStaysFinishedAfterTheSuccessorRestarts` is expected to fail.

**Cost.** None.
