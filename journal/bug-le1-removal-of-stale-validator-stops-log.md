# LE1: removing a stopped validator during a clock error stopped the log

Found by a model that tested the fix of HB6, which caused it.

**Symptom.** One of five validators was dead, and one clock was 5 s behind. After the removal of the dead one, every validator exited at each start.

**Cause.** The set of validators with stale outage reports survived the epoch change, with an index beyond the new committee.

**Fix.** `adaptToEpoch` clears it with the other state that is indexed by validator.

**Test.** `TestNextEpochInheritsNoUnusableValidator`.

**Cost.** None.
