# AJ5: unreadable old objects stopped admission

Found by a model that tested the fix of FD1, which caused it.

**Cause.** All objects counted as missing, and the sweep reached those of the hot window last.

**Fix.** That sweep first descends from the newest object to an unreadable one.

**Test.** `TestReadableObjectsAfterAnUnreadablePrefixAreVerifiedFirst`.

**Cost.** None.
