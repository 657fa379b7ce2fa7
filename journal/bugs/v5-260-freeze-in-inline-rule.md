# V5-260: A change freeze in an inline rule's description was missed

**Found by** a model that tested the clients and connectors.

**Symptom.** The removal of an inline rule with the description `change freeze, do not remove` committed. The same rule as a resource was refused.

**Cause.** The values that are examined for restrictions omit the inline rules, because each is a change of its own, and those changes have no description.

**Fix.** The description of each inline rule that a change adds, removes or alters is examined like the resource's own: for a restriction, for a protecting text, and for an unknown value. An update that only ends the freeze of one rule escalates, so that it can be lifted.

**Test.** `TestDescriptionOfEachChangedInlineRuleIsExamined`.

**Cost.** Changes of inline rules with a description such as `do not remove` escalate.
