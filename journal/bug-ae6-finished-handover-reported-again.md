# AE6, AF3: a finished handover is reported as unfinished in the next epoch

Found by a model that tested the fix of AB6, which caused it. After a successor was itself replaced, `member handover` asked operators to start its predecessor, although nothing was missing. Open.

**Cause.** The predecessor stays a peer in case its handover had not finished, and the new successor cannot know whether it had.

**What failed (AF3).** The command omitted the note if its epoch store recorded the previous handover. That record also exists if the successor only stopped waiting, so a true warning disappeared and rationales were lost. That fix is undone.

**Test.** `TestFinishedHandoverStaysFinishedAfterTheSuccessorIsReplaced` is expected to fail.

**Cost.** None.
