# FD1: validators evicted the last readable copies of unreadable objects

Found by a model that tested the fix of AG3, which caused it. All object stores refused reads of all but their newest objects, and eviction went on.

**Cause.** Each probe counted only one more unreadable object as missing.

**Fix.** If the object after an unreadable first one fails too, all count as missing until a sweep has read them. So do the new objects that a probe skips after an error (AF1).

**Test.** `TestUnreadablePrefixOfTheObjectsCountsAfterOneProbe`.

**Cost.** Two unreadable objects at the start of the archive cause a sweep of all.
