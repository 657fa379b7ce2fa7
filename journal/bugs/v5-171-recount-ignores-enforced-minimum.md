# V5-171: `recount` passed a commit that the enforced minimums would not give

Found by a model that tested the fix of L24, which caused it.

**Symptom.** On an upgraded log with a stated minimum of 0 and an enforced one of 1, a commit passed the recount without its lineage's only endorser.

**Cause.** An entry does not name the version of its block, so a verified commit has the stated rule.

**Fix.** `recount` applies the enforced minimums to every commit that meets them.

**Test.** `TestRecountAppliesTheEnforcedMinimums`.

**Cost.** A commit of version 4 may get a stricter recount than its own rule. Under a stored profile, `explain` and `report --candidate` still use the stated minimums.
