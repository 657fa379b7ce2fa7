# AJ5: unreadable old objects stopped admission

Found by a model that tested the fix of FD1, which caused it.

**Cause.** All objects counted as missing, and the sweep reached those of the hot window last. Eviction also waited for the evicted segments of the window's first subtree, and any read error suppressed the request for an early seal.

**Fix.** That sweep first descends from the newest object to an unreadable one, and suspended eviction looks up the window's first segment. Only an unreadable newest object suppresses the request.

**Test.** `TestReadableObjectsAfterAnUnreadablePrefixAreVerifiedFirst` and `TestOnlyUnreadableSegmentsOfTheHotWindowSuspendEviction`.

**Cost.** None.
