# Targeted plans were rejected as edited

Found by a model that tested the connectors.

**Symptom.** Saved plans of `-target`, `-exclude` and `-refresh-only` exited with 1.

**Cause.** OpenTofu does not mark them, so they look filtered.

**Fix.** JSON that comes from the saved plan, or matches it, skips that check.

**Test.** `TestOnlyASavedPlanMayOmitAPendingDeletion`.

**Cost.** None. The JSON alone is still rejected.
