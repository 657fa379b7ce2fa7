# AG3: an unreadable first object made a whole store count as missing

Found by a model that tested the fix of AF1. `missing_segments` grew with every seal.

**Cause.** That fix did not cover the first object, which each probe reads.

**Fix.** The first object is deferred alone if the last one is readable.

**Test.** `TestUnreadableFirstObjectCountsAlone`.

**Cost.** None.
