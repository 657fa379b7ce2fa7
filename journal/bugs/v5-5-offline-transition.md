# V5-5: `preflight` passed a lifecycle rule that takes old history offline

Found by a model that tested retention.

**Symptom.** For a rule with a transition to `DEEP_ARCHIVE` followed by one to `STANDARD_IA`, `preflight` said that the bucket suits an archive. In the other order it failed the rule.

**Cause.** The client library's type for a rule has one transition, so the last element replaced the others.

**Fix.** The rules are decoded from the response's own bytes, with a list for each action. Any offline transition or expiration fails the check. An unknown storage class or element is a warning instead of a pass, and only the status `Disabled` exempts a rule.

**Test.** `TestLifecycleRulesThatLoseOrKeepDataAreReported` has both orders, a harmless transition, and unknown names.

**Cost.** None.
