# AF1: one unreadable object made a whole store count as missing

Found by a model that tested the fix of AD3, which caused it. `missing_segments` grew with every seal.

**Cause.** Each probe began at the previous one's last object, and ended at its error.

**Fix.** Such an object is deferred alone, and the probe goes on with the last one.

**Test.** `TestOneUnreadableObjectCountsAloneAfterALaterSeal`.

**Cost.** The objects in between count as missing until a sweep has read them.
