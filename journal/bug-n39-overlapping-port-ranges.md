# Three rules that overlap in part exceeded a /24

Found by a model that tested the connectors.

**Symptom.** 384 public addresses reached three ports, and the plan passed.

**Cause.** The new rule was intersected with one other rule at a time.

**Fix.** Each interval between the group's port boundaries is tested.

**Test.** `TestRulesThatOverlapInPartAreJudgedTogether`, `TestCombinedExposureMatchesACountForEachPort`.

**Cost.** None.
