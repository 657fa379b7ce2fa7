# V5-282: `recover` waited for a hung store that it did not need

Found when the fix of L26 gave two simulator tests another schedule.

**Cause.** An anchor also names the segment that its validator has just uploaded, which may never have been sealed. If too few of the answering stores had that segment, the read of the candidate's end waited for the hung one without a limit. The count of trailers did the same.

**Fix.** Both stop waiting for at most `t-f` stores after 10 s, report them, and try the next candidate. The reads of the chosen anchor's entries still wait.

**Tests.** `TestRecoveryDoesNotWaitForAnUnresponsiveStore` and `TestRecoveryDoesNotWaitForTheAnchorsOfAnUnresponsiveStore` failed without it. No test covers the trailers.
