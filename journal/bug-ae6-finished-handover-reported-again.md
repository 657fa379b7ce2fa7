# AE6: a finished handover was reported as unfinished in the next epoch

Found by a model that tested the fix of AB6, which caused it. After a successor was itself replaced, `member handover` asked operators to start its predecessor, although nothing was missing.

**Cause.** The predecessor stays a peer in case its handover had not finished, and the new successor cannot know whether it had.

**Fix.** The command omits that note if its epoch store records the previous handover as complete. With another epoch store it still prints it.

**Test.** `TestHandoverThatCompletedInThePreviousEpochIsNotUnfinished`.

**Cost.** None.
