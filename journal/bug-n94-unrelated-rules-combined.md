# Rules that never act together were refused as one range

Found by a model that tested the connectors.

**Symptom.** It showed for a rule that moves to the adjacent /24, and for two new groups.

**Cause.** A group's state repeats removed rules, and all new groups counted as one.

**Fix.** Removed rules are subtracted, and new groups are identified by their resource. A rule whose group is unresolved still counts for every new group. The JSON alone resolves only a sole reference, also through modules (N93): it is the same for `a[each.key]` and for a function that maps several keys to one group.

**Test.** `TestGroupsCopyOfARemovedRuleIsNoExposure`, `TestNewGroupsAreJudgedSeparately`.

**Cost.** None.
