# AK3: with unreadable old objects, a short read outage stops admission

Found by a model that tested the fix of AJ5, of which it is an open remainder. Each store had 70 unreadable objects, and failed all reads for 12 s just after some seals. Admission resumed 92 s after the outage.

**Cause.** `probeSegments` adds the new segments to `unverified` without setting `isSweepDescending`. The sweep first passes the unreadable objects, and eviction waits for it.

**Fix.** None was tried.

**Test.** `TestReadableObjectsAfterAnUnreadablePrefixAreVerifiedSoonAfterAReadOutage` is expected to fail.

**Cost.** None.
