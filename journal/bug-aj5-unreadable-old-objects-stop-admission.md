# AJ5: unreadable old objects stopped admission

Found by a model that tested the fix of FD1, which caused it.

**Cause.** All objects counted as missing, and the sweep reached those of the hot window last. Eviction also waited for the evicted segments of the window's first subtree.

**Fix.** That sweep first descends from the newest object to an unreadable one, and suspended eviction looks up the window's first segment.

**Test.** `TestReadableObjectsAfterAnUnreadablePrefixAreVerifiedFirst` and `TestOnlyUnreadableSegmentsOfTheHotWindowSuspendEviction`.

**Cost.** None.
