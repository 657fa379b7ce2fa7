# CE3: a tag that mentioned a freeze blocked a group's rules

**Found** by a model that tested the connectors' fixes.

**Symptom.** With `ChangeFreezeExempt = "true"` on the group, each command failed.

**Cause.** The fix of CD1 took each mention for an assertion.

**Fix.** Only an explicit tag of the group, principal or provider blocks the plan. One that names an exemption, calendar, contact or document is ignored, and any other mention escalates.

**Test.** `TestGroupTagBlocksRulesOnlyIfItIsAnExplicitRestriction`.

**Cost.** Operators can approve a rule despite a freeze in unusual words. The reason tells them of the tag.
