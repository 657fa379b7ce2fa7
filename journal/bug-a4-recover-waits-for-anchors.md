# A4: one unresponsive store delayed recover by 125 s

Found by a model that tested the fix of N88.

**Cause.** The start waited for the anchors of every store.

**Fix.** Once `t+1+f` stores have returned anchors, it waits 5 s for each further one, and then warns. Fewer could miss a redaction. It waits on if no anchor is usable.

**Test.** `TestRecoveryDoesNotWaitForTheAnchorsOfAnUnresponsiveStore`.

**Cost.** Stale stores could hide a redaction, so [X4](bug-x4-recover-prefers-departed-stores.md) limits this to the last `t-f` stores.
