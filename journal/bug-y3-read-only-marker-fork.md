# Y3: a read-only first-start marker let reinstalled founders fork

Found by a model that tested the fix of C6x. After a growth from 4 to 10, three founders lost their data and watermarks, and committed a second index 0.

**Cause.** A marker in a read-only directory counted at every start with an empty data directory.

**Fix.** The fix of C6x is undone. The start refuses such a marker before it creates a watermark, `preflight` fails, and both say to move or delete it.

**Rejected.** An expiry time, within which the fork would remain.

**Test.** `TestReadOnlyMarkerIsRefusedUntilItIsMoved`.

**Cost.** [C6x](bug-c6x-read-only-key-directory.md) is open again: a read-only key directory needs one manual step.
